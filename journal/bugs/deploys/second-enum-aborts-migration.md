# A second enum made a correct migration abort

- **Finder:** a model, among the limits of [the earlier fix](moved-enum-member-is-misread.md).
- **Script:** `applications/second_enum_aborts_correct_migration`.

**Symptom:** each call aborted with `invalid_value` after a deploy that renumbered one enum of a field and extended another.

**Cause:** the engine inferred the enum of a path from its literals, and both enums had the same ones.

**Fix:** the compiler records which enums supply the literals of each guard (`ValueType::enum_names`). Only the deployed declaration needs that, so the shapes that 0.2.0 stored
suffice. A string discriminant selects the member of a union. Where the compiler has no names, the literals still decide, which errs toward an abort.

**Test:** `conversions::another_type_with_the_numbers_of_a_renumbered_enum_needs_no_conversion`. It failed without the fix.

**Cost:** the unreleased bundle format 3 gained those names.
