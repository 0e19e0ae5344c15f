# A streamed call took an object above its size limit

**Finder:** the `history7` tester, a model. **Script:** `history/streamed_write_exceeds_object_limit`.

**Symptom:** a hot value decided the size of a field. The root predicted 300 bytes, the sequencer wrote 200 KB, and the object had 8,500,000 bytes.

**Cause:** only an amendment that replaces a branch's writes compared their growth with what the branch had reserved. One that patches values did not.

**Fix:** both do. The call is then repeated.

**Test:** `patch_stays_within_the_growth_that_its_branch_has_reserved` fails without the fix.
