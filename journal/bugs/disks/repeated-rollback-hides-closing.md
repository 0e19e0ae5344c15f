# A repeated `accept-rollback` did not report the cluster that it had closed

- **Finder:** an independent tester, a model. A regression of the closing.
- **Script:** `repeated_rollback_hides_closed_cluster`.

**Cause.** `is_closed` said whether this run had closed the cluster. After an interruption the repeat had nothing to accept, so a script never opened the cluster.

**Fix.** It also has the state from the status, in the text too.

**Test.** `a_rollback_closes_the_cluster_until_the_operator_has_repeated_a_revocation` repeats the command. That assertion was not run without the fix.
