# Ordinary uses of a running balance aborted as a race

- **Finder:** the `races8` tester, a model. No release has the bug.
- **Script:** `applications/lost_label_aborts_correct_call`.
- **Symptom:** functions recorded running balances out of order. The call aborted if it then copied, numbered, sorted or filtered them, or used one in `replace` or as `delayMs`. It had committed before 306d5911.
- **Cause:** those operations lose a [label](shared-read-gets-sequential-value.md) without a report, so the difference was blamed on any local race, even on `doneCount++`.

## Fix

- Those operations report the loss, which makes the comparison inconclusive. So do a labeled key of a local `Map`, and a labeled `length` or `splice` index. `includes`, `indexOf` and the creation of a typed array keep the label.
- Statements such as `count++;` or `isChanged = true;` on a captured variable commute, so they are no race among themselves.

Of the tester's 2,016 generated harmless programs, a6e7f8a commits 1,461. Of those, 174 aborted before the fix, and 87 do after it.

The test is `result_that_loses_its_label_commits` in `crates/script/tests/engine/reordered_writes.rs`. `counter_or_flag_aborts_if_its_order_changes_a_value` checks the limit of the second rule.

## Cost

784 generated programs combined the tester's steps with a racing local value. a6e7f8a commits 611 of them, f9e7e12 commits 10, and the fix 53, each with the values of a6e7f8a.
A first version committed 67: it also reported a loss for a `Map` in a field, and for any loop over `Object.keys` (`map_in_a_field_or_loop_over_keys_hides_no_race`).
A flag on each array that a strand has pushed to gave 52, but `JSObject` has no spare bit, so the runtime has one flag for all.

## What remains

A lost label still aborts next to a race at a guard or between assignments, as in a pool, a cache or a maximum (`applications/lost_label_aborts_cached_call`).
The counts cannot tell those from a race that changes a value, so a commit could be wrong. Next to any other race, a lost label leaves the decision to the counts, which can commit a sequential value.
