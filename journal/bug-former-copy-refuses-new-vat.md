# A disk that once was a copy refused its vote in later vats

Found by a model that tested [the fix of a copy that founded a vat again](bug-copy-founds-vat-again.md), which had caused it. The script is `replication/former_copy_refuses_new_vat`.

**Symptom.** Node 3 was moved to a new volume. During a later outage of it, node 4 joined, and a vat was created on nodes 1, 3 and 4. Node 4 failed and node 3 returned, and the vat stayed unavailable.

**Cause.** A former copy distrusted its lack of a replica in every vat, also in those that its original cannot have known.

**Fix.** A copy asks the directory's leader for the current map, and stores its number of timelines. Later vats are exempt. A map from gossip would not do, since the original can have had a newer one.

**Not changed.** In an earlier vat, a former copy that is made a voter without a replica still waits until it has met the other voters
(`replication/former_copy_refuses_third_vote`, open). The copy has the incarnation of its original, and a membership does not say when a voter was added. So the copy cannot tell this from a
vat in which its original committed with the failed voter, and its vote would lose those commits. No fix was built. Two were considered:

- Exempting the vats that the directory did not place on the node when the copy was detected is unsafe. The original can have joined and left one, and a stale replica of that time would form a majority with the copy.
- Storing each vat's generation at the detection would tell the two apart. That is a new stored format and a new exception to a rule of safety, for a vat that has lost two of its three replicas with rows.

**Test.** `former_copy_votes_in_a_later_vat_whose_founder_it_has_never_met` in `crates/directory/tests/cluster/disks.rs` fails without the request.
