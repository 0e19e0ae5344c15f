# The first deploy refused a Counter that was refactored under 0.2.0

**Finder:** the `deploys8` tester, a model. **Script:** `applications/first_deploy_refuses_refactored_counter`.

**Symptom:** under 0.2.0, a deploy moved literal bounds into a function. After the upgrade, the unchanged source was refused.

**Cause:** 0.2.0 stored `Bound::Unknown`, which matches the older constant. Since 9cee3b7a the same source has `Bound::Source`, which does not.

**Fix:** `adopt_computed_bounds` gives the new description to each stored counter that the deployed code could read.

**Test:** `the_first_deploy_accepts_counter_bounds_that_format_2_moved_into_a_function` fails without the fix.

**Limit:** if that refactoring also changed the values, which 0.2.0 accepted, stored counters keep their bounds.
