# Replication: what an entry costs

The budget is about 35 µs of CPU per transaction over all replicas, with 1.6 entries per transaction, spread over 12,000
timelines. With that many timelines almost every entry holds one turn, so batching within a timeline does not help.

## Decisions made without a comparison

- **`raft::Raft` without `RawNode`.** `Ready` clones entries and hard state and allocates per step, and needs a second
  visit to every replica after a sync. The wrapper reads `msgs` and the unstable entries directly. Followers are not
  visited after a sync at all: their acknowledgements wait in one queue, and `persisted` matters only to a leader.
- **Followers decode no rows.** Applying an entry hashes it and counts its turns. The checkpoint thread folds the
  entries into rows. The alternative, a dirty map on every replica, costs a hash lookup and an allocation per row on
  two more protocol threads, for rows that are never read there. The price is that a new leader replays up to one
  checkpoint period of its entries into its cache.
- **One cache, no separate overlay.** The first plan had a speculative overlay, a dirty map and a read cache. Since
  checkpoints are built from entries, and the cache is dropped with the leadership, the index of a row's last write is
  enough to tell all three apart.
- **Entries packed into runs.** A checkpoint takes a replica's applied entries by moving one buffer, so its cost on the
  protocol thread grows with the changed replicas and not with the entries.
- **XXH3-128 for the digest,** because three replicas hash every entry. A cryptographic chain can be computed by an
  archive from the same entries, off the data path.

## Measurements

`examples/replicate_entries.rs`: 3 replicas on one thread, 12,000 timelines drawn uniformly, 30 entries per node and
flush, with encoding and without I/O. The machine was shared and overloaded (load average 20 to 180 on 32 cores), and
repeats of one binary differed by up to 1.8 times. Only pairs from the same minute are comparable.

| Change | µs per entry, all replicas |
|---|---|
| First version, glibc allocator | 15.9, 19.1 |
| mimalloc, as in the product | 13.5, 13.8 |
| Messages handled in groups of 16, with prefetching | 7.4 against 13.8 in the same minute; other runs 6.5, 9.4, 11.7 |
| Freeing the empty in-flight buffer, touching the voter set early | 7.4 and 8.9 against 6.5 and 9.4: not measurable |
| `MIMALLOC_PURGE_DELAY=-1` | 7.9 and 10.3 against 7.4 and 8.9: no gain |

The guess was that `raft` and its protobuf structs would dominate. They did not: functions of `raft` had under 10% of the
samples. The time went to the first access of each replica, of its log's tail and of its cache, which are misses to
DRAM. Prefetching brought the handling of messages from 7.1 to 2.7 µs and the flush from 3.6 to 2.1 µs. The freed
in-flight buffer stayed because it saves 1 KiB per idle leader. The kernel's page clearing was 12 to 31% of the samples,
which suggested the allocator's purging, wrongly: the benchmark's simulated disk and its retained entries were growing.

What remains is about 2 µs in reading and writing two rows: a chain of dependent misses from the replica to the row's
bytes. Overlapping those needs the transaction layer to announce the rows of its queued turns.
