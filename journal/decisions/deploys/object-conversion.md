# The upgrade of one object

## Problem

Release 0.3.0 let an object skip any number of deploys, and tried to prove at deploy time that it would end with the values of one
that was called after each. The engine verified what that proof had assumed: that a step had named a field, assigned it, or replaced
each of its leaves. Six known issues were counterexamples that no analysis of statements closes. With at most two generations
(`deploy-states.md`) an object passes one deploy at a time, so the engine only has to judge the result of one conversion.

## The checks

| Question | Options | Choice |
|---|---|---|
| Which initializers run | Omit an overridden one that no other reads, which needs to know every way to read a field; or run all | All. One that throws on stored state now fails the dry run, and names its field |
| An initializer reads a field that `migrate` converts | Run initializers after `migrate`, which breaks every step that adds to a new `Counter`; compare names, which missed `Object.values(this)`; or record the accesses | Record them, with enumerations, and compare each field's encoding after the initializers and after `migrate`. A self-assignment is no change, and a nested write is one |
| A renamed field | Guess from a removal beside an addition; or require that each removed field is deleted | Deletion. It also means that no stale value can return, which removes the inference of rollbacks |
| Entries of a collection | Check all in the upgrade, which limits a collection to one transaction; or check them elsewhere | The upgrade checks the first and the last, because keys sort by type and a lookup would miss one of the old type. The dry run pages through all, and each read checks its entry |
| Where the checks run | In the caller's frame, where their reads would count as the caller's for race detection; or in a frame of their own | Their own |

The race detector's accesses were not reused for the initializers: an upgrade is exempt from its caller's detector, and the hook that orders
migrations (`migration_order.rs`) already sees each use of a field.

A dry run is the same code on a turn that is discarded, so it has the limits of the real transaction. The in-memory upgrade of a query would not
do: it does not count written bytes, and so would accept the migration that is too large to commit. Each page of entries repeats the upgrade, so the
engine keeps no state between executions.

## A wrong guess about object guards

The first version had an option that *allowed* undeclared properties. But the compiler gives every object type a rest of `any`, so that was
already the default, and `{ a?: 1 }` passed as `{ b?: 1 }` with its value in the wrong property. The test for a renamed optional property
failed. The option now *forbids* them, and the compiler gives an explicit index signature another guard.

A read of an entry still allows undeclared properties, because TypeScript lets the new code store them, and the engine cannot tell which deploy
wrote an entry. So only the dry run finds a renamed optional property in the middle of a collection.

## Objects of earlier releases

They must get the values that 0.3.0 gives them, and no upgrade that 0.3.0 aborts may commit. That release marks each stored leaf of a field with a
renumbered enum or a stale value, in the unused half of the value's tag, and looks for marks after `migrate`.

| Option | Result |
|---|---|
| Delete those checks | A step that forgets an element commits its old number with a new meaning |
| Compare the values before and after, in about 200 lines instead of 830 | Written, and dropped. On `[1, 2]`, the conversion `a[0]++; a[1]++` and the mistake `a.shift(); a.push(3)` both give `[2, 3]`. 0.3.0 commits the first and aborts the second, so any rule on values is wrong for one of them |
| **Freeze the code in `upgrades/legacy`** | Chosen. The marks need no patch of QuickJS. The module, and its wrappers of `JSON.parse` and `JSON.stringify`, run only for a bundle that has a legacy schema |

The old tests cannot run any more, because they need the old compiler and planner. So they were run once at 0.3.0 with a recorder
(`scripts/generate-recording-fixture.sh`): 134 tests made 2,674 calls that upgraded an object or failed, of which 236 failed. The engine test `legacy`
replays each on its bundle and rows. On access, the result, the error and every stored byte are equal. Under the bundle of a confirmed backfill,
only headers and counts differ. The test `idle_objects` does the same for whole data directories and backups of the three binaries.

The fixtures found one mistake. A hotfix compiles a parameter default without an initializer, so its set of initializers could equal that of an
object from before the parameter, which then counted as current and got no value. An object is now compared with the set of the last legacy deploy.

Parity includes the flaws. Under a bundle of 0.1.0, a deleted field gets its initializer again. Under one of 0.1.0 or 0.2.0, an idle object gets the
latest initializer instead of the first that it missed. Those releases stored nothing that could tell.

## The model test

`deploy_histories.rs` runs 24 seeds of 80 actions: creations, calls, queries, backfills, deploys with steps that can throw, hotfixes and reverts.
The model converts every object at each deploy. It keeps an object's earlier fields only until the engine has converted it too, since a hotfix and a
revert are defined by that progress.
