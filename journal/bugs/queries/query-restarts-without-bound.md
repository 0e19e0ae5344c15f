# A query that followed changing references restarted until it timed out

Found by the `ordering` tester, a model. Script: `history/query_of_changing_references_starves`. The fix of the [query order](query-order.md) had caused it.

**Symptom.** Hot objects referred to their latest items in other vats. A query of those items took 6.6 to 8.2 s, and 1.5 s on the optimized 0.2.0.
With one item for each object, it restarted 12 times or timed out after 10 s.

**Cause.** A restart reserved the rows of the previous snapshot, and the next one led to other rows. Their timelines had answered the reservation
before they applied those branches, so the root's clock readings proved nothing. The validation then failed, because the reservations had been released.

**Fix.** A restart repeats its round of reservations, which gives later readings. That only makes the proof likely. So the third restart with reservations
holds them until the query has validated, and each further one adds the rows that it has found. The script's queries then took 2.7 to 3.1 s.

**Cost.** Writers wait for one more round trip. In the last stage they wait for the query's whole execution, as they would for a call.

**Test.** `retries::query_that_follows_constantly_changing_references_has_a_bounded_execution_count` failed before the fix, at seed 3.
