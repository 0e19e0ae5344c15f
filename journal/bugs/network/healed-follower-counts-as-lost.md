# A follower counts as lost for up to 3 s after its cut has ended (open)

**Found by** an independent tester, a model, in the final check of a clients' record: `open/recent/healed_follower_counts_as_lost`. Release 0.4.0 has it too.

**Symptom.** A follower is cut off for 2 to 4 s, and its leader within 0.4 s after that ends. Calls of other vats then abort with `timeline_unavailable`, although both followers are connected.
That happened in 6 of 41 rounds on both releases, and in none of 13 with 1.5 s between the cuts. The aborts have no effect.

**Cause,** by reading. The follower's connections recover only with a retransmission or a redial, and until then `has_reachable_majority` counts it as lost.

No fix was tried.
