# An audit of the four rules of durability

Most losses of confirmed data broke one of four rules. A model read the callers in `replication`, `storage`, `directory` and `node` against each.
"Holds" is a result of reading. Each defect has a test that failed before its fix. The last two sections cover the other crates.

## 1. A disk cannot vouch for itself

Enforced by `Context::is_ready`, which only `update_own_health` sets, after `is_disk_checked`. `can_host` admits every new replica.

| Caller | Result |
|---|---|
| Votes, appends, snapshots, probes | Holds: `handle_message` drops all but heartbeats and durable counts until the node is ready and the sender has had the chance to object |
| Campaigns, also of a sole voter | Holds: `handle_timer`. Calls, queries and outcomes need a leader |
| Founding a timeline | It needs readiness, a verified map and the map's coverage. **[A copy from before a creation vouched for itself](../../bugs/disks/copy-founds-vat-again.md)** |
| Registration of the disk | Holds: it waits for readiness |
| Backups | Holds without readiness: only an entry above the cut seals a replica, and an old one gets none |
| `DataDirectory::open` | **A rollback in place passed as intact.** [Partly fixed](../../bugs/disks/rolled-back-device.md) |

## 2. Silence never proves that something is empty

Enforced by `Replicator::is_uncreated`.

| Caller | Result |
|---|---|
| Abandoning a spare, omitting a vat from a backup | Both need half of the founders. They shared the defect of the copy |
| The end of a disk's recovery | Holds: each timeline has a voter on it or is uncreated |
| The end of a drain | Holds: the map drops a host only after the timeline's leader has reported a settled membership |
| A short log | Holds: a later frame, the state store, a segment's length or a missing spare proves damage. A torn last frame is accepted by necessity, now only if the witness agrees |
| A suspected peer during the disk check | The deliberate exception: otherwise [a restarted majority could not serve](../../bugs/disks/rolled-back-device.md#what-remains-and-why-no-fix-exists) |

## 3. Nothing is deleted before its copies exist

Every replica leaves through `detach_replica`, and only `capture_replica` wipes its rows.

| Caller | Result |
|---|---|
| `delete_replica` | Holds: the rows stay unless a successor is the live leader or confirms a position as recent |
| `install_replica` | **[An older snapshot replaced the rows](../../bugs/replication/snapshot-replaces-newer-replica.md)** |
| `replace_incarnation` | It kept the rows, but **dropped the turns since the last checkpoint**, so the record had one copy fewer. `detach_replica` now retains them for all three callers, and so does the replay. Test: `refuted_replica_records_its_turns_also_after_a_crash` |
| Truncation of the log | Holds: its one caller follows the checkpoint |
| Damaged and unknown files | Holds: they are moved aside |

## 4. A limit is enforced where the row is written

The size of an object is [checked by the leader that writes it](../../bugs/runtime/object-size.md), in the transaction layer. In these crates, only the directory writes rows. The one whose size a user
chooses is the bundle, which `check_application` limits on the directory's leader. Snapshots assume no size of a row.

## Deletions in the other crates

The `review3` reviewer, a model, checked the deletions of stored turns and backups in `server`, `record`, `backup` and `cli` against rules 2 and 3, by reading.
The transaction layer's deletions have only its models and mutations.

| Caller | Result |
|---|---|
| The upload of a spool | It deletes a file after synced uploads and a second check of the marker. **[A run that could not be read was deleted with its file](../../bugs/record/spool-read-error.md)** |
| The end of an archive | Holds: it needs an empty spool |
| The end of a drain | **[A brief failure of the copy removed the node](../../bugs/record/drain-removes-node-without-copy.md).** A silent node is still removed, and keeps its files |
| An adopted segment | Holds: it is synced before the answer. It then expires like any other |
| A start of the record | Holds: it deletes only unacknowledged parts and an invalid tail |
| A failed backup | Holds: it deletes only its own chunks |

## Answers without a leader

The `review4` reviewer, a model, checked against rule 1 what `server`, `node`, `transaction`, `client` and `backup` conclude from a node that leads nothing.

| Caller | Result |
|---|---|
| An outcome without a majority | Holds: it is only one that the replica knows to be committed, and an old disk has fewer |
| The record's end | Holds: a leader's claim needs the terms of a majority of voters, which a node reports only once it is ready |
| A salvage | It reads old replicas on purpose, and lists their timelines |
| Operator requests, and final refusals of secrets | **[The map of an old disk made its node a majority](../../bugs/secrets/old-disk-confirms-secrets.md)** |
