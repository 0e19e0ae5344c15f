# The new rule for copies of entries lost a debit, and aborted correct programs

- **Finder:** a tester of applications, a model. All three are regressions of [an earlier fix](entry-copy-has-wrong-source.md), which no release has.
- **Scripts:** `reproductions/entry_change_is_lost_beside_equal_change`, `reproductions/change_of_replaced_entry_copy_aborts` and `reproductions/capped_list_aborts_after_second_read`. Each passed three times running after the fix.

## Symptom

A transfer from an account to itself committed with 130 instead of 100, if both copies also got the same `updatedAt`. `map.set(key, []); batch.sort()` aborted.
So did `list.push(score); map.set(key, list.slice(-3))` after an earlier read of the entry.

## Cause

A value counted as made from every copy of which it had one change. The last copy was judged by value too, although a method can convert it in any way, and it stayed checked after the `set`.

## Fix

Each `set` has one source again, as in 0.4.0, and all other copies must be unchanged. The source is the last copy, which is then no longer checked. Two differences from 0.4.0 remain:

- If the last copy is unchanged, the source is the only changed copy, provided that the value has all its changes. Further values must keep them until the entry is read again,
  because a value made from the later copy would overwrite them.
- The other copies stay checked across each `set` that follows a read of its own. A later change of one needs a later value with all its changes.

## Test

`crates/script/tests/engine/entry_copies.rs` and `stored_change_of_an_entry_commits` in `misuse.rs`, seen to fail before the fix.

## Limits

Values show no provenance, so three pairs of programs cannot be told apart:

| Commits | Because it has the same values as |
|---|---|
| `set(key, { ...copy }); copy.count++`, without the increment, as in 0.4.0 and with a JavaScript `Map` | Editing the previous value for a result |
| A change of the last copy that is lost to `set(key, { ...earlierCopy })`, as in 0.4.0 | A change that `Math.min` or `slice` takes back |
| `copy.count++` without `set`, and then a helper that reads the entry and stores `count + 1`; 0.4.0 aborts | `copy.count++`, a second read, and `set(key, { ...copy })` |

[A later fix](equal-value-hides-lost-entry-change.md) tells the last two apart. One value that merges two changed copies aborts, as in 0.4.0.
