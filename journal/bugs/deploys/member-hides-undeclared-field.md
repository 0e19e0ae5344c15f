# A new method or accessor hid an undeclared stored field

**Finder:** an independent tester, a model. **Script:** `open/leads/method_hides_undeclared_stored_field`.

**Symptom:** `Object.assign` had stored `limit = 5`. After a deploy added `get limit()`, the object answered 1000, and nothing could read or delete the 5.

**Cause:** a member always preceded a stored cell, and a deploy knows only declared fields.

**Fix:** each deploy records the members that it adds (`NameHistory::added_members`). For those, a stored cell precedes the member until it is deleted, as an own property does in JavaScript.
In a class of a release up to 0.3.0 the cell can be a stale one, so the access aborts outside `migrate`. A dry run would have given every new method a backfill.

**Test:** `an_undeclared_field_precedes_a_newer_member_until_it_is_deleted` (engine) failed before.

**Cost:** the first use of an added member through `this` in an execution reads one more cell of the object's row. Members that a bundle of 0.4.0 or its first successor has count as original.
