# A property changed to another enum of its field

**Finder:** the `clients7` tester, a model. **Script:** `applications/property_changes_to_sibling_enum`. Release 0.2.0 has the bug too.

**Symptom:** `{ payment: PaymentStatus; refund: Status }` became `{ payment: Status; refund: Status }`, and a pending payment read as `Done`. The parameters of a pending message had the same bug.

**Cause:** a deploy compared the enums of a whole field, and only one that was new to the field could succeed another.

**Fix:** histories and earlier signatures keep the enums of each guard, and a deploy also compares them path by path. Bundle format 3 stores them at the end of an existing list.

**Test:** `a_part_of_a_field_changes_only_to_an_enum_with_the_same_values` fails without the fix.

The engine does not verify the migration that such a change needs, as it does for a renumbered enum: its check works on whole fields, in which the former enum can remain.
