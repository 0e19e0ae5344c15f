# An edit of a literal default aborts an idle object of 0.1.0

**Finder:** the `deploys8` tester, a model. **Script:** `applications/edited_literal_default_aborts_old_object`.

**Symptom:** under 0.1.0 a base class got a parameter property with a literal default, to which a subclass passes a computed argument. After the upgrade, a deploy edits the literal. It is accepted, and each call on an object that lacks the field aborts with `invalid_value`. The tester saw the same for an edited override whose inherited value another initializer reads.

**Cause:** since fe995a92 and 21ee28d8, `combine_initializers` describes such constants as computed, so the cluster does not keep their values. A deploy cannot tell whether an object of 0.1.0 lacks a field.

**Open:** no fix was attempted. A computed description that also has a constant needs another format.

**Workaround:** restore the source, which loses nothing, and call each such object before the edit.
