# A replica that had a commit gave no outcome without a majority

**Found by** the `history` tester, a model (D88, K17); the documents had admitted it. Script: `history/k17_no_outcome_while_the_target_has_no_majority`.

**Symptom.** Two of a vat's three nodes were killed 2 s after a commit. An outcome request got `timeline_unavailable`.

**Cause.** Only a leader answered outcome requests, and clients sent them to no other node.

**Fix.** An outcome never changes, so a replica of an unavailable vat answers from the committed entries that it has applied. Both clients ask the replicas
before they report the vat as unavailable. The node first [confirms its secrets](../secrets/node-with-outdated-secrets.md), since no majority vouches for the token.

A follower has no index of the entries since its last checkpoint. It searches at most 1 MiB of them, so that requests cannot hold the protocol thread. With
more, it answers after its next checkpoint, within 10 s.

**What must remain.** A replica without the outcome cannot say `aborted`: the majority may only be cut off, and may have committed the call or do so later.
The same holds for an entry that it has and does not know to be committed, as for its last ones after a restart. Other participants of a committed call
know of it, but have no row under its id and are not asked.

**Test.** `recovery::replica_without_a_majority_answers_only_the_outcomes_that_it_has` fails without the fix. Only the script covers the Rust client's part and
the confirmation. `routing.test.ts` covers the TypeScript client.
