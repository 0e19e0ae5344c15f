# After an outage, `restore --until TIME` omitted an acknowledged call

**Found by** a tester, which is a model: `open/recent/until_omits_acknowledged_call_after_outage`. Release 0.4.0 had it, and [the times of entries](until-has-later-calls-after-leader-failure.md) made it frequent.

**Symptom.** The hybrid clock was ahead of the wall time. All nodes were killed just after a call on two vats was acknowledged. A recovery to any time in the outage succeeded, and lacked that call.

**Cause.** Such a call is acknowledged after entries without a turn, and only its turns stood in for those. The new leaders logged the turns after the restart. The hybrid clock had stood still, so their offset
was lower than at TIME, and so was every bound from it. A turn of a term that began after TIME did not move the cut at all, and the plan could end before it read the turn.

**Fix.** The entries before the acknowledgement count themselves. A prepared row contains the turn, and thus the time at which its call arrived.

| Entry | Is in the cut |
|---|---|
| Follows an entry of its run with an arrival or a time after TIME; or exceeds its leader's clock at TIME, by that leader's headers or a later entry of its term; or its term began after TIME | Not for its own sake |
| Otherwise, prepares calls | Yes |
| Otherwise, has no turn | Up to TIME plus the highest offset of the nodes' last headers before TIME. A prepare above that clock shows that a jump may have followed, and raises the offset to its own |

The plan reads every block of a timeline until that is complete up to TIME, also one without an earlier turn.

A step forward of all clocks also lowers the offset, if the hybrid clock is ahead. A later turn then gave a bound below calls from before TIME, also in one vat. Found by reading, and shown by
`a_later_step_forward_omits_no_transfer`. Each bound from an entry now includes the amount by which the offset has fallen between the uploader's two headers. For a former term that needs
a second object that is not full, since a restart lowers the offset too.

The first change also fixes two finds with later calls. In `until_has_later_calls_after_deferred_turn`, a later prepare had raised the clock of an entry with an earlier turn; its arrival now bounds the leader's clock.
In `until_has_later_calls_after_large_transaction`, a footprint that was applied in parts did not set the time of its entry.

**Rejected.** To include every entry without a turn of a failed leader: the directory has only such entries, so each failure of its leader would extend the cut to that failure. To store a time in those entries: it changes the format.

**Cost.** The plan decodes the writes of the entries around TIME. A call that arrived by TIME, and whose leader failed between its prepare and the next time in its log, extends the cut to that prepare.

**Limit,** until [such times were refused](../../decisions/backup/recovery-names-a-cut.md). An entry that belongs to no call, such as a deploy's, still needs a header or a later call to show a jump just before it. A step forward after TIME can still hide calls
if the hybrid clock was ahead, and their leader's term ends before a full object uploads them: the first after a restart, or a periodic one.

**Tests.** The seeded `an_outage_omits_no_call_whose_turns_follow_the_restart` and `a_later_prepare_of_a_failed_leader_does_not_move_the_cut` failed before. Only its script covers the large transaction.
