# After a restore, `replaceRef` returned the token of a revoked holder

**Finder:** the `backup` tester, a model. Script: `backup/restore_reissues_replaced_token`.

**Symptom:** after a backup, a right was sold to Alice and then to Bob. In the restored cluster it was sold to Carol, whose token was
byte for byte Alice's.

**Cause:** a revision was a counter, and a token is a function of the object and the revision. A salvage and `--revoke-stored` share that code.

**First fix, in 0.3.0:** a new revision is the counter followed by 24 random bits. Revisions still increase, so one history never repeats one, and the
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

## The nonce

24 bits were too few, because a restore repeats many replacements, and each is a trial. With a million, some token collides with a probability of
1 - (1 - 2^-24)^1,000,000 = 5.8%. That outweighs the upgrade of clients, so a revision now has a nonce of 64 more random bits: 3 * 10^-21 for the same million.

| Where | Encoding |
|---|---|
| Values and tokens | Tags 20 and 21 have the nonce, which is never 0 there, so each reference still has one encoding. Such a token is 10 or 11 characters longer |
| Headers, messages, turns, requests | One postcard varint of 128 bits, with the nonce in the high half. Without a nonce that is the earlier 64-bit varint, so no row needs a migration |
| Authentication codes, digests of call ids | 8 more bytes, only with a nonce. Old tokens and outcomes stay valid |
| JSON, as in `cluster.key` | The number, or `[number, nonce]`. `serde_json::Value` has no 128-bit integers |

A `u128` in memory would align `Reference` to 16 bytes, and grow it from 32 to 48. Two `u64` make it 40. The 24 bits stay, since numbers must
exceed those that 0.3.0 stored. An own reference works only if number and nonce both equal the header's.

**The other identities.** All derive from a transaction's seed, which comes from its process's random generator and not from stored state, also for a message or a repeated call id.

| Identity | Random bits | Trials | Probability for a million in each history |
|---|---|---|---|
| Object | 80 | Pairs of objects of one class and vat | 8 * 10^-13 |
| Facet | 63 | Pairs of facets of **one** object | 10^-7 if all belong to one object, and 10^-13 for one each |
| The root, if the backup precedes the first deploy | 40 | One | 10^-12 |
| Vat | None; ids are reused | | A token also needs the object |

Facets keep their ids. Two facets of one history collide about as often as two of different histories, so a restore adds no new risk.

**Cost:** a client of 0.3.0 cannot decode a result or parse a token that has a new revision.

**Tests:** `a_revision_with_a_nonce_outlasts_rotations_and_restarts`, which signs the colliding token itself, and
`the_tokens_and_call_ids_of_each_release_stay_valid` (end to end), `a_revision_with_the_same_number_and_another_nonce_is_revoked` (engine),
`the_nonce_of_a_revision_is_encoded_and_authenticated` (value), and one of the TypeScript client.
