# A spread of a template, of an array or of two entries had the wrong source

- **Finder:** an independent tester, a model. The aborts are regressions of [the rule for spreads](equal-value-hides-lost-entry-change.md), which no release has.
- **Scripts:** `spread_of_template_entry_aborts`, and `open/recent/spread_of_earlier_copy_loses_change` with `--correct`. Each passed three times running after the fix.

## Symptom

A loop that consumed its copy and stored `{ ...plan, scores }` aborted in its second iteration. A changed earlier copy aborted although `[...first, "c"]` or `{ ...first, ...settings }` stored it.
With the change in the last copy, those two values lost it, as in 0.4.0.

## Cause

An object had one lineage, which each spread overwrote, and an array had none. Two spreads of one template shared their lineage, so one counted as made from the other.

## Fix

A lineage is a set of ids, to which each spread adds: six for a plain object and one for an array, in bytes that `JSObject` left unused. With more sources it is unknown, and causes no abort.
Only a copy that was read from the entry itself obliges a value to have the changes of the last copy. A value that was passed to `set` can be a template.

## Tests

`a_spread_of_a_template_is_no_spread_of_an_earlier_copy`, `a_changed_earlier_copy_is_the_source_of_each_kind_of_spread` and `a_change_of_the_last_copy_is_lost_to_a_value_from_an_earlier_one`
in `crates/script/tests/engine/entry_copies.rs` failed without the fix.

## Costs and limits

- `last.push("b"); set(key, [...first, "c"])` still loses the change, as in 0.4.0. The rule would abort `set(key, [...first, last.pop()])`, which is correct and commits in 0.4.0.
  `known_issue_a_change_that_its_value_does_not_reveal_commits` has the pair.
- A change of the last copy is lost to a spread of a value that was only passed to `set`, as in 0.4.0.
- If the lineage is unknown, as for a spread of two stored arrays, a changed earlier copy counts as stored if the value has all its changes.
- `set(key, { ...first, top: last.scores.sort()[0] })` aborts after two reads, now also beside the spread of another entry. It commits in 0.4.0.
- Creating an object clears 16 more bytes. That was not measured.
