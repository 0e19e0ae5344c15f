# An array that is filled with an enum member hides a renumbering

**Finder:** a tester, a model. **Script:** `applications/filled_array_hides_renumbered_enum`.

**Symptom:** a field is `new Array(3).fill(Seat.Free)`, without an annotation. A deploy that renumbers `Seat` is accepted, and free seats read as sold.

**Cause:** the inferred type is `any[]`, as in TypeScript, so the field is unchecked.

**Open:** no fix was attempted. The type of the argument would be too narrow for a correct program that stores other values in the array.

**Workaround:** annotate the field.
