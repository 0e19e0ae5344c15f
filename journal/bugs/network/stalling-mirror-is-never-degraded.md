# A mirror that stalled was never degraded

**Finder:** the `history7` tester, a model. **Script:** `history/stalling_mirror_is_never_degraded`.

**Symptom:** the mirror's leader was paused for 400 ms of every 450, and the p95 of hot calls stayed near 390 ms instead of 23.

**Cause:** since d1097b4, every active mirror counted as busy, and a busy node is not blamed for its stalls.

**Fix:** a mirror logs its batches, so its operation rate decides that, as for any leader.

**Test:** `stalling_leader_of_the_mirror_is_replaced` fails without the fix.

Hubs and relays keep the exemption. Nobody has tested one that stalls.
