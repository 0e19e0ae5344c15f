# Earlier method signatures filled the bundle, and blocked all further deploys

**Finder:** an independent tester, a model. **Script:** `open/applications/signature_history_blocks_deploys`.

**Symptom:** after 13 additions to an enum that 40 methods take, an application of 7 KB exceeded `max_bundle_bytes`.

**Cause:** each changed signature was kept for ever, with a copy of its types.

**Fix:** above 1 MiB, or half of the free space of the bundle, the oldest widened signatures are merged into their successors (`schema/compaction.rs`). If that is not enough, the oldest drained ones lose their types.
Merging always would refuse a rollback of an added parameter while timers from before the addition are pending.

**Tests:** `widened_signatures_have_a_bounded_size_and_still_protect_their_messages` and `replaced_signatures_have_a_bounded_size_and_their_dead_letters_still_fail` (plans).

**Cost:** above that size, old messages count as having the wider signature, and a dead letter of a forgotten one cannot be retried.
