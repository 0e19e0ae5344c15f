# After a leader's failure, `restore --until TIME` had calls that began after TIME

**Found by** a tester, which is a model: `until_has_later_calls_after_leader_failure`. It was the limit of [an earlier fix](until-has-later-calls-after-leader-change.md).

**Symptom.** A call of 0.25 s spanned TIME, and its leader was killed before its next upload. The recovery had the 13 to 17 calls that another vat had begun and committed during that call.

**Cause.** A turn's time is that of its start. Only a later header of its leader bounded that leader's clock at TIME, so without one the cut extended to the commit.

**Rejected.** A turn of another node that arrived after TIME is no upper bound. Followers do not observe the clocks of entries, so a leader's clock can jump by 0.25 s without any other node knowing. A quick call
that it then acknowledges just before TIME leaves the same archive as the slow call, and must be in the cut. No rule over the earlier format separates the two.

**Fix.** From cluster version 2, an entry with turns has the leader's agreed time at its last turn, as the difference from its clock in milliseconds. That is the offset which the missing header would have given.
If no header bounds the entry, `former_leaders.rs` takes TIME plus that offset. An entry whose time does not follow TIME keeps its whole clock, and so does one without a time. The digest does not cover the time.

The entry still moves the cut up to TIME, instead of being skipped: the turn of a call on several vats can be logged after the acknowledgement, and stands in for the earlier entries of that call, which have no turn.

**Cost.** One byte for each entry with turns, and up to six while the hybrid clock is far ahead. One computation of the agreed time for each applied footprint. Release 0.4.0 cannot read such an entry in the archive of a finalized cluster.

**Limit.** A jump of the leader's clock between TIME and its next upload still lets a call in progress move the cut, by at most the jump. So does a failure in the entries of cluster version 1.

**Tests.** `a_slow_call_of_a_failed_leader_moves_the_cut_only_if_it_has_committed` also has jumps that no header shows. `entries_with_turns_have_the_agreed_time_from_the_second_version` covers the writer.
