# A deploy changed a computed bound of a Counter unnoticed

**Finder:** the `clients7` tester, a model. **Script:** `applications/computed_counter_bound_changes_unnoticed`. Release 0.2.0 has the bug too.

**Symptom:** a deploy lowered a `max` that was a function's result, an enum member or part of a spread. It was accepted, and stored counters exceeded the declared bound.

**Cause:** all bounds that the compiler could not evaluate compared as equal.

**Fix:** such a bound is the hash of its source, with the functions, constants and variables of the constructor that it uses (`counter_bounds.rs`). A bare parameter or field is the object's own data, and does not count. Bundle format 3 has one more variant, `Bound::Source`.

**Test:** `an_edit_of_a_computed_bound_needs_a_migration` fails without the fix.

**Cost:** an edit of that code needs a migration even if the result is the same.
