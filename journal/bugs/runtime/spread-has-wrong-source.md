# A spread of a template, of an array or of two entries had the wrong source

- **Finder:** an independent tester, a model. The aborts are regressions of [the rule for spreads](equal-value-hides-lost-entry-change.md), which no release has.
- **Scripts:** `spread_of_template_entry_aborts`, and `open/recent/spread_of_earlier_copy_loses_change` with and without `--correct`. Each passed three times running after the fix.

## Symptom

A loop that consumed its copy and stored `{ ...plan, scores }` aborted in its second iteration. A changed earlier copy aborted although `[...first, "c"]` or `{ ...first, ...settings }` stored it.
With the change in the last copy, those two values lost it, as in 0.4.0.

## Cause

An object had one lineage, which each spread overwrote, and an array had none. Two spreads of one template shared their lineage, so one counted as made from the other.

## Fix

A lineage is a set of ids, to which each spread adds: six for a plain object and one for an array, in bytes that `JSObject` left unused. With more sources it is unknown, and causes no abort.
Only a copy that was read from the entry itself obliges a value to have the changes of the last copy. A value that was passed to `set` can be a template.

An array that spreads an earlier read can rightly lack changes of the last copy, and its elements do not show whether it does so rightly.

| Rejected rule for such an array | Correct program of 0.4.0 that it aborts |
|---|---|
| It must have all changes of the last copy | `set(key, [...first, last.pop()])` |
| It must have each element that was added to the last copy | `last.push(5); set(key, [...first, last.length])` |
| The same, if the last access of the copy was the `push` | A loop that computes from `last` and then pushes to it |

But no value can derive from an insertion that nothing has read. `patches/written-elements.patch` marks a copy at a `push` or an `unshift` whose result is dropped, and each later read of its length or elements clears the mark for good.
A marked last copy is not the source of an array that lacks its changes. It is checked at the end like any replaced copy, so the application can still store it.

## Tests

`a_spread_of_a_template_is_no_spread_of_an_earlier_copy`, `a_changed_earlier_copy_is_the_source_of_each_kind_of_spread`, `a_change_of_the_last_copy_is_lost_to_a_value_from_an_earlier_one`
and `an_unread_insertion_into_the_last_copy_is_lost_to_an_array_from_an_earlier_one` in `crates/script/tests/engine/entry_copies.rs` failed without the fix.
`an_array_can_derive_from_an_insertion_into_the_last_copy` has the correct programs.

## Costs and limits

- `set(key, [...first, "c"])` still loses any other change of the last copy, and an insertion that is read or returned, as in `forEach((item) => last.push(item))`. So does 0.4.0.
  `known_issue_a_change_that_its_value_does_not_reveal_commits` has pairs for a `pop` and for a `push` that is read.
- A change of the last copy is lost to a spread of a value that was only passed to `set`, as in 0.4.0.
- If the lineage is unknown, as for a spread of two stored arrays, a changed earlier copy counts as stored if the value has all its changes.
- `set(key, { ...first, top: last.scores.sort()[0] })` aborts after two reads, now also beside the spread of another entry. It commits in 0.4.0.
- Creating an object clears 16 more bytes, and a read of a property or a `push` tests one more flag. That was not measured.
