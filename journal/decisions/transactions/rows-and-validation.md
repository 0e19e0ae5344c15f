# Rows, cells and validation by content

## Problem

The starting design made every field a separately stored cell with a version, and had followers apply a log of
transaction effects. Furlong has 2 million rights with 7 fields, a header and a license each. That is 18 million keys,
54 million over three replicas, and at the 3 to 5 µs per key that the store probes showed, about 200 CPU-seconds only to
load. Every call would also look up one key per field.

## Options

| Option | Keys per right | Lookups per `recordPlay` | Conflict unit |
|---|---|---|---|
| A key per field | 9 | 2, and a range scan to fetch the object | field |
| A key per object | 2 | 1 | object: a play would wait for a purchase of the same right |
| A row per object with a column per field (chosen) | 2 | 1 | field |

These counts are derived, not measured: only the third option was built.

## Decisions that followed

- **No versions.** A participant hashes the cells that a transaction read and compares the hash with the executor's. If
  the values are equal while it holds the locks, running the transaction at that moment would give the same result. The
  rule "a version is never reused, also after a leader change" then holds by construction, a cached row stays valid
  across a change and its reversal, and rows carry no metadata. The cost is one BLAKE3 hash per remote row on each side.
  A non-cryptographic hash would let application data choose a collision.
- **The log holds rows.** Prepared attempts, acceptor records, outcomes and outboxes are rows like any other, so
  followers, snapshots and moves know nothing of transactions. Locks are derived from the prepared rows at an election.
  The cost is that a cross-timeline write is logged twice, in the prepared row and at the decision.
- **No tombstones and no stored horizon.** Each entry carries the leader's clock, which is above the start of every
  attempt that the leader has seen. A new leader takes it as its horizon, which drops all of its predecessor's finished
  attempts at once. Finished attempts thus live only in memory. The cost is that attempts in flight across an election
  are refused and retried.
- **Decisions are logged lazily.** Nobody waits for a decision's entry: locks are released at once, and whatever follows
  is in the same or a later entry. So it stays open for up to 400 ms and shares an entry with the next turn.
- **Queries confirm leadership with a log entry,** not with ReadIndex and a timestamp ceiling. One mechanism then proves
  leadership and makes the read timestamp durable. A query's first read of a timeline costs what a write costs.
