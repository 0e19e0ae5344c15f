# A property with the same name hid a stale one

- **Finder:** the `leads4` tester, a model.
- **Script:** `applications/namesake_hides_stale_property`, also with `--same-holder`.

**Symptom:** a property was removed from one member of a union and later returned. The newer code read its stale value, 5 instead of 6, because another member had always had that name.
The same held for `sell.price.net` beside `buy.price.net`.

**Cause:** the deploy identified an object type only by the name of the property that holds it.

**Fix:** `bundle/src/schema/paths.rs` also walks both types together, and pairs the members of unions by their discriminants. The deploy records the guard of a stale property, so that a step need not write its namesake.

**Test:** `conversions::a_property_with_the_same_name_does_not_hide_a_stale_one`. It failed without the fix.

**Cost:** the unreleased bundle format 3 gained those guards.

Members of a union without a discriminant count as one object type, since a value of one may have the properties of the others.
