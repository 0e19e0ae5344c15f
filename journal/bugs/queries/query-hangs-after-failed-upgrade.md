# A query hung after one of its upgrades had failed

A model found it by reading. The script is `applications/query_hangs_after_failed_upgrade`. It shows the bug on dca55ab and 357ae2b, and passes on 0.2.0.

**Symptom.** A query met several outdated objects, and overlapped with writes. One upgrade failed. The client got a timeout instead of that error, and the node never freed the query.

**Cause.** Before it reports the failure, the query validates its reads. If another upgrade ended meanwhile, `finish_upgrade` replaced the phase `Fetching` by `Ready` without queuing the query.
Both the replies and the timer of its deadline ignore that phase.

**Fix.** `finish_upgrade` keeps any phase other than `Upgrading`. The four other functions that take a phase out either pass it on or have checked it.

**Test.** `query_reports_a_failed_upgrade_while_its_other_upgrades_end` in `crates/simulator/tests/scenarios/deploys.rs`. Without the fix, its 50 queries leave 50 transactions running.
