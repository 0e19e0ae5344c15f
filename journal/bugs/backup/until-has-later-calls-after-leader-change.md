# After a change of leader, `restore --until TIME` had calls that began after TIME

**Found by** an independent tester, a model: `until_has_later_calls_after_leader_move`. It was a regression of [an earlier fix](until-extrapolates-across-clock-jump.md).

**Symptom.** A call ran for 2 s from just before TIME, and its vat got another leader before the next upload. The recovery had the calls of those 2 s in all vats.

**Cause.** A turn's time is that of its arrival. Only the uploader's headers bounded the clock at TIME, and only for the term that it led. Any other entry moved the cut to its commit.

**Fix.** `former_leaders.rs` keeps such entries apart until the plan has read the headers of all nodes around TIME.

| The reports around TIME | Bound of the entry |
|---|---|
| A majority had not reached its term after TIME | It does not move the cut |
| Name the leader of its term | That node's clock at TIME, by its own headers |
| Name none | The highest clock of any node at TIME, if all voters have headers around it |

The checker of the fault tests no longer lifts its limit of 1 s near a fault.

**Limit.** If the leader fails before its next upload, nothing tells a commit after TIME from one before it that followed a jump of that node's clock. Omitting the entry could lose an acknowledged call,
so the cut extends to it, and thus at most to the failure. A jump between the two headers is as ambiguous. Only a commit time in each entry would decide both; [a later fix](until-has-later-calls-after-leader-failure.md) has added one for the failure.

**Tests.** `a_waiting_call_of_a_former_leader_does_not_move_the_cut` failed before. `detects_recovery_that_a_slow_request_does_not_excuse` has the stricter checker.
