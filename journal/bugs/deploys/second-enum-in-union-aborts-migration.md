# A second enum in a union or an intersection made a correct migration abort

- **Finder:** a lead of the `deploys4` tester, reproduced by the `leads4` tester. Both are models.
- **Script:** `applications/second_enum_in_union_aborts_migration`, also with `--intersection`.

**Symptom:** that of [the earlier bug](second-enum-aborts-migration.md), for `{ use: Use } & { use: number }` and for a union without a string discriminant.

**Cause:** an intersection dropped the names of enums, and the engine tried every member of such a union.

**Fix:** an intersection keeps the names. A missing required property, a boolean, or a number that belongs to no renumbered enum also excludes a member of the deployed union.
A value that fits both enums, as in `Use | State`, is ambiguous and still needs the self-assignment.

**Test:** six more types in `conversions::another_type_with_the_numbers_of_a_renumbered_enum_needs_no_conversion`. It failed without the fix.
