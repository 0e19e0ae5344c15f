# A changed copy of an entry was lost after two writes, and a stored one was reported as lost

- **Finder:** the `language` tester, a model.
- **Scripts:** `open/language/changed_entry_copy_is_lost_after_two_sets` and `stored_entry_copy_is_reported_as_lost`. Each passed three times running after the fix.

## Symptom

A forgotten `set` committed without its change if a helper had replaced the entry twice. `set(name, { ...player, rank })` aborted if the method had scanned the map since its `get`.

## Cause

A new value was assumed to derive from the latest copy, which was then forgotten, together with those that [earlier writes had kept](silently-dropped-writes.md).

## Fix

Each copy is kept until its entry is deleted. A `set` accepts the changes that a copy has so far if the new value has them (`script/src/execution/entry_changes.rs`). It also accepts those of the
last copy that was read, which may have been converted, unless another copy explains the value better. A later change needs a later write. A read that returns a replaced entry is not tracked.

## Test

`crates/script/tests/engine/entry_copies.rs`, seen to fail before the fix.

## Costs and limits

[A later fix](entry-copy-rule-loses-and-refuses-changes.md) has replaced this rule.

`set(key, { ...copy }); copy.count++` used to commit without the increment, and now aborts. Replaced copies stay in memory, and are encoded once more at the end.
Values show no provenance: a change counts as stored if a helper happens to store the same value. Checking every copy at every `set` would take quadratic time in a loop of updates.
