# An edit of a literal default aborts an idle object of 0.1.0

**Finder:** the `deploys8` tester, a model. **Script:** `applications/edited_literal_default_aborts_old_object`.

**Symptom:** under 0.1.0 a base class got a parameter property with a literal default, to which a subclass passes a computed argument. After the upgrade, a deploy edits the literal. It is accepted, and each call on an object that lacks the field aborts with `invalid_value`. The tester saw the same for an edited override whose inherited value another initializer reads.

**Cause:** since fe995a92 and 21ee28d8, `combine_initializers` describes such constants as computed, so the cluster does not keep their values. A deploy cannot tell whether an object of 0.1.0 lacks a field.

**Fix:** the backfill gives every object the stored default before the edit is deployed, and a hotfix keeps that constant. See [the upgrade of one object](../../decisions/deploys/object-conversion.md).

**Test:** `an_idle_object_of_the_first_release_keeps_a_parameter_default_that_a_deploy_edits`.
