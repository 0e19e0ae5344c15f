# A call committed a hotfix's code with the exception of the replaced migration

**Found by** an independent tester, a model, with `open/recent/hotfix_keeps_failure_of_earlier_migration`. It was a regression of [upgrades as transactions of their own](migration-runs-within-caller.md).

**Symptom.** One upgrade of a call had failed, and another was still running when a hotfix arrived. The call then ran the new code, and its `tryCall` got an exception that this code does not contain.

**Cause.** A call kept the failures of its upgrades until it slept, and no commit validates them.

**Fix.** They are discarded when the node's code changes, [like the rows of a snapshot](query-keeps-rows-across-deploys.md). Such a call repeats those upgrades.

**Test.** `call_that_spans_a_deploy_repeats_its_failed_upgrades`, which failed before the fix.
