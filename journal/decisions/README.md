# Design decisions

`scripts/index-journal.mjs` generates this index.

## admission

- [One admission rule](admission/admission.md)
- [Backlogs that sustained themselves](admission/backlogs.md)
- [A backlog that outlasted its cause](admission/contention-collapse.md)
- [Flow control of fetches](admission/fetch-flow-control.md)
- [Permits that follow reported queues replace the congestion windows](admission/permits.md)
- [The restart after a bulk load](admission/restart-after-overload.md)

## backup

- [Backup: a cut by hybrid clock, read from pinned replicas](backup/backup.md)
- [A restored cluster stays closed until the operator opens it](backup/closed-restore.md)
- [Containers and readiness](backup/containers-and-readiness.md)
- [Point-in-time recovery](backup/point-in-time-recovery.md)
- [A recovery names a cut](backup/recovery-names-a-cut.md)
- [A node without a majority serves data only with a permit from its host](backup/salvage-permit.md)

## clients

- [How the client finds a new leader](clients/client-failover.md)
- [The HTTP API as a client](clients/http-gateway.md)
- [The TypeScript client under a burst](clients/typescript-client.md)

## concurrency

- [Calls run one after another](concurrency/call-order.md)
- [Concurrent functions run once, or abort on a cycle](concurrency/conflict-serializability.md)
- [Races within one call](concurrency/races.md)
- [A stale read is a race, whoever uses its result](concurrency/stale-reads.md)

## deploys

- [The backfill and the dry run are one paced scan](deploys/class-scan.md)
- [Deploys compare declarations, and nothing else](deploys/declaration-checks.md)
- [The states of a deploy, and who drives them](deploys/deploy-states.md)
- [Idle objects](deploys/idle-objects.md)
- [Two leads that are no bugs](deploys/leads-on-deploys-and-the-test-runner.md)
- [Migrations are keyed by version](deploys/migrations-keyed-by-version.md)
- [The upgrade of one object](deploys/object-conversion.md)
- [Upgrades](deploys/upgrades.md)

## directory

- [The cluster map](directory/cluster-map.md)
- [The cluster version, and rolling upgrades](directory/cluster-version.md)
- [Copysets](directory/copysets.md)
- [Runs of moves, restarts, repair and backups](directory/management-runs.md)
- [Addresses and archives that change](directory/node-profiles.md)
- [Repair and balance](directory/repair-and-balance.md)
- [Spare vats](directory/spare-vats.md)
- [Leaders stay unless moving helps](directory/stable-leaders.md)
- [A lost zone is repaired as one event](directory/zone-repair.md)

## disks

- [Reads of the state store on other threads](disks/background-reads.md)
- [Checkpoints are large, and copy no row](disks/checkpoint-cost.md)
- [Scans and deleted rows](disks/deleted-rows.md)
- [A node keeps room on its disk](disks/disk-space.md)
- [Review of the disk state](disks/disk-state-review.md)
- [One disk state](disks/disk-state.md)
- [An audit of the four rules of durability](disks/durability-rules.md)
- [Group commit](disks/group-commit.md)
- [Empty disks, old disks and snapshots](disks/replica-identity.md)
- [State store](disks/state-store.md)
- [Write-ahead log](disks/write-ahead-log.md)

## memory

- [One memory budget per node](memory/memory-budget.md)

## messages

- [Jobs over a class](messages/jobs.md)
- [Tasks and cancellable timers](messages/tasks-and-timers.md)

## network

- [When a link uses TCP](network/busy-links.md)
- [Slow nodes and cut links](network/degraded-nodes.md)
- [Failure detection and elections without ticks](network/failure-detection.md)
- [A follower pings its leader when a waiting node probes it](network/leader-pings.md)
- [Linked members](network/linked-members.md)
- [Packets per transaction](network/packets.md)
- [Peer connections](network/peer-connections.md)
- [Peer frames and the node's loop](network/peer-frames.md)
- [Relays: one way to spare a busy node its packets](network/relays.md)
- [A failure is detected once, not by every node](network/shared-failure-detection.md)
- [The transport: datagrams beside TCP, with one timer per exchange](network/transport.md)

## operations

- [Cluster version 3 needs one full stop](operations/full-stop-for-cluster-version-3.md)

## performance

- [Baseline](performance/baseline.md)
- [The design of the Furlong benchmark](performance/benchmark-design.md)
- [Long steps on the protocol thread](performance/bounded-steps.md)
- [A contention benchmark that a design cannot be fitted to](performance/contention-benchmark.md)
- [What the fixes since 0.2.0 cost](performance/cost-of-fixes.md)
- [CPU per transaction](performance/efficiency.md)
- [Three shortcuts of the executor](performance/executor-shortcuts.md)
- [The first speed work against 0.5.0 and PostgreSQL](performance/first-speed-work.md)
- [What a flat purchase can save](performance/flat-purchase.md)
- [The hot leader on 600 small machines](performance/large-cluster.md)
- [200 million turns on one timeline](performance/long-timeline.md)
- [The release build is profile-guided](performance/profile-guided-builds.md)
- [The protocol thread's event loop](performance/protocol-thread.md)
- [Fewer waits per hop](performance/queues-per-hop.md)
- [The cache misses of an entry](performance/replica-cache-misses.md)
- [One process per machine](performance/shards.md)
- [Where the time goes in 0.5.0, on 12 and 36 machines](performance/time-table-of-0-5-0.md)
- [Where the time goes, stage by stage](performance/time-table-with-stages.md)
- [Where the time of the main job goes](performance/where-the-time-goes.md)

## queries

- [Live queries](queries/live-queries.md)
- [Queries without log entries or restarts](queries/queries.md)
- [A query waits for one confirmation of its leaders](queries/query-confirmations.md)

## record

- [The operator initializes the archive](record/archive-id.md)
- [Each accepted rollback starts a history](record/cluster-histories.md)
- [A cursor identifies its turns by a random epoch](record/cursor-epochs.md)
- [The record: turns that describe themselves, kept where they were committed](record/record.md)
- [The turn archive: a local spool on every replica](record/turn-archive.md)
- [A node assembles whole transactions for each follower](record/whole-transactions.md)

## replication

- [Creating a timeline only once](replication/founding.md)
- [Idle vats](replication/idle-vats.md)
- [One follower first](replication/one-follower-first.md)
- [Replication: what an entry costs](replication/replication-core.md)
- [Suspected faults of replication that had no script](replication/replication-leads.md)
- [A returning node catches up in the background, and leads afterwards](replication/returning-zone.md)
- [Snapshots of a timeline that is being written](replication/snapshots.md)
- [The wall clock](replication/wall-clock.md)

## runtime

- [Awaiting without promises](runtime/blocking-variants.md)
- [A changed copy of an entry must itself be stored](runtime/changed-copy-is-itself-stored.md)
- [The compiler: module state and guards](runtime/compiler.md)
- [Making the JavaScript engine give the language's results](runtime/engine-conformance.md)
- [Handling errors](runtime/errors.md)
- [The cost of an execution](runtime/execution-cost.md)
- [Tuple keys and indexes](runtime/indexes.md)
- [Libraries with module-level state](runtime/libraries.md)
- [The type `Ref<T>`](runtime/reference-types.md)
- [The script engine: bindings, fields and scheduling](runtime/script-engine.md)
- [Stopping runaway code](runtime/script-limits.md)
- [Mistakes that committed a wrong result](runtime/silent-misuses.md)
- [The value format](runtime/value-format.md)

## secrets

- [Replacing leaked secrets](secrets/rotation.md)

## streams

- [The hot shard on 36 machines](streams/hot-shard-on-36-machines.md)
- [The sequencer orders first, and then predicts](streams/positions.md)
- [Why the hot object stopped at 5,000 purchases/s](streams/sequencer-ceiling.md)
- [The sequencer's cost per call](streams/sequencer-cost.md)
- [Verifying streams](streams/stream-verification.md)
- [Streams: one path for all hot rows](streams/streams.md)
- [Use counts choose the sequencer, and a conflict waits](streams/use-counts-and-lock-queue.md)

## testing

- [Review of the changed and new tests, from 03984144 to 95a314f0](testing/changed-tests-since-03984144.md)
- [Tests that changed with the fixes since 08092b6](testing/changed-tests.md)
- [Independent check of the changes after 0.5.0](testing/check-of-the-first-speed-work.md)
- [The 51 kinds of defects of 0.4.0](testing/defects-of-0-4-0.md)
- [Review against the dependencies](testing/dependency-review.md)
- [Independent test of dry runs, backfills, hotfixes and reverts](testing/deploy-testing.md)
- [Fault tests on real processes](testing/fault-tests.md)
- [Checks after the last fixes](testing/final-checks.md)
- [The state of the fixes after 0.4.0](testing/fixes-after-0-4-0.md)
- [Independent test of disks, cursors and restores](testing/history-and-disk-testing.md)
- [Leads of the testers after 0.4.0](testing/leads-after-0-4-0.md)
- [One harness for the scripts on real processes](testing/one-reproduction-harness.md)
- [Tests that survive a redesign](testing/random-streams-and-ci.md)
- [Exceptions and leads that remain](testing/remaining-exceptions.md)
- [A rerun of the testers' regression scripts](testing/rerun-of-regression-scripts.md)
- [The simulator charges CPU time for executions](testing/simulated-cpu-time.md)
- [The simulator](testing/simulator.md)
- [An independent test of concurrent functions and of `static queries`](testing/testing-concurrency-and-queries.md)
- [Testing idle vats, shards, rolling upgrades and point-in-time recovery](testing/testing-idle-vats-shards-and-recovery.md)
- [The unreleased work after 0.4.0](testing/unreleased-work.md)

## tools

- [`vatline test` and `vatline dev`](tools/application-tests.md)
- [Finding a slow call](tools/finding-slow-calls.md)
- [Importing a file](tools/import.md)
- [Phase times of calls](tools/phase-times.md)
- [The time in each queue and thread](tools/stage-times.md)
- [The web console](tools/web-console.md)

## transactions

- [A write of a map entry does not wait for its row](transactions/assumed-entries.md)
- [A follower sends the replies that wait for a commit](transactions/attached-replies.md)
- [The model of the commit protocol](transactions/commit-model.md)
- [Execution by repetition, and prepares that never wait](transactions/execution-and-conflicts.md)
- [The executor's stages](transactions/executor-stages.md)
- [A refusal for a counter's bounds returns the row](transactions/failures-of-guessed-counters.md)
- [Guessed rows instead of a fetch round](transactions/guessed-rows.md)
- [Checks of the attempts that 0.2.0 left prepared](transactions/legacy-attempt-checks.md)
- [Rows, cells and validation by content](transactions/rows-and-validation.md)
- [A commit with one round of replication](transactions/short-commit.md)
- [Who owns what in the transaction layer](transactions/transaction-structure.md)
- [Calls and queries as typed states](transactions/typed-transactions.md)
- [Votes return rows: built twice, not shipped](transactions/votes-return-rows.md)
