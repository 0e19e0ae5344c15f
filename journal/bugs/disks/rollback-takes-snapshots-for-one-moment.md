# `accept-rollback` took snapshots that were 50 ms apart for one moment, and listed no partial transaction

**Finder:** an independent tester, which is a model. **Script:** `rollback_to_close_snapshots_hides_partial_transfers`.

**Symptom.** Two nodes returned to snapshots that were taken under load. The command exited with 0 without a search, and the payee had money that nobody had paid.

**Cause.** [The earlier fix](rollback-hides-partial-transactions.md) omitted the search unless a peer had refuted a disk. But witnesses advance only with heartbeats and replication messages, so they are no
vector clock of the commits, and hosts that share no timeline have none.

**Fix.** The search is omitted only with a proof that the disks are one point in time. That is one of:

- A single disk has all logs.
- No node has run on any of them since a restore.
- Each untrusted disk ends with the record of an orderly stop, none is refuted, and heartbeats connect all hosts. A later write then belongs to another boot, which a peer has witnessed.

**Rejected.** A record count in every frame: the commit path would store a witness for every pair of shards. A search at every acceptance: it reads all rows, and a restored cluster has no record to search.

The wider search showed that each turn of 0.1.0 with a partner was listed as partial, because it has no tag. Such a turn is now uncertain.

**Cost.** One more log sync at a stop. The latest directories of killed nodes, or of nodes that 0.4.0 has stopped, cannot be told from snapshots. They are now searched too, and need `--accept-partial` if
a transaction was undecided or the record is incomplete.

**Tests.** `the_search_is_omitted_only_after_an_orderly_stop`, `only_copies_from_one_orderly_stop_are_a_single_point_in_time`, `a_recorded_stop_does_not_cover_the_next_boot` and
`stops_of_hosts_that_no_witness_connects_are_no_single_point_in_time`.
