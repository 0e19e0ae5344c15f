# Upgrades

## Problem

In 0.1.0 ordinary deploys gave wrong answers without an error.

| Deploy | Result | Cause |
|---|---|---|
| Rename `sold` to `isSold`; add `{ min: 0 }`; add a field that the constructor sets | A second sale; -1; `undefined` | Nothing compared the code with the objects |
| Migrate, roll back, deploy again | The migration is skipped | The older code stamped objects with the newer version |
| Raise a base class to the version of its subclass | The migration is skipped | One version per object |
| Add `id = Math.random()` and query | Another id each time | A query upgraded in memory |

The options below were compared by counterexamples, not by building them, unless a figure is given.

## What to compare

| Option | Verdict |
|---|---|
| The previous deploy | Misses a rename in two steps, and objects that skipped a version |
| Every earlier deploy | Safe, but a migration could never be deleted, and a class without objects could not change |
| The objects themselves | Exact for types, but takes time in proportion to the data, and the old code keeps writing |
| **Every earlier shape of which objects are left** | Chosen |

A *generation* is the set of objects that have passed the same migrations. The header names it, and the row that counted
objects by class now counts them by generation. So the search and the retirement that protect a dropped class protect a
changed one too. Generation 0 keeps the header and the column of 0.1.0: nothing is converted, and a creation writes no more
cells. Counting by exact shape was rejected, because an object carries a removed field through later shapes.

The history is part of the stored bundle, so engines and backups get it without a change of the cluster map or the
manifest. The directory plans against one deploy and stores only on top of it, which covers concurrent deploys. A check in
the command line would have missed other clients.

## When a migration covers a change

A raised version alone would let an empty `migrate` excuse everything. So the compiler lists the names that `migrate` can
reach. That first design failed on paper: a rename in an editor also renames the field in old steps, which then look like
a conversion. Names now carry the `fromVersion` condition around them. A name is still no proof, so the engine checks each
changed field after the migration. Checking all fields was rejected: it would disable objects whose types were never exact.

Two changes pass any comparison of types, and got rules of their own: inserting a member into a numeric enum, and
exchanging two parameters of one type while a timer is pending. Other changes of a method leave dead letters, which are
visible and can be retried. Refusing those would need counts of messages by method, on the path of every message.

## Rollbacks

Stamping a version only when `migrate` runs was the first idea. It fails for objects that the older code *creates*, and
for a rollback from version 3 to 2, whose code has a `migrate`. Refusing all rollbacks is simple, but a faulty migration is
when one is needed. Instead, code with the fields and the migration of an earlier version gets that version. If both
versions have the same fields, a rollback looks like the deletion of a migration, and is refused while objects need it.

If the newer version keeps `cents` and derives `mills`, a write of the older code to `cents` left `mills` stale.

| Option | Verdict |
|---|---|
| Give the object the older version, so that it migrates again | Repeats the migration's other effects, such as a payment, and discards what the newer code wrote to `mills` |
| Refuse the rollback | Also blocks it for all objects that have not migrated, and for code that never changes `cents` |
| **Abort that write, on migrated objects only** | Chosen. It costs one comparison per write. Names show no data flow, so every field that the migration uses counts as a source |

That left a field that only the newer *methods* maintain: after a sale by each version, `total` was 5 instead of 10. It needs no
version at all, since to the comparison such a rollback is the removal of a field.

| Option | Verdict |
|---|---|
| Extend the abort to the fields that those methods use | Stops sales during the emergency that the rollback is for, and misses a total of what *other* objects do |
| Mark the objects that the older code writes, and refuse only if there are some | Misses the same totals, and adds a header write |
| Reset the field to its initializer | Another silent wrong value, and it destroys data |
| **Refuse the deploy in which a removed field returns, unless a migration uses it** | Chosen. It needs no data flow, and asks the author when there is time. It also refuses fields that are not stale |

## Hierarchies

Each class has its own version, so `super.migrate` would run twice. A compile error would break most hierarchies that
migrate. The compiler removes the call, and refuses only a `migrate` that uses `this` before it, since the order would change.

## Queries

| Option | Verdict |
|---|---|
| Seed the upgrade from the object's id | The time, other objects and a later deploy still change the result |
| Refuse the query | A deploy would break readers until every object is called |
| Run the query as a call | A wide query exceeds the write limit, and conflicts |
| **Commit each upgrade, then repeat the query** | Chosen |

The pass in memory remains, to find all outdated objects in one execution instead of one each. A query of 10,000 outdated
objects in 20 vats took 2.0 s, and the next two 0.39 and 0.30 s (one run, 3 nodes, a test build, a saturated machine).

## Limits

- 0.1.0 stored no types, and only its last deploy. Names, literal initializers and counter bounds are recovered from its
  generated JavaScript.
- A field of type `any`, and a change of meaning within one type, are invisible.
