# Many vats became active together and stayed so, and the cluster refused every call

**Found by** independent testers, models.

An active replica takes about 4 KB. At two thirds of the budget no timer fires and no handler runs, and a vat with such work could not become idle.
So the active replicas held the memory that they waited for, also without any load.

| Script in `open/` | Cause | Fix |
|---|---|---|
| `stress/due_timers_of_idle_vats_stop_cluster` | Due vats were activated at 6,400 a second, whatever the number of active replicas | Timers, repairs and retries wait while `max_active_replica_count` replicas are active, or the memory is exhausted. A vat whose due timer cannot fire becomes idle, with a retry time |
| `stress/messages_to_lost_vat_stop_all_vats` | An undelivered message kept its sender active | From half of the maximum on, a sender without acknowledgements becomes idle, with a retry time |
| `stress/dead_letters_of_many_vats_stop_node` | A dead letter kept its vat active, because the list took idle vats for empty | From half of the maximum on, the vat becomes idle with a flag. Its replicas leave it out of their answers, so the client asks its leader |
| `replication/accept_rollback_activates_all_idle_vats` | The acceptance, and each later start, loaded every reinstated replica | The surplus stays unloaded, and begins its survey when the queue of activations reaches it. The list of such replicas is stored after each sixteenth, not at each tick |
| `partitions/cut_link_keeps_idle_vats_active` | The voter behind the cut link woke the third node, which won and returned the leadership to the preferred node. That one again deactivated the vat without the voter | A leader that such a campaign has woken keeps an unused vat until it is idle |

**The same mistake elsewhere.** The due timers of a closed cluster kept their vats active. A timer whose handler needs a lost vat was stored again every 2 s, which also did, and such a message was sent
again every 2.7 s. A shard now spaces these retries 4 ms apart, up to a minute.

**Why the bound has reserves.** Calls can keep more than the maximum active for hours, and a plain bound would then fire no timer of an idle vat. Each cause can
therefore hold a further quarter of the maximum. While a node is down only a full shard deactivates, so a shard counts as full while activations wait.

**Format.** The flags of stalled work and of dead letters are bits of the stored activation time, in a range that no time reaches. They are written from cluster version 2 on.

**Cost.** Above half of the maximum, stalled work continues up to 30 s after its obstacle has gone, and a deferred timer up to 60 s. Each page of the list of dead letters
activates all idle vats that have any (54 s for 50,000 of them, in one run of a debug build on 4 cores), and the console's count is then a lower bound. Before `upgrade finalize`, stalled work and dead letters still keep their vat active. The commit path has no extra work.

**Tests.** `idle_vats/bounds.rs` of the simulator, `dead_letters_of_idle_vats_are_listed_and_discarded`, and `acceptance_loads_few_replicas_at_a_time_and_the_most_recent_copy_of_each_wins`.

**The pace after a rollback.** With `max_active_replica_count = 0`, `accept-rollback` took 14.9 s for 4,458 timelines, and 2.2 s with the default. Each round of 768 activations held its slots for the shortest delay of a deactivation, 1.875 s.
A full node now deactivates such a vat without that delay, once. `reinstated_timeline_yields_its_slot_without_the_delay_of_a_deactivation` takes 26.5 s of simulated time, and took 63 s before. The command took 8.2 s in one run of an unoptimized build.
After a kill, the search for partial transactions comes first, and took 74 s for 4,900 timelines on saturated cores. One node answers all of its reads, on a thread that works a quarter of the time. That is unchanged.

With 120,000 vats, the script has since passed in 4 of 4 runs, one of a release build and three of a debug build. The command ended and all calls committed after 19 to 26 s, at a sampled peak of 146 to 204 MiB.
