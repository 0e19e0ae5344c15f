# Review against the dependencies

The simulator replaces the state store, the engine, the sockets and the sizes of real data, so it cannot find a wrong
assumption about any of them. This review read those parts, and the path from a client's bytes to them. `lsm-tree` and
`serde_json` were compared with their source, and QuickJS with its source and about 55 programs run in both lanes. For
Linux, only our side was read. `raft`, rustls, mio and postcard had [a second review](#raft-rustls-mio-and-postcard).

No fault was found that loses an acknowledged commit of a replicated timeline or reveals a token to another client. No disk
format changed.

## Faults

"Seen" means that the fault was reproduced, or that its test failed with the fix taken out. The others were found by
reading.

| Assumption | Fact | Fix | Seen |
|---|---|---|---|
| A row count bounds a scan | A row has up to 16 MiB. Up to 1,024 due timers became one entry, and up to 256 rows one snapshot chunk. Above 256 MiB a frame is dropped, so the timeline would never commit or move again. Shipments, purges, expiry and `scan` could load gigabytes on the protocol thread. | `scan_page` takes a byte limit | 30 timers of 200 kB made a frame of 6 MB |
| QuickJS polls and checks the stack at every call | `JS_IteratorNext2` calls a built-in `next` directly. 100,000 chained `take(1)` overflowed the stack and aborted the process. `Math.sumPrecise` and three `Set` methods over a sparse array had not returned after 20 s, on the protocol thread. | Wrappers in `builtins.js` | Yes |
| A lane's limits never change a result | Native recursion ends in a catchable error at the lane's stack limit. `JSON.parse` of 5,000 levels inside `try` gave -1 inline and 1 in the background. | One native limit for both lanes | Yes |
| Encoding runs no application code | A getter on an array element ran, and could make an argument cyclic before its guard recursed over it. | Refused with `invalid_value` | |
| The heap limit bounds the read set | Keys were not counted, so a prepare could exceed a frame. | 64 MiB of keys per call | |
| `lsm-tree` accepts any range | It panics at a bound above 65,535 bytes, which `inspect --start` could pass. | Bounds are truncated | Yes |
| `serde_json::Value` parses plain JSON | With `raw_value`, which `axum` enables, `{"$serde_json::private::RawValue": "[1]"}` became `[1]`. A body of 24 MiB could also hold 12 million values. | Our own visitor, with a limit | The first |
| An acknowledgement is harmless | It has no token, and wrote one deletion per number for any session, without admission, and started a probe for any timeline id. | Needs an existing session, at most 16,384 numbers, and admission | The writes |
| The count of running transactions bounds memory | Each can have 16 MiB of arguments. | 256 MiB in all | Yes |
| A second `send` of a `PreparedCall` repeats the answer | After the acknowledgement it returned `undefined`. | The Rust client keeps the response | Yes |
| A job without a thread is the turn's failure | It aborted calls for good, and made dead letters of messages. | `overloaded`; a message waits | |
| `raft` keeps `next_idx` above `matched` | Release 0.7 does not after a late rejection, and our probes would then never resume the follower. | Clamped. A unit test was added later. | |
| A purge's cursor belongs to the next purge | After `destroy`, the object's wider prefix started at the cursor of one collection, and leaked the rows before it. | The cursor names its purge. A unit test was added later. | |
| Operator and client input is small and sane | A backup cut of 2^64 - 1 overflowed the clock. A token passed as a method name was stored in the turn. | Both refused | |
| Every directory entry is synced | A new cluster directory was not synced into its parent, and neither was a file with a bare relative name. | Synced. Later unit tests check which directories are synced. | |

## Warnings that stood in for a default

| Was | Is |
|---|---|
| A class that a deploy dropped could get its first object during the deploy, with a warning. | Leaders refuse to create it, wait for their earlier prepares, and count again. |
| A damaged node of a one- or two-node cluster moved its only copy aside and started empty. Outcomes of committed calls would then read `aborted`. | It refuses to start. |
| An unwritable `known_members_file` was a warning at the first `node add`. | The node does not start. |
| The descriptor table grew inside `accept` on the protocol thread. | It grows at the start. The gain was not measured on a node. |
| Metrics had no `HELP`. | All have, and a test keeps it so. |

For the dropped class, an automatic rollback was rejected: the new code may have migrated objects or created objects of
its own new classes by then. Retiring at the first search was rejected too, because every refused deploy would then delay
creations. So the search runs twice.

The retired classes were first kept in memory only, so a node that restarted during the deploy forgot them. Each timeline
now commits them as a row before it answers, and its next leader reads that row. A record in the cluster map would not
reach a node that is cut off from the directory. Timelines that are added during the search have no row, so the directory
then makes the deploy search again, and adds none for up to 2 s, so that the second search is the last.

## What held

- `lsm-tree` syncs each table and its directory, then the manifest and its directory, and then replaces `current`
  atomically. An ingestion is one version, and its sequence number survives a restart. A compaction that sees the stop
  signal commits a partial result, but only dropping the tree sends that signal, and our thread owns the tree.
- `serde_json` has `float_roundtrip`. The two mimalloc options have the indexes that `heap.rs` assumes.

## Wrong guess

The reserved key of `serde_json` looked like a stack overflow without a credential, since each level is parsed with a fresh
recursion limit, and the commit that added the visitor says so. A body of 300 levels was refused instead: the locked
release rejects nested raw values. The substituted value was the real fault.

## Left as it is

- A numbered id that another client repeats without `Retained`, after its owner has acknowledged the result, reads
  `undefined`. The root cannot tell that from a result that it never stored.
- A built-in function that neither polls nor allocates stalls the protocol thread, which has no watchdog. The list in
  `builtins.js` must be checked at each upgrade of QuickJS.
- A cluster of one or two nodes that is started on an empty disk founds itself again.

## raft, rustls, mio and postcard

Every call was compared with the source and the documentation of `raft` 0.7.0, rustls 0.23.49, mio 1.2.6 and postcard 1.2.0.
No mismatch could lose a commit. Each test below failed before its fix.

| Assumption | Fact | Fix |
|---|---|---|
| The end of file follows a `close_notify` | The sender may wait for ours first, so its connection stayed open for good. We never sent one, which rustls reports to a client as a truncated stream. | The alert closes the connection, and every orderly close sends one |
| `postcard::from_bytes` decodes a whole frame | It ignores trailing bytes. Of two requests in one frame, the second was never answered. | `invalid_request` |
| `Storage::entries` may pass `max_size` by one entry | Only a single entry may, and `raft` does not trim a short result | It stops before the limit |
| Any 0.7 release of `raft` will do | We set `persisted`, `applied` and `unstable.offset` ourselves, and call hidden methods | The version is pinned |

What held:

- **`raft`.** A follower's early `persisted` satisfies the assertion in `become_leader`, and cannot commit anything, because
  `maybe_commit` needs an entry of the new term. Membership entries are ordinary entries to `raft`, so its guards against
  two pending changes do not apply; ours are the commit index in each record and the step down in `adopt_membership`.
  `raft` panics if it rejects a pre-vote at term 0, which needs a non-empty log at term 0; restored replicas start at term 1.
  We skip `snapshot_failure`, so a failed snapshot costs one probe at its index.
- **rustls.** At the limit of 2^24 records it updates the keys inside `write`, so a long connection needs nothing from us.
  Plaintext is drained after every `read_tls`, which keeps its buffer from filling.
- **mio.** It asks for reads until `WouldBlock`, and we stop at a short read. That is valid for a stream under `epoll`,
  unless a close follows the data, which `is_closing` covers. A failed `connect` shows as an error of the first read or
  write. Timeouts are rounded up to 1 ms, and no deadline of the node needs less.
- **postcard.** It has no recursion limit, and no type that a client or a bundle supplies is recursive. The types with
  `flatten` or `skip_serializing_if` travel only as JSON. A claimed length allocates nothing beyond the input, but 32 MiB of
  one-byte integers do decode to 256 MiB before the limit on acknowledgements refuses them.

## Entries above the frame limit

Eleven transactions of 24 MiB that one timeline prepared or decided in one flush formed an entry above 256 MiB. The
transport drops such a frame, so the timeline never committed again.

| Option | Verdict |
|---|---|
| Fragment frames | The limit of a log record, 1 GiB, would be next |
| Bound a timeline's prepared bytes | A new kind of refusal, and an attempt in doubt would then block unrelated cells, against promise 5 |
| End a batch between two transactions once it has 4 MiB | Chosen. An entry is at most that plus one transaction |

The first version ended the batch at every `commit_directly`. Timers delete their rows before that call, so a crash between
the two entries would have lost them; 2,000 seeds did not notice. A batch now ends only if its last write has had its
`request_commit`. Scaled down to eleven transactions of 200 kB, the largest frame fell from 2.2 MB to under 1.6 MB, of which
1 MiB is the frame's own batching.

## Fragments, parts, the record and rotation

A third review read the code that followed release 0.1.0, newest first: batches in fragments, footprints in parts, the record
and its followers, rotation, the race detector's patches, the link, and the changes to the state store. It opened the source of
`lsm-tree` 3.1.14 (merging and ranges) and of `quinn-proto` 0.11.19 (datagram queues). For `raft`, rustls, QuickJS and Linux it read
only our side, and the context in the patches. It found nothing that loses a commit. No disk format changed.

| Assumption | Fact | Fix | Seen |
|---|---|---|---|
| A footprint's locks keep others out between its parts | Additions do not conflict. A call that added to the same counter was recorded first, with a total that included the large transaction. The last recorded total was then not the counter's value. | Such turns follow the large one, with the totals of that order | Yes |
| Some replica reports every timeline | If all of them were silent for 1 s, finding the end of the record succeeded and left that position at 0. The follower then got the whole history. | It fails with `timeline_unavailable` | Yes |
| A dead node's turns are gone | It can return. `record_expired` told the follower to skip turns that still existed. | They are unavailable until the node returns or is drained | Yes |
| An address names one key of a `Map` | QuickJS frees a deleted key at once, and a later key can get its address. The race detector then saw a race that depended on the allocator. | It retains the keys | |
| A reopened segment of the record has a durable entry | Its creator may have been killed before it synced the directory. | Synced. Later unit tests check which directories are synced. | |

For the counters, the other order needs no deferral, but a withdrawal can depend on an applied part, so its total would
be out of bounds. Making additions conflict during the application does not stop those that are already prepared.

What held:

- **`raft`.** Every term starts with an empty entry, so an unfinished batch swallows nothing else. Checkpoints and
  backups use our applied index, which is never inside a batch.
- **`lsm-tree`.** `Merger` and `MvccStream` return the newest version in both directions, and table iterators add an ingestion's
  sequence number in both. `with_l0_threshold(1)` also quarters the base size of the levels, which can cost compactions and changes no result.
- **`quinn-proto`.** It drops received datagrams when its queue is full, and queued ones when the MTU falls. The channel retains
  their bytes until they are acknowledged.

### Left as it is

These were found by reading, and were not reproduced.

- Finding the end of the record ignores dead nodes, so a timeline whose replicas are all on dead nodes keeps position 0.
- A search of the record waits for every turn that the leader has recorded, also in queued or fragmented entries. It can still omit
  an answered transaction that is being applied in parts, whose turn is not recorded yet.
- `icu_collator`, which implements `localeCompare`, was added after this review.
- The race detector names the keys `1`, `1n` and `"1"` of one `Map` by the same atom, which can give a false abort.
- A local node shares `secrets-ID.json` with the operator. If only its peers reach it during `rotate certificates --force`, it
  overwrites its new certificate with the old one.

### Caveats that still stand in for a default

| Caveat | A safe default would be |
|---|---|
| `restore` uses the backup's key, so tokens that were replaced since work again, and a test copy shares its tokens with production | Require `--cluster-key` or `--new-cluster-key` |
| A backup keeps its fifth snapshot even if that has a transaction which the cluster aborted | Fail |
| A backup in a directory is unencrypted and includes the live cluster key | Omit the key, as for S3 |
| A backup has no record, and removing a turn's last node loses it without an archive | Hand the record over at a drain |
| A client trusts a retired authority until it restarts with a new `client.json` | Learn the successor from the nodes |
| An HTTP call without an `id` cannot be resolved if its response is lost | Require the `id` |
| A deploy can remove a method that pending messages or timers name, which makes them dead letters | Refuse it, as for a class with objects |
| Races on local variables are refused only in one syntactic form | None is known short of tracking every variable |
