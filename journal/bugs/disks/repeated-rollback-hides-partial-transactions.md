# A repeated acceptance without the latest replica left transactions partial, and listed none

**Finder:** an independent tester, a model. **Script:** `reproductions/repeated_accept_rollback_hides_partial_transactions`.

**Symptom.** The node with the latest directory stopped during `node accept-rollback`, when only some vats had caught up from it. The repeat with `--without` exited with 0, and 2 to 8 of 10 transactions were partial.

**Cause.** The first acceptance had made the old copies trusted, so the second plan took every timeline for complete, and the command omitted its [search](rollback-hides-partial-transactions.md).

**Fix.** A disk also describes the log ends that an earlier acceptance has bound it to, until it has caught up. A timeline whose latest running log ends before one of them is incomplete.

**Test.** `copies_wait_for_a_later_replica_that_they_do_not_know_until_the_operator_omits_it`, whose new assertion failed before.
