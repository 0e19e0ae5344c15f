# The first deploy after an upgrade refuses an unchanged enum

**Found by** the `engine4` tester, a model. It is a regression of 6eca45f. Script: `applications/first_deploy_refuses_unchanged_enum`.

**Symptom.** The unchanged source is refused as a change, with a message that names `--accept-changed-source`.

**Cause.** An earlier release derived the guard of an enum from only one of its declarations, and `type_only_modules.rs` takes the additional literals for an edit.
A bundle of 0.1.0 has no definition of an ambient enum, so an object literal with its names counts as that enum before a rename.

**Why it is open.** No fix was attempted. A looser comparison could accept a real renumbering, while the refusal changes no data.
