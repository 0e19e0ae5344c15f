# Replicas that disagreed on a committed entry kept serving

**Finder:** an independent tester, a model. **Script:** `open/leads/commit_after_accepted_rollback_is_lost` with release 0.4.0, followed by an upgrade.

**Symptom.** After an `accept-rollback` of 0.4.0, a vat had two histories. Its answers depended on which replica led. The later fix of the command left such clusters as they were.

**Cause.** Raft matches logs by term and index, and both histories used the same ones. Every replica had a digest, and nothing compared them.

**Fix.** From cluster version 2 on, two nodes exchange the index, term, clock, turn count, membership version and digest of every common timeline whenever one starts or returns (`replicator/digest_checks.rs`).
The replica that is ahead hashes its retained entries up to the other's index. One that is behind sends its summary again when it has caught up.
Two replicas that disagree store that, and treat each other as failed (`conflicts.rs`). A replica without an agreeing majority takes part in nothing and keeps its data, and `status` names it. A move or a drain replaces it.

**The first version was too late.** On real processes, 151 of 153 calls that 0.4.0 had acknowledged after the rollback were gone before `upgrade finalize`: at the restarts, the
replica with the longer log won the election and overwrote the others with snapshots. So the recipient of a snapshot now compares its header with its own state, which needs no new message and works at cluster version 1.
With all nodes stopped for the upgrade, 0 of 1,247 such calls were lost, `status` named all 1,285 diverged replicas, and `node add` with `node drain` made the cluster healthy.
That run also had replicas whose peers no longer retained the entries to compare. The membership version exposed them.
Another run lost 338 calls, because the other history had added a node again, and a snapshot for that later replica was not compared. It now is, and a replica ignores a removal from an earlier term than its last applied entry.

A later run lost 141 of 2,166 such calls. [Its cause and fix](later-member-overwrites-commits.md) have their own entry.

**Rejected.**
- A digest in each append or vote costs every commit, and the follower has rarely applied the leader's index.
- Distrusting the whole disk. Different vats can have their minority on different nodes, so two disks of three would be distrusted. It would also overwrite the data.
- Stopping only a replica that a majority contradicts. Two replicas that disagree would then serve together while the third is down.

**Cost.** About 30 bytes for each common timeline at each start or return of a peer, in the packets of heartbeats. Each message between replicas tests whether a map is empty.

**Limits.** Without an accepted rollback, the comparison waits for `upgrade finalize`. A replica of the same membership serves until its page has been compared. A node of 0.4.0 accepts any snapshot, so in a rolling upgrade the other history can become the majority.
A removal that the other history has made in the same or a later term is still obeyed.
Two summaries at different indexes can be compared only by their order, unless the longer log retains the entries.

**Tests.** `conflicts` in the replication crate forks a deterministic cluster and exchanges a disk, with random log lengths on 80 seeds.
`no_replica_diverges_after_random_faults_and_acceptances_at_cluster_version_2` and the simulator's check of full replication fail if a healthy replica is flagged.
