# A migration that converted an enum and changed a discriminant aborted

- **Finder:** the `deploys4` tester, a model. It is a regression of [an earlier fix](second-enum-aborts-migration.md).
- **Script:** `applications/changed_discriminant_aborts_migration`.

**Symptom:** each call aborted with "still has the old value", although the migration had converted every member. It worked in 0.2.0.

**Cause:** the engine counted the old and the new values separately for each guard, so a converted value that moved to another member of a union seemed lost.

**Fix:** the new value must also be too rare in the whole field. The marks find an unconverted value regardless of the counts.

**Test:** `conversions::a_converted_enum_member_can_move_to_another_part_of_its_field`. It failed without the fix.
