# Three rollbacks passed an intact witness

Found by a model that tested [the refusal of a rolled-back log](single-node-serves-rolled-back-data.md). In each, a node with the only replica served old data and lost an acknowledged commit.

| Script in `replication/` | Cause | Fix |
|---|---|---|
| `growing_cluster_serves_rolled_back_data` | The refusal counted members, also those that had never run | The witness notes whether the log had a sole replica |
| `read_only_witness_is_ignored` | The file was read through a descriptor for writing | It is read separately |
| `abandoned_volume_passes_witness` | After the deletion of a witness, two logs had one branch id, and the longer passed | A start without a witness begins a branch. Unreplicated data must descend from the witness's branch |

The data directory's own `unreplicated` marker would not do for the first: a snapshot from before the cluster grew has it, and peers can repair that one.

**Cost.** The write after each log sync has 32 bytes instead of 24. A node that has run on an old copy without its witness also refuses the original, until the witness is deleted again.

**Tests.** Three in `crates/storage/tests/rollbacks.rs`, seen to fail without the fixes. That of the read-only file can fail only for a user whom file modes bind.
