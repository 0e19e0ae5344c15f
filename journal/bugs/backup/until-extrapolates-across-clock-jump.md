# `restore --until TIME` omitted acknowledged calls after a jump of the hybrid clock

**Found by** an independent tester, a model: `open/recovery/until_omits_calls_after_quick_restart`, `until_stops_at_restart_of_node` and `until_stops_at_start_with_wrong_clock`.

**Symptom.** The command printed TIME, and lacked up to 0.5 s of calls after a quick restart, or all calls since a node's start after one wrong clock.

**Cause.** The first header of any node with a later time ended the search, although a node's first header can have an outdated clock or a wrong time. The cut then came from the offset of the
header before it, whatever had jumped in between. The fault test's checker allowed an error of 1 s.

**Fix.** The reports that prove a timeline complete up to a clock also prove it up to a time: that of the leader's header and of a majority's. The plan reads until all timelines have passed TIME so.
An object from before TIME is wholly in the cut. In a later one, `wall_time.rs` decides for each entry:

| Entry | Moves the cut to |
|---|---|
| Has a turn that arrived after TIME | Nothing |
| Has only earlier turns | Its clock, but not beyond its leader's clock at TIME. The leader's own headers, [also after a change of leader](until-has-later-calls-after-leader-change.md), and the later turns of its term bound that |
| Has no turn | Its clock, if the offsets of both headers around it date it before TIME, or if only a jump before TIME explains it |

The printed time of `latest` is the earliest at which any node can have passed the cut. The checker allows no missing call. It accepts a later call only until
100 ms after the end of the restored calls that were in progress at TIME.

**Rejected.** Turn times alone let a call that waits for a lock move the cut by its whole wait. A capture at each jump misses the jumps of a node that fails before its upload, and does not help the archives of 0.4.0.
Waiting out the fence ceiling at a restart would remove one kind of jump, and delay each quick restart.

**Limit.** An entry without a turn, such as a deploy's, that follows a jump of less than `upload_interval` and precedes TIME by less than that jump, is in the cut only if a call follows it.
The same held for a call on several vats whose turns were logged late, until [a later fix](until-omits-call-after-outage.md).

**Tests.** The seeded `an_intact_archive_has_the_transfers_of_every_time_despite_clock_jumps` failed before. `a_waiting_call_does_not_move_the_cut_of_steady_clocks` and `detects_defective_recovery` bound the other side.
