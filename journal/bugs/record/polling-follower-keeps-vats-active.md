# A polling follower kept all vats active

**Found by** an independent tester, a model. **Script:** `polling_follower_keeps_all_vats_active`.

**Symptom.** While an HTTP follower polled once a second, no vat became idle, also far above `max_active_replica_count`.

**Cause.** Each empty result has a majority confirm every leader, and any confirmation counted as a use of the vat.

**Fix.** A confirmation for a reader of the record is passive: the leader still gets its ticks and repeats the request, but `used_until` stays. A query that shares the confirmation still counts. A
reader that names its vats, or reads their turns, keeps them active explicitly, as before.

**Cost.** One more flag test when a leader is activated.

**Test.** `vats_become_idle_while_a_follower_polls`.
