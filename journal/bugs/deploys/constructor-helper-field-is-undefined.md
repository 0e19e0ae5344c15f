# A new field that a constructor set indirectly stayed undefined

**Finder:** the `clients7` tester, a model. **Script:** `applications/constructor_helper_field_is_undefined`. Release 0.2.0 has the bug too.

**Symptom:** a deploy added `limit!: number`, which the constructor set through a method, `Object.assign` or a pattern. Stored objects read `undefined`, so `spent > limit` allowed everything.

**Cause:** the compiler saw only `this.name = value` in the constructor itself, and took any other field with `!` for one that a method sets before its use.

**Fix:** a field counts as set by construction if code that a constructor or an initializer of the hierarchy reaches assigns its name, or writes a computed name. That includes `declare` fields.

**Test:** `a_new_field_that_a_constructor_sets_indirectly_needs_a_migration` fails without the fix.

**Cost:** beside a constructor that writes any computed name, each new field with `!` needs a migration, or `?` instead. The test applies both remedies.
