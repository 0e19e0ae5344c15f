# After a restore, `replaceRef` returned the token of a revoked holder

**Finder:** the `backup` tester, a model. Script: `backup/restore_reissues_replaced_token`.

**Symptom:** after a backup, a right was sold to Alice and then to Bob. In the restored cluster it was sold to Carol, whose token was
byte for byte Alice's.

**Cause:** a revision was a counter, and a token is a function of the object and the revision. A salvage and `--revoke-stored` share that code.

**Fix:** a new revision is the counter followed by 24 random bits. Revisions still increase, so one history never repeats one, and the
rule for facets is unchanged. The header stores a varint and a token has 64 bits for it, so no encoding changes. Stored revisions keep
their meaning, and no new one equals a revision of 0.2.0.

**Limits:**
- The same replacement of the same object has the same bits in two histories with probability 2^-24.
- Revisions share their 64 bits with random facet ids, and now take the values below 2^44. One in 2^20 facets of earlier releases has such
  an id. Calls, `getRefStatus` and `revoke` tell it from a revision by the object's header. Code without the header takes it for a revision:
  the record omits its `facet`, `rotate token` refuses it, and `dead-letters retry` delivers a message to it as to the object's own reference.

**Rejected:**
- A wider field needs new value tags, which released clients cannot decode.
- A random revision without the counter can repeat within one history.
- An epoch in the cluster key depends on which key file each restore gets.

**Tests:** `a_restored_cluster_does_not_reissue_the_references_of_the_original` (end to end), which fails with the binary of 0.2.0, and
`revisions_and_low_facet_ids_of_earlier_releases_keep_their_meaning` (engine) for stored data.
