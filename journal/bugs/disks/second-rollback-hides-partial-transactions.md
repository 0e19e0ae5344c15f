# A second `accept-rollback` reinstated the vats of an omitted node, and reported no partial transaction

**Finder:** an independent tester, which is a model. **Script:** `second_rollback_hides_partial_transfers`.

**Symptom.** An old copy was accepted `--without` the other node. When that returned, a second acceptance reinstated its vats, and reported 0 partial transactions, although ten were.

**Cause.** The search looked for missing turns only in the timelines without a majority. Here the turns were missing in those that had continued. The preview also cleared the mark of an abandoned replica,
which makes a salvage report its search as incomplete.

**Fix.** The preview keeps the mark, so the command needs `--accept-partial`. Any participant of a transaction with an abandoned timeline can now be reported as missing, also by a salvage.
The search then covers the whole record, because the time of the first rollback's copies is unknown.

**Cost.** Reinstating an abandoned replica always needs the flag.

**Test.** `a_second_rollback_lists_the_transactions_that_the_first_has_abandoned`.
