# `restore --until TIME` stopped where all clocks had been ahead, and went on where they had been behind

**Found by** an independent tester, a model: `until_omits_calls_after_clock_was_ahead`.

**Symptom.** After all clocks had been 1 h ahead for 4 s, a recovery to any time in the next hour printed that time, and had the state of the step. If they were behind just after TIME, it had 7 s of later calls.

**Cause.** The plan assumed that the times of a majority's headers only rise. It ended at the first that passed TIME, and took every header with an earlier time as preceding it.

**Fix.** `clock_steps.rs` reads on from the end of the plan. A step back raises the offset of the hybrid clock for good, so no header can precede TIME once its clock exceeds TIME plus the last offset of each later series.
Usually that takes a few more reads for each node. If a node's headers pass TIME repeatedly, it chooses one crossing:

| The later crossing | Is chosen |
|---|---|
| Shows TIME, and the earlier one jumps over it | Always |
| Jumps over TIME, or is the end of the archive, and the earlier one is much narrower | If it starts closer to TIME |
| Is about as wide as the earlier one | Unless the end of its series shows that the step back was undone |

If a majority has chosen a later crossing, the headers before it are dated by its offset. Headers between a step back and its undoing are dated by the offsets around them. The plan then starts again with those times.

**Rejected.** A refusal of a time that the clocks showed twice would leave the operator no way to name any moment of that hour. Where the archive cannot tell, the later reading keeps the promise that every acknowledged call is there.
A limit on the size of a step would have to tell it from an outage.

**Cost.** A recovery to a time before a jump of the hybrid clock reads the indexes of as long a period as that jump, at most those that `--until latest` reads. After a step back it plans twice.

**Limit.** Headers show only the steps that last until a capture. The calls of a shorter one are dated by their turns.

**Tests.** `a_time_after_the_clocks_were_ahead_has_all_earlier_transfers`, `a_time_before_the_clocks_were_behind_has_no_later_transfers`, `a_time_after_the_end_of_the_archive_is_an_error_although_the_clocks_have_skipped_it`
and the seeded `random_clock_steps_omit_no_transfer_of_a_time_with_correct_clocks` failed before.
