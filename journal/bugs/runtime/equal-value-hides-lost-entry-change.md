# A change of an entry's copy was lost if a value from another copy equaled it

- **Finder:** the author of [the previous rule](entry-copy-rule-loses-and-refuses-changes.md), a model. The first case is a regression that no release has.

## Symptom

`copy.count++` without `set` committed if a helper then read the entry and stored `count + 1`. A change of the last copy was lost to `set(key, { ...earlierCopy })`, as in 0.4.0.

## Cause

The source of a new value was inferred from values, which show no provenance.

## Fix

Each copy has a lineage, which a spread, a rest pattern and `Object.assign` pass on (`patches/lineage.patch`). An earlier copy is the source only if the value has its lineage and all its changes.
A value with the lineage of an earlier copy must have all changes of the last one. Reading a property costs nothing more.
[A later fix](spread-has-wrong-source.md) adds arrays and several sources.

## Tests

`a_change_is_lost_although_a_value_from_another_copy_equals_it` and `a_change_of_the_last_copy_is_lost_to_a_value_from_an_earlier_one` in `crates/script/tests/engine/entry_copies.rs` failed without the fix.

## Costs and limits

- `copy.count++`, a second read and then `set(key, { count: copy.count })` aborts, as in 0.4.0. Storing the copy or a spread of it commits.
- `last.count++; set(key, { ...earlierCopy, count: 0 })` now aborts, like `set(key, earlierCopy)`. It committed in 0.4.0.
- `set(key, { ...copy }); copy.count++` still commits, as in 0.4.0. Identity and order do not help: the documented `set(key, { ...copy }); return ++copy.count` has the same objects and accesses.
- A change of a copy whose entry has been replaced counts as stored if a later value equals it. 0.4.0 checks no such copy, and `set(key, { ...await get(key), count: copy.count })` must commit.

A flag for "read since its change" was rejected by reasoning: a check such as `if (copy.count > limit) throw` sets it too, and each property read would pay for it.
