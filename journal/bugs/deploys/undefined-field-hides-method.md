# An undeclared field that was `undefined` hid a newer method

**Finder:** an independent tester, a model. It is a regression of [an earlier fix](member-hides-undeclared-field.md), which no release has.

**Symptom:** after `Object.assign(this, { check: undefined })` and a deploy that added the method `check`, its call failed with "not a function". Release 0.4.0 calls the method.

**Cause:** an undeclared field stores `undefined` in a cell, and any cell preceded a newer member.

**Fix:** such a field precedes the member only while its value is not `undefined`.

**Test:** `an_undeclared_field_that_is_undefined_hides_no_member` (engine) failed before.
