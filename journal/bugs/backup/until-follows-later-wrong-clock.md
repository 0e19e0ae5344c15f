# A later start with a clock that was behind moved `restore --until TIME`, or made it fail

**Found by** an independent tester, a model: `until_has_later_calls_after_boot_with_late_clock`, also with `--survivor`. It was a regression of [the handling of clock steps](until-stops-at-clock-step.md), and in no release.

**Symptom.** One node ran 30 s behind for 3 s, after TIME, and restarted with the correct clock. The recovery had all calls up to that restart. If the sole survivor of three nodes returned 16 s behind, a completely archived TIME was refused.

**Cause.** The step forward between two series counted as a second showing of TIME, because only a step that was undone within a series was recognized.
The vote on a second showing counted only the nodes that still uploaded, counted each shard, and omitted nodes that had joined.

**Fix.**
- A crossing that itself undoes the step back does not replace an earlier one that is too narrow to be a step of that size.
- If both are plausible and a later restart has lowered the offset again, the archive fits two histories: the clocks were ahead and an outage followed, or they were behind and a restart corrected them.
  Either choice can be wrong with exit code 0, so the command refuses TIME and names the ends of the repeated range.
- Each node has one vote, including one that joined between the crossings. If the plan for the later crossing is incomplete, the nodes that showed TIME and then stopped vote too.

**Rejected.** Always counting stopped nodes: those that were removed while the clocks were ahead would outvote the rest, and the recovery would omit acknowledged calls.

**Cost.** Within such a repeated range no time can be named. A recovery can plan three times.

**Tests.** `a_later_start_with_clocks_that_are_behind_does_not_affect_a_time_that_they_skip`, `a_time_that_two_runs_have_shown_is_an_error_if_either_can_have_been_wrong`,
`a_sole_survivor_whose_clock_is_behind_does_not_affect_an_earlier_time` and `the_shards_of_one_node_do_not_outvote_the_clocks_of_two_others` failed before.
