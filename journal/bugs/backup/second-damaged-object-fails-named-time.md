# With two damaged objects, the time that a plan names can fail

**Open.** **Finder:** an independent tester, a model. **Script:** `open/recent/second_damaged_object_makes_named_time_fail`.

**Symptom.** One bit is flipped in a vat's block, and one in a later block of the directory. The error names a last restorable time, and a recovery to that time fails and names an earlier one. No recovery is wrong.

**Cause.** `choose_cut` fails before the replay, and the plan decodes no vat's block.

**Change.** That error now says "if no earlier object is damaged". This is no fix. One end-to-end test expects the longer text.

**Fix that was not tried.** A replay could verify the time. Each refusal would then read the whole archive, even that of a mistyped time, and the replay's own errors search their time with further plans.

**Test.** `known_issue_the_time_that_a_plan_names_is_restorable_despite_an_earlier_damaged_block`.
