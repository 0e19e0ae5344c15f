# A backup held executions that the cluster had aborted

**Found by** the `backup` tester, a model: `backup/known_backup_holds_aborted_attempt`. The documents had admitted it. The tester's
reading also suggested that a restart hides an abort from the first cut.

**Symptom.** After a restore, calls had other results and effects than their clients had been told.

**Cause.** The command kept its fifth cut unchecked. The check itself took silence for consent: acceptors and sequencers listed their
aborts in memory, and a node that had restarted or did not answer listed none. Reading showed a third gap. An abort had the clock of its
own moment, while its entry could still rise above the cut.

**Fix.** Each timeline with a prepared row in the cut needs positive evidence, from a leader that was elected before the cut and has
committed an entry above it. The root of an attempt now records the abort, instead of the acceptors, since it sees every one. Only an
abort after a participant's refusal is harmless, because no cut has all its votes. Without that evidence the command takes another cut,
and fails after 15. A durable list of aborts was considered and not built: it would need a new kind of row, and a confirmed leader of
every timeline to read it.

**Cost.** While nodes are paused in turn without a break, as in the script, no backup succeeds: both failed after 47 s in the run whose
log was read. An abort now decodes its prepared row, except at the root after a conflict.

**Tests.** `no_leader_vouches_for_a_cut_whose_restore_commits_an_aborted_call` replaces
`nodes_report_a_cut_whose_restore_commits_a_call_that_they_have_aborted`, whose request is gone. It also kills the root's leader after
the abort, and fails if a later leader may vouch. Its first version did not, because another participant's silence masked that, so it
asserts on the root. `leaders_vouch_for_a_cut_under_conflicts_without_faults` fails if conflicts count as reversals. No test in CI drives
the command itself to its last cut; the script does, and passed three times.
