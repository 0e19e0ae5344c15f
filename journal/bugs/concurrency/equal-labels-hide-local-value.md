# Equal labels accepted a race that the counts had rejected

- **Finder:** the `races8` tester, a model. No release has the bug.
- **Script:** `applications/equal_labels_hide_local_value`.
- **Symptom:** a call committed 67, where JavaScript gives 129. Its racing local value was a factor below 1e-6, or the result of a later callback of `replace`. It had aborted before 306d5911.
- **Cause:** a [label](shared-read-gets-sequential-value.md) rounds numbers to six decimals, hashes only the first result of a callback, and omits an operand with over 256 nodes. Equal labels still overrode the counts.
- **Fix:** `write-values.patch` reports each such omission. The verdict is then `Imprecise`, and the counts decide. Outside strands, the omitted results of callbacks are compared instead. So are the labels of all conditions.
- **Test:** `racing_value_that_a_label_omits_aborts` in `crates/script/tests/engine/reordered_writes.rs`.
- **Cost:** next to such an operand, a running balance with a harmless local sum that two statements update aborts, as in a6e7f8a.
