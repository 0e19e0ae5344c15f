# Large prepares flooded a link

**Found by** the `transactions` tester, a model (D71). Script: `transactions/large_prepares_flood_link`.

**Symptom.** At 100 Mbit/s, six calls of 22 MB caused up to 175 elections, and some got a final `timeline_unavailable` from a healthy cluster.

**Cause.** The root queued a part in every step, with no acknowledgement. Probes and heartbeats waited behind up to 32 MiB.

**Fix.** A leader acknowledges each part, and the root sends no more while over 1 MiB is in transit. Each acknowledgement restarts the attempt's timeout.
The prepares follow the last part, so no participant holds locks during an upload. The first run after the fix had no election, and an unrelated vat waited at most 0.2 s.
Shipments of messages got their own bound with D62.

**Cost.** One more round trip for a large attempt, and about 2 MiB per round trip.

**Limit.** Footprints under 48 KiB travel in their prepares, which are paced by steps only. A call needs hundreds of such vats on one node to fill a link.

**Test.** `a_large_attempt_sends_few_parts_ahead_of_their_receiver`: without the window, a paused node is sent 16 MB.
