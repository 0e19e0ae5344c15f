# A rotation took a restarted node's older version for the stored one

**Lead.** A tester, a model, once saw a replaced token commit after `rotate token --finish`, in a cluster that changed between one and two nodes.
Nothing else of that run is known, so either of the first two rows can be its cause. All runs are on 0.3.0.

| Hypothesis | Result |
|---|---|
| A node restarts between installing a version and storing it | **Reproduced.** The command printed "The old tokens are refused", and the old token then got 200 |
| The call began before the command ended | **Reproduced** with a call of 1.6 s |
| The command reads its members during `node add` or a drain | Not reproduced in 61 replacements during 8 additions and 8 drains. By reading, it asks every listed node that is not removed, ids are never reused, and one silent node makes it read the directory's catalog |
| The node lost its secrets file | [Fixed](lost-secrets-file-revives-token.md) after the sighting |

**Cause.** The command sent the update once, and then polled until the node had no running write. It did not compare versions, and a restarted node has no running write.
Peers hide that by gossip, and a local cluster by sharing the command's files. The only node of a cluster on its own host kept the old token until the next rotation.

**Fix.** Each poll repeats the update, which a node that has it ignores. Comparing versions would miss a lost certificate, since gossip restores only the version.

**Test.** `a_node_that_restarts_before_it_has_stored_a_version_does_not_confirm_it` blocks the write with a FIFO. It failed without the fix.

**The running call is a stated limit.** A token is checked on arrival. A second check could not stop a call that is already prepared or proposed.
`--revoke-stored` is a transaction, and so is ordered with every call.
