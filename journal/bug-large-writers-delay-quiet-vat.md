# Large writers delay a quiet vat (partly fixed)

**Found by** the `transactions` tester, a model (D103, K20). Script: `transactions/large_writers_delay_quiet_vat`, which still fails.

**Symptom.** Beside 300 writers of 4 MB, a small call to another vat takes 6 to 8 s.

**One cause.** A backlog of the node's log paused every vat. Most calls of the quiet vat got 429, "the wait for replication".

**Fix.** During a backlog each vat may commit 64 KiB, and the node 4 MiB. A turn that turns out to be larger moves to the background lane, which stays paused.
`backlog_of_the_log_pauses_a_vat_only_after_a_few_small_turns` fails without it.

**What remains.** In one run each, on a saturated machine, the refusals fell from 62 of the first 70 calls to 10 of 75. But single accepted calls still took 2 to 8 s
to commit. That is untraced. Small entries share each sync, and each connection to a follower, with the large ones.
