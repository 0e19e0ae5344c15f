# A disk that once was a copy refused its vote in later vats

Found by a model that tested [the fix of a copy that founded a vat again](copy-founds-vat-again.md), which had caused it. The script is `replication/former_copy_refuses_new_vat`.

**Symptom.** Node 3 was moved to a new volume. During a later outage of it, node 4 joined, and a vat was created on nodes 1, 3 and 4. Node 4 failed and node 3 returned, and the vat stayed unavailable.

**Cause.** A former copy distrusted its lack of a replica in every vat, also in those that its original cannot have known.

**Fix.** A copy asks the directory's leader for the current map, and stores its number of timelines. Later vats are exempt. A map from gossip would not do, since the original can have had a newer one.

**Test.** `former_copy_votes_in_a_later_vat_whose_founder_it_has_never_met` in `crates/directory/tests/cluster/disks.rs` fails without the request.

## The third voter of an earlier vat

The script is `replication/former_copy_refuses_third_vote`. A former copy that was made a voter while it was down waited until it had met the other voters.

**Fix.** From the same map, a copy also stores each timeline's generation. A member records the generation under which it was added, and one with a higher generation is exempt.

**Why that is safe.** The directory commits an entry before it answers, so its map has every generation that existed when the copy started. Leaders take generations only from committed maps.
So such a member was added after the original had stopped, and since replica ids are never reused, nothing has voted or acknowledged under its id. Like the exemption of later vats,
this assumes that the original does not run again between two runs of the copy.

**Rejected.** Exempting the vats that the directory did not place on the node is unsafe. The original can have joined and left one, and a stale replica of that time would form a majority with the copy.

**Limit.** A voter of a move that began before the copy started still waits, since the original may have hosted it.

**Cost.** A copy writes about one byte per timeline once, and keeps 8 in memory.

**Tests.** `former_copy_votes_as_a_member_that_a_later_move_has_added` fails without the exemption. `copy_does_not_vote_as_a_member_that_its_original_has_hosted` fails if an equal generation is exempt too.
