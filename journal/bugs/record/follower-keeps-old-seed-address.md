# A TypeScript follower never learned that a seed had moved

**Finder:** the `clients3` tester, a model. **Script:** `clients/follower_keeps_old_seed_address`.

**Symptom:** with a `client.json` from before `node set-address`, `findRecordEnd` always failed.

**Cause:** a follower needs no placement, and fetched addresses only for a member that was no seed.

**Fix:** it takes the address of each node that is not ready from the list of members, and dials that beside the seed's.

**Test:** "a follower reaches a node whose seed has an outdated address" in `record.test.ts`, which failed before.
