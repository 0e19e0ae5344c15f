# Large writers delayed a quiet vat

**Found by** the `transactions` tester, a model (D103, K20). Script: `transactions/large_writers_delay_quiet_vat`.

**Symptom.** Beside 300 writers of 4 MB, a small call to another vat took 6 to 8 s.

A backlog of the node's log paused every vat, so the first fix gave small turns a reserve. Accepted calls still took 2 to 8 s. We guessed that they waited for
shared syncs. A log of each admission, proposal, append, acknowledgement and sync refuted that: no sync took over 81 ms. It showed four causes, and their fixes left a fifth.

| Wait | Cause | Fix | Test |
|---|---|---|---|
| 3.7 s before its execution | An inline execution that exceeds its limit gets an overdraft of 4 MiB, and `repeat` filled all of it without a poll. That took 11 ms or more for each call and each repeat after a refusal, and about 60% of the protocol thread | `repeat` and padding poll. It takes 14 µs | `inline_lane_does_not_fill_a_string_above_its_limit` |
| 6.6 s for a follower | Both followers were behind with their checkpoints, and dropped every entry, also those of 350 bytes | Small entries have a reserve of a quarter of `checkpoint_bytes` | `overrun_followers_accept_a_few_small_entries_of_a_quiet_timeline` |
| 8 s of refusals | A checkpoint can wait 10 s for a compaction, and the vat's reserve of 64 KiB lasted for 60 calls | A vat may hold half of what is free in the node's 4 MiB. A turn that leaves the inline lane returns its part | `backlog_of_the_log_pauses_a_vat_only_after_a_few_small_turns` |
| 10 s without a leader | A node that waits for a checkpoint transfers its leaderships. Each new leader makes five scans, each scan reads one block of every run, and a block holds whole rows. So a start took up to 175 ms, dozens came in one step of up to 4 s, and that caused more elections | A start counts against the replay budget of its flush, by the store's mean block sizes | `few_leaders_begin_to_serve_in_one_flush_if_the_stored_rows_are_large` |
| 8 s without a leader, in 1 of 5 runs | Inferred from the nodes' logs: the degraded node transferred all its vats in one tick, and the quiet one waited for the starts of the others | A tick starts transfers for 32 MiB of such reads | `few_transfers_start_in_one_tick_if_the_stored_rows_are_large` |

The script then passed 8 of 8 runs, in 0.3 to 0.6 s, at a load average of about 85 on 32 cores. A node was degraded in two of them.

The fourth cause applies to any failover of a node with many large rows. The steps are now short, but their sum is the same. Storing large values outside the blocks
would remove it, and would change the format.

**Cost.** A follower's restart can replay a quarter of `checkpoint_bytes` more. The test of the leader's reserve now allows one vat 1,365 turns instead of 63; the
node's bound is unchanged. A store of small rows starts its leaders as fast as before.
