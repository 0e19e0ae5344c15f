# After a step back and an outage, `restore --until TIME` omitted an acknowledged call

**Found by** a tester, which is a model: `open/recent/until_omits_call_after_clocks_were_set_back`. Release 0.4.0 had it.

**Symptom.** All clocks were ahead during one call, and right again during a second call on two vats. All nodes were then killed before their next upload. A recovery to a time in the outage lacked the second call, or both.

**Cause.** The first call's time follows TIME, and `find_required_clock` took that as proof that the rest of the run does too. No header had seen the step, so the second call's prepares did not count.

**Fix.** An entry with a later time excludes the entries after it only up to the next prepare whose calls all arrived by TIME. The other bounds of [such entries](until-omits-call-after-outage.md) still apply.

**Why it omits nothing new.** Each entry that the new rule excludes, the old one excluded too, so `FormerLeaders` receives a superset of its earlier entries. Its bounds depend on headers and reports alone, and both `clock_at_time` and the
result are maxima over the entries. So the same objects give the same cut or a higher one.

**Cost.** A call that arrived by TIME and waited until after a later call leaves the same entries as the step. If its leader fails between its prepare and the next time in its log, the cut now extends to that prepare, as it already did without the later call.

**Remained open** until [such times were refused](../../decisions/backup/recovery-names-a-cut.md). If the last uploads before the outage were made while the clocks were ahead, their headers seem to cover TIME, and the plan does not read the prepares. The restart has lowered the offset, so the next header
does not show that the clocks passed TIME again. A fix belongs in the crossings of `clock_steps.rs`, and none was tried. `known_issue_a_step_back_between_the_last_uploads_and_an_outage_omits_a_call` shows it.

**Test.** `a_step_back_before_an_outage_omits_no_call` failed before.
