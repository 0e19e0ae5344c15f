# The benchmark reported false violations after a long outage

**Found by** the `disks` tester, a model (D112). Script: `disks/benchmark_misreports_unresolved_calls`.

**Cause.** A call without an outcome after 120 s was missing from the ledger, so the verifier took it for aborted, and reported wrong balances if it had committed.

**Fix.** Such a run fails with `outcome` and says that its state was not verified, in each of the four workloads that share the driver. Resolving the calls once more
would only move the limit. No run that failed before passes now.

**Test.** `a_ledger_with_an_unresolved_call_fails_the_run_and_is_not_compared` fails without the rule.
