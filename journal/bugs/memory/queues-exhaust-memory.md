# Inboxes and queued handlers held the memory that they waited for

**Found by** the `transactions` tester, a model (D62). Scripts: `transactions/inbox_backlog_exhausts_memory` and
`transactions/queued_handlers_exhaust_memory`.

**Symptom.** With a budget of 512 MiB, 200 messages of 3 MB for one vat, or 600 handlers that each read a row of 3 MB, left a node refusing
every request for good. A restart led to the same state.

**Cause.** At two thirds of the budget no turn and no job starts. Inboxes and the rows of queued jobs had no bound, and only a turn or a job frees them.

**Fix.**

| What waits | Bound | Above it |
|---|---|---|
| Shipments | 8 MiB for each node. One counts until its first acknowledgement, or for 300 ms | Channels take turns |
| Inboxes | 1/16 of the budget | The rest of the shipment is dropped, and shipped again after the sender's timeout |
| Rows of queued jobs | 1/32 of the budget | The job drops them, and fetches them again when it runs |
| Rows of executions between fetch rounds | 64 KiB each, from 60% of the budget on | The execution moves to the background lane |

Shipments of up to 16 KiB may use the first two bounds twice over. An inbox whose handler sleeps, as for a lost timeline, is dropped when the inboxes
are half full. Otherwise the new bound would have let stalled channels block healthy ones. If inboxes or queued jobs hold 1 MiB, one of their
entries runs at any memory pressure. It still waits for the disk and for followers.

A first version let one job run at any pressure, whatever the queue held. `a_bulk_load_of_small_rows_is_slowed` then timed out once, at a load
average above 100. We did not trace it, but such a job frees nothing and adds to the pressure, so the rule now needs the 1 MiB.

The script on inboxes then passed with a resident peak of 640 to 710 MiB. All timers fired in one step, and replication counts their entries only after it.
With 4 MiB of timers in a step, the peak was 399 MiB. Only the script shows that.

**Cost.** A dropped shipment waits 0.3 to 2.7 s. Under pressure, large rows are fetched twice.

**Tests.** These four fail without the fix, by making no further progress: `large_messages_of_many_vats_for_one_are_all_handled` and
`handlers_that_fetch_a_large_row_and_then_wait_for_a_thread_all_commit` in `end_to_end/memory.rs`, and the two `*_at_any_pressure_*` scenarios in
`admission.rs`. The scenario on jobs got its large arguments after that run. `channels::handler_that_waits_for_a_lost_timeline_leaves_its_room_to_other_channels`
covers the eviction, and the simulator's seeds now draw bounds of 100 to 1,000 bytes.
