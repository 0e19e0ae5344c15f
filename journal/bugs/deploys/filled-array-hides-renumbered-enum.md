# An array that is filled with an enum member hides a renumbering

**Finder:** a tester, a model.

**Symptom:** a field is `new Array(3).fill(Seat.Free)`, without an annotation. A deploy that renumbers `Seat` is accepted, and free seats read as sold.

**Cause:** the inferred type is `any[]`, as in TypeScript, so the field is unchecked.

**Fix:** a deploy [compares every enum](../../decisions/deploys/declaration-checks.md), whether or not a field names it. The type of the argument would be too narrow for a program that stores other values in the array.

**Test:** `an_untyped_value_does_not_hide_a_renumbered_enum`.
