# On slow disks, healthy mirrors were replaced and healthy vats were reported as unavailable

Independent testers, models, found it. Scripts: `open/streams/hot_calls_starve_on_slow_disks`, `reproductions/idle_vat_is_unavailable_on_slow_disks`
and `reproductions/move_makes_vat_unavailable_on_slow_disks`.

**Symptom.** With syncs of 900 ms, a sequencer opened a dozen streams in 90 s, and a purchase waited up to 37 s. With syncs of 500 ms, the activation or the move of a vat
ended calls with a final `timeline_unavailable`, although every node ran.

**Cause.** Several waits that include syncs were constants. The others used a sync time that counts whole ticks of 250 ms, and can be zero for a sync of 400 ms.

**Fix.** `Timeouts` also takes the sampled sync time, within the bounds that the tick count allows. Each of these waits covers a number of syncs:

| Wait | Syncs |
|---|---|
| A reservation | 3 |
| Until a recovery, and until a lagging mirror has failed | 6 |
| Until a row is no longer hot | 8 |
| Until a timeline is unavailable | 12 |
| The horizon of attempts | 16 |
| Until a new leader may be deactivated | 24 |
| Until an idle stream is closed | 32 |

The wait for unavailability also restarts whenever a majority of the replicas reports an election, up to 10 times its length, because elections queue behind each other.
A report of a missing majority ends it as soon as before.

**Failed attempts.** The simulator showed two causes that the reports lacked. With only the stream's timeouts raised, there was one stream, but a purchase still took 16 syncs,
because the row stopped being hot between two rounds of buyers; it now takes 7. With only the unavailability raised, a call over two idle vats never ended on a node without room
for active replicas: each was deactivated while the call waited for the other's election.

**Tests.** `stream_keeps_its_mirror_on_slow_disks` and `election_of_an_idle_vat_only_delays_a_call` (simulator) failed without the fix. The move has only its script.

**Not fixed.** The idle vats' script with `--wide` no longer gets a wrong answer, but its call over 4,000 idle vats did not commit within 60 s in 2 of 3 runs on saturated cores.
Probably the first vats are deactivated again before the last are elected. In the simulator, the move of a vat under steady calls with syncs of 400 ms had not
finished after 80 s, although the calls committed. Neither was traced.

**Cost.** On slow disks, a lost mirror and a timeline whose replicas are all lost are noticed later, and a node keeps more vats active. Syncs below 8 ms change no default wait.
