# Readers took what one replica had for the end of the record

**Found by** the `clients` tester, a model: `clients/record_search_trusts_stale_replica`, `clients/record_search_omits_large_transaction`,
`clients/record_end_omits_timeline_on_dead_nodes` and `clients/follower_is_not_told_of_unreachable_turns`.

**Symptoms.** With one follower cut off, `vatline record` omitted acknowledged calls with status 0, and denied their ids. Without a
fault it omitted an answered transaction that was being applied in parts. `skip_to_end` had no position for a timeline on dead nodes,
and an isolated node told a follower that nothing was new.

**Cause.** Readers ended at the turn counts of whichever replicas answered. A search also counted only the turns in the log, although a
transaction is answered while its timelines have only prepared it. A match by id that could not be read was dropped.

**Fix.** `client/src/record/end.rs`. When a scan has read what its first replica has, it finds a leader that a majority follows, waits
for the attempts that hold locks there and for the commit of the resulting turns, and checks that the epoch is unchanged. If it cannot,
it fails. Confirming last keeps the turns of a timeline without a majority readable. A search by id reads a match from the node that
reported it, and waits in the same way before it denies an id. If a node is silent or dead, a follower with nothing to return, the
search for the end, and a search by id ask a node's map whether each vat has a majority among the nodes that answered.

A test that passed without the fix showed a further case: the end omitted turns that were logged and not yet known to be committed.
After a restart, those can be all turns since the last checkpoint. Finding the end now waits up to 3 s for them, or fails; the test is in
`record-follower.test.ts`, and the Rust client has none of its own.

**Limits.** It left three wrong answers; see [record-end-without-leader.md](record-end-without-leader.md).

**Cost.** A search takes four more requests. One stuck prepared transaction makes the searches of its timelines fail after their
output. An idle follower of all vats gets `timeline_unavailable` while any vat has no majority.

**Tests.** `a_replica_without_a_majority_does_not_end_a_search`, `a_search_waits_for_an_answered_large_transaction`,
`a_timeline_on_dead_nodes_has_no_end`, and "a follower fails instead of idling while a timeline has no majority". The four scripts passed three times.
