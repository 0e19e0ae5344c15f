# A deeply nested field blocked `rotate token`

**Finder:** the `gateway` tester, a model. **Script:** `access/rotate_token_fails_for_nested_field`.

**Symptom:** after the holder of a token had stored a value with 99 levels, `rotate token` failed with `limit_exceeded`, and the token kept
working. Release 0.2.0 replaced it.

**Cause:** to learn [whether the token is the live one](rotation-leaves-live-secret.md), the command inspected the whole object. That
description adds two levels to each field.

**Fix:** the request `GetRevision` returns only the revision. `inspect` is unchanged.

**Test:** `a_deeply_nested_field_does_not_block_the_replacement_of_a_token`, which failed before the fix.
