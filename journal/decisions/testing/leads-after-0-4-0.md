# Leads of the testers after 0.4.0

Independent testers, which are models, left these notes. A lead is a suspicion without a script, and its line numbers are those of the tested commit.

## The core, on 0.4.0

```text
LEADS (paths are in crates/)
1. With syncs of 300 ms, one client for each vat, after moves and a kill: calls over two vats conflicted for up to 8 rounds, and some passed 10 s (2 runs). Each seems to conflict with the locks of its own predecessor. Probably D38; not traced.
2. A start of all 5 nodes with 2 shards, of which the one with a wrong clock came 1 s earlier, fired 3 of 30 timers an hour early (1 of 14 restarts of four kinds). Not repeated. replication/src/cluster_clock.rs:126.
3. With default settings on saturated CPUs, a query over 24,000 vats, half of them idle, got timeline_unavailable with no fault (once). With syncs of 10 ms and all idle, it timed out after 15 and 20 s (2 of 3), in about 600 sequential rounds.
4. After its result has expired, an assigned id that is repeated with other arguments gets 200 committed instead of id_reused (once, with faketime). transaction/src/outcomes/mod.rs intends that; docs/http-api.md does not say so.
5. A failed tryCall does not restore new_vat_count (transaction/src/cells/workspace/savepoints.rs), so undone vats count toward the limit of 2,048. By reading; like D47.
6. Not run: network delay and reordering (`tc qdisc add ... netem` exits with 2 here), relays, power loss, node add and drain, the native clients, the burst of G20, the commit gaps of G13.

RUN WITHOUT A FIND
open/harness_cuts_links.py passed, so the cuts take effect.
replay_load.py (new): random programs on fields, shared objects, counters, maps, lists, large writes, creation, destruction, facets, replaceRef, tryCall, messages and queries. It replays the record on a serial model and compares every answer. `--corrupt 1` is rejected.
  136 rounds, 761,000 requests and about 880 faults on 3 to 7 nodes: kills, pauses, cuts, loss, moves, deploys, upgrades, shard counts, idle vats, repairs after 1 s, small caches, slow disks and clock skew. No wrong result, lost commit, misordered message or crash.
  With syncs of 250 ms and 60 contending clients, 47 of 1,105 requests had no final answer in 25 s (probably D38 and K8).
open/history/version_load.py: 3 runs, 57,900 operations, 205 faults, no violation.
starvation_load.py (new): 35 kinds of request beside 20 contended loads. All were answered; only those beside background-thread writers on saturated CPUs took over 2 s (at most 4.1 s).
lost_vat_load.py (new): 144 requests that mention or use a vat without a majority, after a kill and in a partition. Each had the right answer within 1 s.
Expiry of results at +23, +25 and +50 h: correct apart from lead 4. Creation of up to 20,000 vats by concurrent calls: no failure but overloaded.
```

## Clients, on 0.4.0

```text
LEADS, worst first
1. The record orders a vat's turns by application, and snapshots order them by commit timestamp (see query_shows_later_turn_without_earlier). Not checked: whether `restore --until` or a backup has the same mismatch. Backups cut at log entries, so probably not.
2. Seen twice in the Node.js client and once in the browser client: a result with 450,000 to 750,000 references takes 2 to 11 s, and later ones longer (over 50 s for four results), although the node has answered. Probably the WeakMap of stubs (packages/vatline/src/reference.ts:7); not profiled.
3. Seen: an error's `data` is omitted if any string in it contains "vt1_", even without a token after it (crates/script/src/execution/thrown.rs, encode_error_data). The record redacts only 40 characters and more.
4. Seen once: `joinIndex` that throws for an invalid key, caught in the same method, leaves the object a member (crates/compiler/src/indexes.ts, joinIndex pushes before it validates).
5. Seen once: `vatline query root echo -0n` is a usage error, so a negative bigint needs `--`. cli.md says so only for strings.
6. Seen once: the guard of `NonNullable<unknown>` accepts null, and that of `{ length: number }` refuses arrays and strings.
7. Seen once: `new Date("2027-01-05t10:00:00z")` is invalid, unlike in Node.js and RFC 3339. `10 ** 23` is 1.0000000000000001e+23.
8. By reading: a job's cursor is never destroyed if one of its dead letters is discarded (crates/compiler/src/jobs.ts, closeCursor).
9. Not reproduced: the TypeScript follower rounds the 64-bit `clock` to 256 ns, but sequential calls never tied (7 runs with restarts).

RUN WITHOUT A FURTHER FIND
- Random programs through both TypeScript clients, replayed on a model in commit order: 30 runs, about 350,000 calls and 500 faults on 1 to 7 nodes (kill, SIGTERM, pause, partitions, two nodes, all nodes, moves, deploys; 1 to 3 shards; two with idle vats allowed, three with caches of 1 MiB).
  They had counters, maps, lists, moved collections, tryCall, Promise.all, messages and their order, cancellable timers, tasks, jobs, an index, facets, replaceRef, destroy, new vats and transactions of over 512 KiB; later runs had more of these.
  Checked: results, outcomes, state rebuilt from the record, equal TypeScript and HTTP followers, watches, 2,996 ends of the record and 1,836 search results. The only difference was the first find. No seeded bug has tested this checker.
- 1,500 random values through both clients, watches, the record and (375) the command; 1,500 argument graphs with shared objects, holes and references; values nested 98 deep in each command.
- Live and late followers through shard count changes, three adds and drains: with the default record, a record of 1 MiB, and only an archive.
- Jobs over 100 vats through 3 backups and restores; a job over objects of up to 3.9 MB; calls beside a lost index vat.
- Update latency of 35 shapes of watches with up to 5,000 objects; HTTPS watches and calls with up to 16 MB.
NOT TRIED: Chromium, the Rust client as a library, `vatline test`, `vatline dev`, `import`, the console, clock steps, and watches across a restore.
```

## The operator's tools, on 0.4.0

```text
LEADS, worst first. Paths are under crates/.
1. backup/src/cut.rs:124: the stale cached map of salvage_of_older_code_blocks_timers should also run the earlier code on values of a widened type, and block a channel of messages. By reading.
2. backup/src/latest_map.rs:34: map versions are compared without their history, for a node that missed a rollback and reaches no peer. By reading.
3. backup/src/partial.rs:100: only the root's turn names all participants. If the root and another participant are both lost, `missing_timelines` names only the root. By reading.
4. With the nodes of salvage_prefers_abandoned_history, a second `accept-rollback --without 1` left the vat without a leader for the 10 s that I waited, although node 2 had every commit. Seen once; probably D6.
5. backup/src/cut.rs (`departed`): a backup during moves of single replicas (1 to 2 nodes; 1 to 3 shards) took 23 s and 30 s. The second reported the 20 s timeout for a seal, and started again. Three in a row would fail it.
6. cli/src/commands/restore.rs (find_key_ring): a cluster.key that is older than the backup's, with the same secret, passes and revives tokens that were replaced before the backup. By reading.
7. Concurrent `node add` commands without --id choose the same id. The loser's error says to drain that id, which is the winner's valid node. Seen twice in one run.
8. A drained node that still runs keeps /ready 200 after `rotate certificates`, while each request through it gets timeline_unavailable. 2 of 2; like upgrade 4.
9. A restored salvage with 4,553 partial transactions was still being checked at my timeout of 150 s (calls to new vats). Not traced; it may be only the checker's speed, or J28.

RUN WITHOUT A FIND
- 21 runs of random add, drain, move, shard change, kill, pause, empty disk, rotation, deploy, prune and accept-rollback under load, on 1 to 6 nodes, with and without idle vats.
  9 had partitions during backups, and 6 began on 0.1.0, 0.2.0 or 0.3.0 with a SIGKILL before the upgrade. 398 restores and recoveries were checked for atomicity, freshness, outcomes, repeats, messages and the deploy.
  No seeded bug has shown that this checker can fail.
- 58 salvages under load on 3 to 7 nodes. The 34 that matched transactions by their tag had no unlisted partial one, and later messages arrived.
  The other 24 searched only the report's text, and flagged 5 hot calls. That search misses an entry without turns, but those 5 were not examined.
- Timers of idle vats through drains, empty disks, shard changes, a rollback, a salvage, a recovery and a closed cluster (7 runs of 60 vats), and through upgrades and a restore with 6 quick restarts (3 runs of 6,000).
- Backups during a drain and a shard change, and recoveries, with 20,000 and 15,000 vats.
- 392 random steps of commands on local clusters, in 8 runs: set-address, copies, rotations, restores; in 5 of them, `timeline turns --from 1` after drains and shard changes. Two further runs gave rollback_after_quick_restore_loses_spares.
- For each of 0.1.0, 0.2.0 and 0.3.0: jobs over its objects (review, "not tested"), its call ids and replaced tokens after an upgrade and a restore, an upgrade on copied directories, and a copy from before the upgrade.
- A paused backfill, dead letters and 5 replicas through a restore and a recovery; a backup from before the first deploy; a corrected deploy after --before-deploy.

NOT REACHED: J1's first case, J9, J21, J22, backend 8, access 2, 3 and 6, replication 1 and 5, recovery 2, 8 and 11, review 5, S3, power loss, wrong clocks, and the leads of clients, language, partitions and streams.
```

## After the fixes to migrations, deploys and imports

```text
All on b55921f7, compared with 0.4.0 where that is stated.

SEEN ONCE, WITHOUT A SCRIPT
1. `for (ref of refs) if (await getRefStatus(ref) === "active") await ref.method()` needs one round for each object that its migration destroys or whose reference it replaces:
   6.5 s for 2,000 objects, and 10 ms afterwards. 0.4.0 aborts instead.
2. Hot calls that each `tryCall` an object whose upgrade fails leave their stream: 940 calls in 5 s, and 14,078 on 0.4.0 (100 clients, shared cores).
3. These commit on 0.4.0 and now abort, in agreement with the new docs/api.md, so they belong in the changelog:
   - two arguments of 9 MiB each (limit_exceeded); an argument of depth 100 beside another object;
   - `const result = getRef(this).readKey(key); this.map.set(key, value); await result` (a race), also with `getSize` and `delete`;
   - one object passed twice, if the callee stores one parameter in a map and changes the other.
4. `import` of a CSV row above 16 MiB names no line (import/content.rs, `compute_digest`). 0.4.0 does the same.
5. An import of a file with tokens that 0.4.0 began is refused with "Repeat it unchanged, or pass a new --id", which would repeat rows. The journal knows that; the message does not say it.
6. A title in the second of two columns (`,Orders` above `id,cents`) is taken for a data frame's header, with exit code 0. 0.4.0 does the same.

RAN WITHOUT A FIND
- Migrations beside hot calls, messages, timers, jobs and indexes, with pauses of the backfill, 5 nodes, 1 to 3 shards: 5 runs, 74 deploys, 188,000 requests, 33 kills, pauses and cuts.
  One run mixed 0.4.0 and the newest binary. Totals, step counts, visits and the index matched a model.
- Deploys of code under kills, pauses, and full, partial and one-way cuts, 7 nodes, 1 and 2 shards, idle vats, fast and slow loads: 4 runs, 90 deploys, 116,000 answers. None came from earlier code.
  These loads did not check separately that each cut took effect; they use the harness of open/, and its clients saw timeouts.
- A replica that missed two deploys, with the directory down: 5 variants; each committed with the latest code.
- 640 new and 40 established watches over 16 deploys, half with a paused node.
- 2,600 random sequences of deferred map reads, scans, writes and `tryCall` against a model; 1,821 calls of differential_load; import_load with 139,906 rows.
- 53 deploys that rename a reply method, racing with 215 tasks. Jobs with inherited, overridden, newly overridden and hidden methods: each change was refused.
- Tasks of 0.4.0 across the upgrade. Times, random ids, new vats, timers and the order of messages of separate upgrades. Shared arguments of `create`, calls and `tryCall`.

NOT REACHED
- A load that fails on some or all nodes (my bundle of 120 MiB loaded on nodes with 256 MiB), and the deploy that repairs it.
- Deploys with a stalled disk, with a large bundle on a slow link, or after `accept-rollback`.
- Objects of releases up to 0.3.0 in the state `unconfirmed`. Imports across a rotation of the cluster key.
- The limit of 4,096 vats in a discarded execution, which probably behaves like discarded_migrations_exceed_limit_of_call.
```

## After the fixes to recoveries, moves and rollbacks

```text
Binaries: a3673494, then 426c138f. All three finds repeat on 426c138f.

LEADS
1. Cluster version 1 (upgraded, not finalized), 6 nodes in 3 zones, shards, moves: a rollout that empties one whole zone at a time after /ready left one
   moving vat without a leader for the 40 s that I waited, and a node unready. `lost_timelines` was empty. Seen once, and not traced. Probably the
   documented half of the voters in one domain. More than 10 such rollouts at version 2 passed.
2. accept-rollback now refuses for the whole cluster if one waiting vat cannot get a leader, and has no override. 0.4.0 accepted the disks, and failed
   afterwards. Documented. By reading, one vat that was lost earlier then blocks a later move of the whole cluster.
3. accept-rollback exits with 0 and does not name a vat whose replicas are one trusted, one empty and one absent disk. It stays unavailable (3 times).
4. `restore --archive` of 0.4.0 panics (entry.rs:55, DeserializeBadBool) on the archive of a version 2 cluster with moves, instead of naming the version.
5. After accept-rollback on an overloaded machine, the restorable point was 3.7 s behind with upload_interval=1s (once; uploads were 2 s apart). 26 repeats passed.
6. By reading: a learner of a move from 3 to 5 replicas waits while the other new node is down, so its node stays unready after a restart.

RUN WITHOUT A FIND (upgrade_load.py and rollback_load.py are beside this file)
- 6 complete runs that begin on 0.4.0, upgrade, go back and upgrade again under load and moves; 5 finalized, and one ended on 0.4.0 and restored with it.
  Each checked the history, backups and recoveries. A further run lost vats when it emptied 0.4.0 nodes by their /ready, which is that release's known bug.
- About 20 runs on the new release: zone loss, rollouts by /ready with empty disks and shard changes, old disks, add and drain, prune, wrong clocks,
  --before-deploy, and accept-rollback of the latest directories during moves.
- 35 random combinations of copies, empty and absent nodes; 25 interrupted acceptances (single-vat calls only); 9 sets of hot copies, which were all refused.
- 50 foundings with kills and pauses; 2,164 status commands beside empty nodes; 300 damaged objects; emptied sources of slow moves and drains.
- The checker reported missing calls when uploads had stopped, but no seeded bug tested it.

NOT REACHED: S3, power loss, network delay (the kernel has no netem), mounted and expired permits, data of 0.1.0 to 0.3.0, a direct observation of memberships.
```

## After the fixes to clients, watches, access and timers

```text
Binary 426c138f, compared with 0.4.0 and its npm package (47dcc6f5).

LEADS
1. Seen in 2 of 2 rolling upgrades: the Node.js client delivers an equal value again (C24) when a watch whose result has a reference changes between a leader of 0.4.0 and a new one. Probably because the digest now covers tokens. No control run.
2. While the TypeScript follower catches up on 60,000 idle vats, the turns of a busy vat arrive after 5 to 14 s (once).
3. With one of three nodes down, the HTTP follower gets turns after 1 to 2 s, also in 0.4.0.
4. By reading: send_response passes forwarded (detour) watch results before defer_watch_result, so they may escape the new bound.
5. By reading: a feed keeps its reserved result bytes during the whole repeated query (client/src/watch.rs), so slow queries lengthen the queue of slow_http_reader_delays_watches_of_others.

RUN WITHOUT A FIND
- open/clients/watch_load.py 70 --idle --shards: 22 faults, about 7,000 calls, no violation.
- HTTP watches on an isolated node: 60 watches, 4 timeouts, 5 kinds of cut. Each ended within 12 s or stayed current.
- Stalled messages and timers of idle vats: 6 runs with restarts, a shard count change, a lost node, moves, a deploy, and a backup with a restore. None was lost, repeated, misordered or early. 150,000 messages to one hub: as fast as in 0.4.0.
- One clock an hour ahead: 64 rounds of restarts and cuts on 3 and 5 nodes with 1 to 4 shards. No early timer.
- Rolling upgrade, downgrade of one node, key rotation and finalize, with watches and timers, through the new and the old npm package: 2 runs.
- Followers of 1,000 to 2,000 idle vats with a killed, paused or cut node: 6 runs, 150 of 150 turns each.
- A new key's token at a node that missed the rotation: 6 rounds, 580 commits, no 403.
- Debug logs, metrics and errors with tokens and arguments in 14 failing or slow calls, 600 contended ones and about 30 malformed requests: no secret.
- Index cursors (52 ranges, 676 foreign cursors), 10 accesses to indexMemberships, and jobs from a timer, a replaced root and a restored cluster: as documented.

- The scripts abandoned_invalid_tokens_leak_memory, forged_watches_delay_other_callers, requests_without_token_activate_idle_vats and client_stays_with_isolated_leader_of_moved_vat pass.

NOT RUN: Chromium, the Rust client as a library, browser calls through a repeating proxy, accept-rollback with many idle vats.
```

## After the fixes to streams and queries

```text
All on 17f042a8, compared with 0.4.0 where that is stated.

LEADS
1. version_load.py --seed 78 --seconds 80 --rate 120 --sync-delay-us 60000 --shards 1,2 --timers 0.3 --skew-s 0.2: 7 to 10 timers were over 5 s late (at most 8.5 s) in 2 of 2 runs.
   0.4.0 had 7 too (1 run). That load overloads the cluster. Not traced.
2. In one of those runs a watch showed no new result from 1.4 s to 61 s, of which the checker counts 9.2 s as free of faults. Not in the second run, or on 0.4.0. Not traced.
3. purchase_load.py --sync 150000 with the features timer and buyerTimer, under faults: about 1 commit a second, and 7 of 108 purchases had no answer in 45 s. Not run on 0.4.0.
   Without timers and with --sync 100000, both releases needed at most 9.2 s.
4. With 600 clients on two hot objects that postpone timers, the rate is 3 times that of 0.4.0, but some purchases still got only `overloaded` for the whole 16 s.
5. If the data directories that `restore` wrote are copied before their first start, `cluster open` fails with "the directory did not answer", which does not name the cause. 0.4.0 does the same.
6. One scan of a map beside 64 writers over two vats has a median of 242 ms, and 64 ms on 0.4.0. The writers lose 12%. The journal of 0dfee351 names that kind of cost.
7. One round of the mixed-release replay had 12 final `timeline_unavailable` in 1,469 requests. Its faults may have overlapped; not checked.
8. By reading: the sampled sync time decays only in ticks that have a sample (replication/src/degradation.rs, record_tick), so an idle cluster may keep long timeouts after one stall of most disks.

RUN WITHOUT A FIND
- replay_load.py: 41 rounds, 187,000 requests; 25 of them under kills, pauses, cuts or moves. 7 rounds mixed 0.4.0 and 17f042a8, 6 had syncs of 40 ms, and 16 had only counters, maps and lists.
- version_load.py: 3 runs, 46,000 operations, 119 faults. No violation other than leads 1 and 2.
- turn_order_load.py (new; queries, watches and aborted calls against each vat's turns): 27 rounds, 34,000 answers, 105 faults, with shards, clock skew, large writes and slow disks. None was wrong.
  It finds 104 wrong answers of 7,700 on 0.4.0.
- purchase_load.py: 26,000 calls on 9 nodes with losses of the mirror and the directory. open/leads/returned_mirror_releases_no_locks passes.
- job_deploy_load.py (new): 3 runs, 117 jobs across a rolling upgrade, beside deploys that exchange parameters or base classes, kills and pauses. Every visit and count was right.
- 10,000 random programs on copies of a map entry: no wrong result or crash. The differences from 0.4.0 are the documented ones.
- 8 ways to lose a majority by empty, old or stalled disks: `timeline_unavailable` within 1.6 s.
- Salvages: 2 runs of salvage_load.py (a third was refused as documented), two of the new scripts with 2 and 3 shards, and a salvage of nodes of 0.4.0. Restores with an empty or absent node, and with 2 shards.
- The loads use the partitions of open/harness.py. harness_cuts_links.py was not run again.

NOT RUN
- Nested migrations (d565db72) were only read. So were the reservations of tasks.
```

## The core, on 945662b2

```text
LEADS (all on 945662b2)
1. A deploy under 300 clients whose calls use the same 40 outdated objects cut the rate to 4 to 220 a second for 4 s; 0.4.0 had no dip (recovery_load.py --method wide --event upgrade --accounts 200 --clients 300, one run).
   Each caller starts its own upgrades, without permits. Bursts of up to 3,000 such requests did not show it (burst_load.py).
2. A hot object whose migrate has a long loop commits almost nothing for 12 s after the deploy, and for 6 s on 0.4.0 (recovery_load.py --method plain --event upgrade --work 30000000, one run). By reading, every caller first runs it in memory.
3. By reading: the upgrades of one call run concurrently, and a failure stays cached, so a migrate that depends on an earlier one's effect can abort the call although it would now succeed.
4. By reading: an idle vat with stalled work has its timers in the queue of retries, behind all other stalled vats (replication/src/replica/idle_index.rs, get_schedule).
5. By reading: paused_leader_commits_earlier_code may need only the pause, if the elections of many vats take over 2 s.
6. With 32,000 timers that need a lost vat, 20,052 had run 70 s after its return, and the resident size reached 298 MiB with a budget of 256 (stalled_scale_load.py timer 32000, on 2 cores).
7. Not run: relays, power loss, the native clients, G13, G20, a restart after returned_vat_stops_cluster_with_stalled_handlers, and a deploy whose search meets a message that stays stalled in an idle vat.

RUN WITHOUT A FIND
- lifecycle_load.py (new): messages, timers, cancellations, dead letters, transfers, audits, code versions and migrations that call other vats. 8 runs, 85,000 requests, about 330 faults and operations on 3 to 7 nodes:
  kills, pauses, cuts, empty disks, moves, node add and drain, shard counts, idle vats, deploys. `--corrupt 1` is rejected, and that was its run's only problem.
- zone_move_load.py (new): 3 runs, 26,000 answers, 2,500 finished moves between 3 and 5 replicas, 50 failures of a domain or node. Every vat kept committing, and nothing was lost or stale.
- The earlier replay_load.py: 11 rounds, 50,697 requests, 41 faults.
- stalled_idle_load.py (new): stalled messages and dead letters of idle vats through a deploy, a restore, restarts with other shards, empty disks and drains. All arrived once and in order.
- lost_vat_upgrade_load.py (new): 288 requests on outdated objects beside a lost vat. All were right except those of unused_upgrade_needs_lost_vat.
- The loads use the partitions of open/harness.py. harness_cuts_links.py was not run again; the cut decides paused_leader_commits_earlier_code against its control, and deploys named isolated nodes.
```

## Clients, on 945662b2

```text
Binary 945662b2, compared with 0.4.0 and its npm package (47dcc6f5).

LEADS
1. Seen with 0.4.0 too: when the client's link to a leader is cut, the Node.js client's requests in flight wait 4.4 s for the disconnect, although a detour opens sooner (delivery.ts, #sendOrSearch).
2. Seen: a finished import of 0.4.0 whose rows have tokens, empty rows or unnamed columns is refused as having "other rows" when the new command repeats it. The advice to pass a new --id would import all rows again. The changelog names only unfinished imports.
3. By reading: since half_close(true), a request whose client has gone runs until timeout_ms or wait_ms with its body's permit. Abandoned long polls with large cursors can fill the body budget.
4. By reading: browser calls now need TransformStream and response.body (transport.ts, #fetchAnswer). On a host with only a plain fetch, a committed call would time out.
5. By reading: a browser client with one URL (a load balancer) now waits its whole timeout on an isolated node, by the cause of lost_vat_blocks_browser_calls_of_others.
6. By reading: a follower with `timelines` keeps all listed vats active, without pages. The TypeScript follower clones its whole cursor for every 64 vats (16,000 vats: 15 s).
7. Seen once: with one of three nodes paused and 15,000 idle vats, the HTTP follower catches up at about 170 turns a second.
8. http-api.md, Limits, still gives 400 for a body that takes over 60 s. It is 504.
9. Measured: with 532,000 vats a cursor has 21.6 MB, so /v1/record would answer 413 from about 620,000 vats (not reached). Both searches for the end succeeded there, in 238 s.

RUN WITHOUT A FIND
- open/clients/watch_load.py with results of up to 900 KB, nodes of 384 MiB, changing shard counts, a proxy that repeats, cuts, stalls and replaces responses, and alternating polls and streams: 5 runs, 3 of them with a mix of 0.4.0 and new nodes; about 125 faults and 27,000 commits.
- import_load.py: 119 imports, each killed and run concurrently, under 25 faults, deploys and rotations. Each row once.
- Imports and repeats after 26, 52 and 80 hours (libfaketime), and after replaceRef. 14 CSV and JSON Lines shapes.
- record_load.py: 2 runs, 46 restarts, shard count changes and drains with idle vats; 108 searches; both followers got each of 3,360 calls once.
- The end of the record on 20,000 vats under calls, vat creation and restarts: 4 ends, none early or late. Cursors after accept-rollback with idle vats: 12 of 12 correct.
- 1,500 random values: /v1/watch equals /v1/query byte for byte, also above 256 KiB (500).
- A gateway with 3 shards that missed a key rotation: 12 rounds, 40,000 requests, no 403.
- Idle vats through 11 kinds of fault in 5 kinds of request: as in 0.4.0. 300 watches of 6 MB on a detour: 127 MiB at most.
- A third-party iframe with third-party cookies blocked gets its watches.

NOT RUN: HTTPS, the Rust client as a library, the console, watches across a restore.
```

## The operator's tools, on 945662b2

```text
Binary: 945662b2. Paths are under crates/.

LEADS, worst first
1. second_rollback_hides_partial_transfers also showed on 6 nodes, with 1 and 4 shards, when `timeline move` had put one vat on the three omitted nodes (2 of 2).
   By reading, the reinstated vats can also have data of a deploy that the rollback has abandoned.
2. If all clocks are behind for some seconds just after TIME, `--until TIME` has later calls (backup/src/archive/recovery.rs, `header.time <= time`). Seen once; see the note of until_omits_calls_after_clock_was_ahead.
3. backup/src/salvage.rs (`searched_since`): if the last turn of every salvaged vat has a future time, the search begins too late. By reading.
4. A list response of S3 that breaks off is not repeated, so a restore fails at once (2 of 2). docs/backup.md says that a failing request is repeated for 40 s.
5. After a minute of S3 faults and restarts, the restorable point was still 11 to 15 s old 6 s after S3 had recovered. Once, on saturated cores; 13 other recoveries took at most 2.2 s or had ended by then.
6. The files of this release's `cluster init` found no cluster on nodes of 0.4.0, which report lost data directories, because the permit has a second line (2 of 2).
7. backup/src/archive/recovery.rs (`find_cluster_archive`): an archive.location that itself ends in the cluster's id is looked up one level too high. By reading.

RUN WITHOUT A FIND (no seeded bug has shown that my checkers can fail, except the one for rollbacks, which found the bugs above)
- Clusters that mix 0.4.0 and this release, with a random release at each restart: marketplace_load (2, with the bundle of either release), purchase_load, version_load and watch_load.
  version_load and applications/upgrade_load with `upgrade finalize` attempted during their faults.
- 4 runs of rolling_upgrade_load.py with empty disks, shard changes, added nodes and accept-rollback between upgrade and downgrade, and prunes that deleted 1,024 objects. In one, my drain of a third node was rightly refused.
- 189 rollout steps by /ready on 3 to 5 nodes (empty, copied, old and dead nodes, shard changes, slow snapshots, moves), in which the next node stayed down until every probed vat had committed.
- 7 chains of 5 recoveries, each from the previous recovered cluster, beginning on each earlier release. 14 salvages during moves. 3 runs of dead letters in idle vats through those operations.
- 68 random rollbacks under transfers on 3 to 6 nodes; only close snapshots with shards hid a partial transaction. 6 rollbacks with reused deploy numbers kept no abandoned code.
- 10 unchanged deploys over 0.4.0 with the newly guarded types; 8 combinations of expired permits; 16 forms of --until; MinIO behind a proxy that loses, delays and cuts responses.

NOT REACHED: power loss, a hanging archive directory, the chart on Kubernetes (only read), J1, J9, J21, J22, and more than 100 vats.
```

## After the fixes to deploy checks, indexes, jobs and tasks

```text
On d597bacb (the first runs on 49816f49), compared with 0.4.0 where that is stated.

SEEN, WITHOUT A SCRIPT
1. If one task misses the dry run of a changed `Input` (shown with --check-limit 0), its queue refuses enqueueTask and claimTasks. The error says "convert every entry in `migrate`",
   which a queue cannot. A hotfix to the union of both types repairs it, so a fix of hotfix_changes_task_input_unchecked must keep that.
2. After `Input` loses a property, enqueueTask aborts for an object that still has it, although TypeScript allows it. That agrees with the docs.
3. Adding an optional field now needs every vat: with an unavailable one it is refused after 30 s. 0.4.0 takes 1 s. --check-limit 0 passes, and starts a backfill. That belongs in the changelog.
4. By the code: an application of 0.4.0 that indexes an accessor deploys, and then each first joinIndex aborts. That belongs in the changelog too.
5. `Object.assign(this, { x: undefined })` hides a method `x` of a later deploy: `this.x()` is "not a function", while a client's call of `x` works. 0.4.0 calls the method.
6. `{ k } | { k; note: number }` as a widening of `{ k }` is accepted over a stored undeclared `note: "x"`, as in 0.4.0.
7. `vatline test`: a Uint8Array argument is 4 to 14 times slower (8 MiB: 4 s), and a string 4 to 8 times. The result of `"abc".match(/b/)` is now refused as an argument.
8. If the vat of `replyTo` is unavailable until the task finishes, its `unknown` outcome never arrives. 0.4.0 delivers both. The docs say "at most once".

RAN WITHOUT A FIND
- About 110 sequences of deploys, each on 0.4.0, on the newest build and across the upgrade: template and mapped types, unions, counters, added methods and accessors,
  removed fields that return as methods, forms of `migrate`, a map of 300,000 entries. Three sequences each over 0.2.0 and 0.3.0.
- Jobs: 8 jobs over 300 vats with 16 kills and pauses (each object was visited once per job); 200 vats with 37 unavailable, with a cancellation; 600 vats with max_active_replica_count=80
  (not verified that they were idle); arguments of up to 3 MB in `vatline test`.
- Two rolling upgrades from 0.4.0 with a deploy, a job, tasks and an index after each node.
- Indexes: 5,000 updates in one transaction, concurrent joins, updates that the index starts, throughput (equal to 0.4.0 within the noise).
- Tasks: 20,000 in one transaction; 3,000 timeouts for unavailable vats; cancellation in the handler of `unknown`.
- `vatline dev` with 7 saves and three --accept-change; 37 tests of `vatline test`; the examples of 0.4.0.

NOT REACHED
- Slow links: this kernel has no netem. Objects of 0.1.0: the harness of open/ writes memory_limit_bytes, which that release refuses.
- Jobs in the status `failed`, `deploy --convert`, the compaction of earlier signatures, and closed pipes (only read).
```

## After the fixes to diverged replicas, rotations and recoveries

```text
Binaries: d597bacb, bdcf7dd7, f156bb43 and 0e6ff367. Paths are under crates/. The machine's load average was about 75, so times are rough.

LEADS, worst first
1. accept-rollback of the latest directories is much slower than in 0.4.0, and the cluster is unavailable for part of it. 4,000 idle vats: 0.9 s on 0.4.0, 17 s on 945662b2 or after SIGTERM,
   and 25 to 29 s with the new search; 15,000 vats: 55 s and 115 s. With --without and 60 vats: 1.8 s and 10.8 s. --accept-partial does not skip the search,
   and by reading its 300 s (backup/src/salvage.rs) end somewhere above 70,000 vats, after which the command refuses.
2. docs/backup.md says that the restorable point continues if the uploads of a minority fail. With 2 of 5 nodes it stops (2 of 2), because they are a majority of some timelines.
   Both nodes are degraded and lose their leaderships anyway. The same holds for one stalled node and one dead node of three.
3. accept-rollback refused copies from one stop of 5 nodes with shards, moves and messages, because one transaction "may be partial" (once, 3 attempts; no call was running; the signal was not recorded).
   18 simpler trials passed.
4. Beside a diverged replica, a restarted healthy node logs the same conflict about six times for each timeline at level ERROR. After `node add`, 316 moves waited until the drain of the diverged node.
5. While nodes of 0.4.0 remain, the new `rotate token` ends before a call with the old token commits (once). docs/rotation.md has no exception for that.
6. After a rollback that undoes a drain, every `rotate` fails with "cluster.json lacks node=3". 0.4.0 does the same.
7. By reading, a refutation that is still pending at a downgrade (replication/src/replicator/disk_state/shard_checks.rs) makes a repaired disk stale at the next upgrade.
8. `status` named 194 diverged replicas 3 s after `upgrade finalize`, and 296 after a restart of all nodes with an archive (once; 3 further runs had constant counts). No call was lost.
   In one other run a timeline had no leader at that moment, although only node 4 was diverged.
9. `node drain` of a healthy node beside a diverged one did not end in 20 s (once), and `node drain` of the diverged node was then refused until a further node is added.

RUN WITHOUT A FIND (no seeded bug has tested my checkers; rolling_upgrade_load.py found the idle spare)
- upgrade_load without idle vats: 0.4.0, upgrade, downgrade, upgrade and finalize with shards, old disks and prune; 2 runs with 70 recoveries to random times under moves, kills and one wrong clock.
  A fourth run passed its faults, and ended at an error of the load itself.
- 2 runs of storage_load and 2 of rollback_load with 1 to 4 shards. No healthy replica was flagged as diverged in any run.
- 18 restarts with other shard counts beside a dead or isolated peer, as fast as on 0.4.0.
- About 100 rotations of tokens and keys under load, with pauses, kills and emptied nodes: no valid call failed, and no old token committed late.
- 588 pairs of a backup and a key across random rotations: no key from the backup's time or later was refused.
- 5 rollbacks across rotations; stalled uploads of one node with 1 to 4 shards, idle vats, moves and restarts; drains that were interrupted on 0.4.0, repeated, or of joining and dead nodes.
- Beside diverged replicas: backups, salvages (also with a healthy node down), restarts, a recovery (by 945662b2), and `node add` with `node drain`.

NOT REACHED: S3, power loss, hanging uploads, data of 0.1.0 to 0.3.0, damaged archives, watches and workers during rotations.
```

## After the fixes to races, leases, clocks and browsers

```text
Builds f156bb43, 0e6ff367 and acd84388, each beside release 0.4.0.

LEADS
- Further forms of summary_of_concurrent_jobs_aborts: one async function that awaits a shared Promise.all of the jobs (two such functions commit),
  and a report that takes a "before" reading as a promise. A split job of three async calls whose last step is reordered also aborts now.
- A producer and a consumer on a Counter with min 0 and max 2 commit on 0.4.0 and abort now. That is documented, and may belong in the changelog's breaking changes.
- With syncs of 400 ms and idle vats, skip_to_end takes 10 to 12 s each time while a follower polls (0.4.0: 3 to 4 s after the first, since the
  follower kept the vats active). Once it failed with "cannot count the turns of node=2: no answer within timeout=1s", on loaded cores. Not repeated.
- With such disks, a follower gets 503 while a call activates an idle vat. 0.4.0 does too, but 9ce49d0b lets more vats be idle.
- With one of 3 nodes down, skip_to_end with a cursor returned 200 about 10 s after one without a cursor returned 503. Seen once, not traced.
- Two browser clients without a slot, with 8,000 watches each, left 255,000 held requests on the leader, and the node grew to 410 MB. No probe was refused.
- With a node down, deploy takes 23 s at heartbeat_interval 5 s and 40 s at 10 s (0.4.0: 5 s), close to its limit of 45 s. A paused node was not tried at 10 s.
- Not run: a leader of 0.4.0 with new followers during a deploy (it has no lease, and they now wait only 2 s);
  links with long round trips (netem is not available); slewed clocks.

WITHOUT A FIND
- About 130 concurrent programs on both builds (p-map, p-limit, async-mutex, counters, prototypes, tryCall; up to 200,000 jobs and 2 million additions): no new limit_exceeded, none twice as slow.
- Deploys under calls: 9 phases (pause, kill, slow disk, restart, cut) in 2 configurations (shards with idle vats; heartbeats of 2 s): no earlier code, no failed call.
- A paused or cut leader with followers without a quorum: 15 deploys (shards, restarts, heartbeats of 50 ms and 1 s), no earlier code.
- First calls of 60 new and 10 moved vats on 14 nodes with 2 shards: as fast as 0.4.0.
- Timers with a node down: 27 steps of clock changes and restarts, all on time.
- The record's clock: 42,000 sequential calls beside creations, moves, kills, shutdowns and activations, no reversal.
- HTTP and TypeScript followers on 500 idle vats with shards, a dead node and a paused node: all 240 turns each, no error.
- HTTP watches under 6 partitions and pauses; watch_load.py for 35 s with --idle --shards: no violation.
- Searches of 500 idle vats with a dead or a paused node: found the call, with a warning, in 5 to 10 s like 0.4.0.
```

## The core, on 6d5aa8e8

```text
On 6d5aa8e8, compared with 0.4.0 where stated. Paths are under crates/. The machine's load average was 35 to 106, and clusters had 2 to 4 cores, so rates are rough.

LEADS, worst first
1. Once, my load of stalled messages counted 7 more additions than my model (808 messages). That model omitted timers that relay a failing message, of which about 2 were expected.
   With exact accounting by tag, 3 further runs (2,167 messages) had no difference. Probably the model, but that run could not be checked again.
2. By reading: a transaction keeps its commit bytes in Phase::Upgrading (transaction/src/executor/waiting.rs:34 clears them only for Sleeping). If its next execution needs a large upgrade that
   does not fit beside them, that upgrade waits for its own requester. A handler has no deadline, so that would not end.
3. `dead-letters list` fails with "no leader of timeline N answered" just after a deploy over 2,000 or 5,000 idle vats with syncs of 300 ms (2 of 2). Possibly the cause of client_reports_outage_during_slow_election.
   Those deploys succeeded in 27 to 88 s. Not run on 0.4.0.
4. A burst of 3,000 calls with upgrades, syncs of 200 ms and saturated cores gave 11 timeline_unavailable with no fault (once).
5. A hot queue (set, scan of the head, delete) or a hot object that creates and destroys its successor has a p99 of 3 to 5 s with syncs of 40 ms and 60 callers, and a third of the rate of an increment. 0.4.0 is the same.
6. Queries of a hot object take about 45% longer than in 0.4.0 with syncs of 40 ms (one run), probably since they wait for the log of a streamed change (transaction/src/leader/history/mod.rs).
7. By reading: all stalled channels of a node share one retry schedule (transaction/src/admission/channel_memory.rs), so 15,000 that wait for one lost vat delay an unrelated, briefly stalled one by 60 s.
8. By reading: each round of access upgrades stores the outcome of a new session in the requester's vat, for good.
9. vatline_transactions_messages_delivered_total missed 1 or 2 of 2,000 to 3,000 handlers under load, also on 0.4.0. In the one run whose objects I read, all had run.

RUN WITHOUT A FIND (harness_cuts_links.py passed, so the cuts take effect)
- replay_load.py: 10 rounds, 12,900 requests, 73 faults and deploys, 5 nodes, 1 to 3 shards, idle vats.
- version_load.py: 3 runs, 40,600 requests, 189 faults, 6 nodes in 3 domains, shards, syncs of 5 to 45 ms, repairs after 2 s. Two runs with clock skew had no safety violation,
  and failed only its checks of recovery and watch lag on saturated cores; 0.4.0 failed the check of recovery too.
- message_load.py with idle vats: 1 run, 17 faults. stream_load.py did not run: I passed a fault name that it lacks.
- Messages and timers of 400 idle senders whose handlers need a lost vat, through restarts of all nodes, shard changes, moves, repairs and a migration: 5 runs, 3,766 messages, each once and in order (see lead 1).
- 14 ways to lose or disturb a majority (stalled disks, rings, one-way cuts, empty disks), and the first 9 with idle vats: refusals within 2.2 s, or the timeout of a proposed call; healthy cells free within 0.8 s.
- Creations, hot calls, messages and timers beside 9 faults of one node in 3 configurations: no failure, and no delay over 1.7 s.
- 17 contended workloads and long scans on both releases, with syncs of 0 to 40 ms: no other regression. A call of 12 MB beside a lost participant or root frees healthy cells within 3 s.

NOT REACHED: power loss, relays, slow links, the native clients as libraries, more than 5,000 vats, node add and drain, clock steps. No seeded bug has tested my own checkers.
```

## The operator's tools, on 6d5aa8e8

```text
Binary 6d5aa8e8. Paths are under crates/. The machine's load average was 50 to 90.

LEADS, worst first
1. The unsynced files of power_loss_after_accepted_copies_loses_commits also concern the installation of `restore --hosts-file` by scp, and the files that `node add` has the operator copy. By reading.
2. The preview of `accept-rollback` classifies transactions after `decide_salvaged_attempts`, whose rewritten acceptor rows a rollback never gets (backup/src/salvage.rs). A commit that only one prepared participant has accepted could be partial and unlisted. 29 rollbacks under load showed none.
3. A failed sync of a record segment is buffered, unlike the log. A restart could take the cached block for intact, and a later reboot would leave a gap (record/src/store/writer.rs). 5 such errors with small blocks showed none.
4. The first object of a series can have an older header than its predecessor (see until_reports_clock_step_after_restart). About 150 recoveries around such restarts had the right state.
5. The row of known-issues.md on replicas that 0.4.0 has left diverged: 2 runs with failovers before `upgrade finalize` lost no call. I did not check that they had diverged.
6. With one of three nodes down, `status` lists a few new spare vats as unavailable just after a shard count change. It ended within 4 s.

RUN WITHOUT A FIND (no seeded bug has tested my checkers)
- Power loss, as a shutdown of ext4 on loop devices without a flush: about 17 runs of an extended rolling_upgrade_load on 1 to 6 nodes, with losses during starts, shard changes, node add, drain, rotations, finalize and accept-rollback,
  with the witness on the same and on another volume, and beside full disks, damaged files, frozen volumes and wrong clocks. ext4's journal hides a missing sync of a directory.
- Four of those runs went from 0.4.0 to this release, through rollbacks, back to 0.4.0, up again, and were finalized.
- The archive's volume full, frozen and without power; its location changed, removed and replaced; prunes before and after accept-rollback.
- A backup and a restore followed at once by a power loss. About 60 transient write errors, each with a restart and a reboot. The record after 56 power losses.
- Upgrades from 0.1.0, 0.2.0 and 0.3.0: upgrade_load.py, and 14 power losses during the first starts on 1 and 3 nodes, then 0.4.0, this release and finalize.
- Tasks, jobs, an index, timers and deploys through 5 rolling changes of release (4 runs). 12,000 vats with 600 timers through upgrade, downgrade, upgrade, finalize and a recovery.
- 29 rollbacks of half of the nodes under three-vat and hot transactions: every partial one was listed, and later messages arrived once. 15 further shapes (idle, new and moved vats, timers).
- 60 rollout steps by /ready with one damaged shard, empty or copied disks and shard changes. 33 rollouts beside dead, joining and draining nodes.
- `finalize` beside two dead nodes, which returned on 0.4.0, served their vat, and kept its commit after their upgrade (once).
- --before-deploy with migrations and a wrong clock on the directory's leader (12 recoveries). 65 commands on local clusters, equal to 0.4.0.

NOT REACHED: S3, XFS, the rows of known-issues.md on secrets, permits, revocations after a rollback and the record's `clock`, and J1, J9, J21 and J22.
```

## Applications and clients, on 6d5aa8e8

```text
LEADS, WORST FIRST (none has a script)
1. A result of the wrong type ends a task that 0.4.0 stored with a dead letter of forwardOutcome; a new task runs again instead (seen).
2. A pending timer or job whose argument has an undeclared property passes a deploy that declares that name as optional with another type,
   and one that changes a template literal type (seen, 0.4.0 too). Fields and task inputs have a check for the first.
3. The record names the requester as `object` of an upgrade that an access caused. The root's history lists "migrate" for other objects'
   upgrades, some without changes (seen; 0.4.0 names the requester too).
4. Removed names are tracked as FIELD.NAME at any depth: removing u.address.city refuses a later u.employer.city as "Root.u.city" (seen).
5. Adding or removing braces, or renaming the parameter, in a finished step of migrate is refused as a new statement (seen with both edits together).
6. Enqueuing got more expensive: 28,000 tasks with replyTo in one call committed on 0.4.0, and exceeded the CPU limit (once, on busy cores).
7. A task whose input is new Array(3000000) was not finished by a browser worker within 6 s; the Node.js worker finished it.
8. Six concurrent calls over 4,000 outdated objects whose migrate writes one shared field took 8 to 10 s; 0.4.0 took 3 to 6 s (one run).

RAN WITHOUT A FIND
- A load with Node.js and browser clients, workers, watches, a follower of the record, jobs, two indexes, ordered messages and a migration
  every few seconds, under kills, pauses, partitions and moves: 17 runs of 25 to 170 s on 3 to 6 nodes, with shards, hot accounts, a low
  limit of active replicas, lost majorities, the client library of 0.4.0, rolling upgrades, and deploys with mixed releases.
  Runs that began on 0.4.0 showed that release's own bug (`unknown` after a cancellation); the check allowed or ignored it there.
- Six Chromium tabs with watches, calls and workers under faults and deploys (2 runs). About 35 console pages, with mixed releases and a dead node.
- The unchanged deploy, a new field and a hotfix after an upgrade from 0.4.0, for about 90 forms of fields, queues and indexes.
- A lease that ends while its queue cannot be upgraded: the task finished after the revert, without a dead letter.
- Backups and upgrades in the middle of a job over 50 vats and of a backfill. Dead letters of jobs across the upgrade.
- 19 migrations by 9 kinds of access; timers that migrate cancels; jobs, tasks, timers and objects that appear during a dry run.
- 750 values through both TypeScript clients and `vatline test`; imports and `job run --id` across the upgrade; `vatline dev` on data of 0.4.0;
  `vatline test` with crashes and deploys on 12 seeds; about 65 concurrent programs against 0.4.0.

NOT REACHED
The Rust client as a library (only through the commands and HTTP), slow links and slow readers, proxies, the console's retry and discard,
rotation with workers, salvage and --convert, data of 0.1.0 and 0.2.0, tens of thousands of idle vats.
```

## After the fixes to defaults, relayed checks and entry copies

```text
LEADS, WORST FIRST (no script)
- sellIf(new Promise((resolve, reject) => mutex.runExclusive(check).then((isOk) => resolve(isOk), reject))) with async-mutex oversells on all three builds.
- A single job without any concurrency aborts as a race, also in 0.4.0: limit(check).then((isOk) => isOk && sell()), likewise with async-mutex and p-memoize. The journal names only the form with pMap.
- A query of an object whose migrate exceeds the CPU limit takes 8.9 s instead of 3.7 s. Three concurrent ones time out instead of getting limit_exceeded.
- A query of the undocumented Index.getDeclaration worked in 0.4.0 without lists. The refusal does not mention its withdrawal, and the error says to list it in the built-in class Index.
- The recommended `static queries = [];` has the type never[], so tsc refuses a list in any subclass of that class (TS2417).
- docs/operations.md:62 says to keep cluster.key "beside the backups"; docs/backup.md now says "apart from the backups".
- `restore --cluster-key BACKUP/cluster.key`, as existing scripts have it, fails with only "No such file or directory" for a new backup.
- After 32 s of calls through ten node kills and a clean client.close(), 256 and 670 rows remained for 7 objects. That was across a rolling upgrade. Without one, 97 to 111 remained, and 51 to 71 on 6d5aa8e8. The cause is not traced.
- Two `static publicMethods` fields in one class are merged, although JavaScript uses the last one.
- README.md:69 and :109 and docs/known-issues.md still list the fixed bugs of queries and of compiled packages.

RAN WITHOUT A FIND
- 19 class hierarchies with publicMethods in a package; a pending timer to a method that the list makes private (refused).
- Upgrades from 0.1.0 to 0.4.0 without lists: refusal, lists, hotfix; first and second deploy on a mixed cluster; vatline dev on data of 0.4.0; vatline init, its test and tsc; the four examples' tests.
- Backups: default, salvage, both orders of the key options; no key or root token in the files.
- Calls without a result from the TypeScript client through a rolling upgrade with kills, downgrades and finalize (2 runs, 27,000 calls); calls of the command line; repeats and outcomes after an acknowledgement.
- Queries and a watch of objects whose migrate throws until a gate opens, with kills and pauses (3 runs, 67,000 queries): no wrong or stale answer, one upgrade each. A hotfix updates the watch.
- 2,100 generated forms of a check and a sale, compared with 6d5aa8e8: no lost detection other than the reported one.
- 11 forms with up to 20,000 jobs: no slowdown and no new limit.

NOT REACHED
- Power loss after a copy (loop devices), S3, archive directories with several users, the Rust and browser clients directly, p-queue, many interleaving inner migrations.
```

## After the fixes to rollbacks, tasks and derived types

```text
LEADS, worst first
1. closing.rs: a node keeps the pending id of an interrupted accept-rollback. If the directory never executes that id, the node should
   close the cluster again when it returns after `cluster open`. Two attempts (stop, pause) did not show it, probably because the other
   nodes' running calls still executed the first id. It would need a first request that reached only the absent node.
2. Regressions of the step check, each seen once; 6d5aa8e8 accepts them, and the named --accept-change works:
   - Correct upgrades refused as "condition is false" (documented): wrapping an unconditional finished step in `if (fromVersion < 2)`;
     removing the `break` of a finished case to fall through; replacing an early return by an `if`.
   - A kept `console.log("m")` in migrate is refused as a repeated step (documented).
   - `migrate(v) { ... this.a.map(v => fmt(v)) }`: BodyScanner ignores shadowing, so an edit of `if (x < 10)` in fmt counts as a step.
3. A field initializer `library(getRef(this))` changes its hash with an edit of the class's methods (same cause as unrelated_method_edit_...).
4. One `create(TaskQueue<A>)` changes to B while the deploy adds a second `create(TaskQueue<A>)`: accepted without --accept-change,
   contrary to docs/tasks.md. `instantiations` is empty for one call. Close to a known issue. Seen once.
5. accept-rollback asks for --accept-abandoned-deploy for a deploy of the surviving history if the directory itself waits for the
   rollback (it says "may have"). Seen once.
6. `readonly l = 5; c = new Counter(0, { max: this.l })`: an edit of 5 deploys without a version. Possibly intended.
7. By reading: `vatline dev` on a directory of 0.4.0 keeps the classes of 0.4.0 until someone finalizes it.

NO FIND
- 0.4.0 -> deploy at version 1 -> finalize -> ordinary deploy, hotfix or revert, with running jobs and leased tasks; mixed nodes;
  downgrade with indexes and two queues; deploys right after a node lost its disk.
- About 80 pairs of sources: derived types, Counter bounds, queue inputs, steps, unchanged sources over 0.4.0.
- Closing: revoked calls, queries and watches in flight during accept-rollback; kill of all nodes after the acceptance; downgrade while
  closed; backup and restore afterwards. An abandoned deploy is remembered through restarts and a copy.
- Elections with a later member: old copy, drained voter, one-way cuts, idle vats.
- stream_load.py on 5 nodes, without and with faults: 43,834 calls, no violation. Without faults one call took 15.7 s on a busy
  machine; not compared with 6d5aa8e8.

NOT REACHED
Undone drains; the search for partial transactions beyond one existing script; elections between two histories of 0.4.0; several shards;
a task enqueued during a dry run; throughput of the retry streams.
```

## The core, on 8a25e218

```text
Build 8a25e218, 4 cores of a shared machine.

WIDE PAYMENTS ON REAL PROCESSES: the promise held, and this build is clearly better than 0.4.0.
The burst lasts 3 s. The busiest sequencer is killed 1 s into it and restarts 3 s later. Callers repeat for 10 s.

`vatline bench contention --shape wide-payments --set burst_rate=.. --set retry_seconds=10` (wide_payments_bench.py); no violation in any run.
"Refusals end" is the last half-second sample with an `overloaded`, in seconds after the burst's end.
  nodes rates     seed  build  capacity/s  commits/s in burst  refusals end  report's recovery_seconds
  5     200/1500  9101  new    1275         476                1.7           1.8
  5     200/1500  9102  new     676         538                1.2           not within the 5 s (commits were back at the base rate after 3 s)
  5     200/1500  9103  new    1103        1270                0.1           1.4
  5     200/1500  9104  new    1243         996                0.6           0.5
  5     200/1500  9102  0.4.0  1083        1366                0.6           0.4 (no dip: the kill probably missed the sequencer)
  5     200/1500  9103  0.4.0  1086         672                2.7           2.7
  5     200/1500  9104  0.4.0  1016         715                1.6           2.0
  24    100/700   9107  new     455         531                0.2           not within the 5 s (target: 1.5 times a p99 of 19 ms)
  24    100/700   9107  0.4.0   366         162                5.4           not within the 5 s
So the report's own target (p99 back in 2 s) was missed in 2 of 5 runs of this build.
The report does not count payments that never commit, so I also ran the load of the simulator's wide_payments.rs (wide_payments_load.py). The burst ends at 4 s.
  nodes rates    seed  build  payments  never committed  last second with a refusal  last send that took over 1 s  max latency
  5     150/900  9105  new    4650      0                4                            3.7                           3.1
  5     150/900  9106  new    4650      0                4                            3.7                           3.1
  5     150/900  9105  0.4.0  4650      0                9                            8.4                           9.5
  5     150/900  9106  0.4.0  4650      0                5                            4.4                           4.3
  24    60/400   9108  new    1980      0                5                            4.9                           4.0
  24    60/400   9108  0.4.0  1980      0                11                           10.8                          10.8
All balances were exact. The 24 nodes shared 4 cores.

RAN WITHOUT A FIND
- harness_cuts_links.py: the cuts work.
- upgrade_stream_load.py (own checker; it rejected a history with one sale removed): hot events whose seats, events, buyers and ledgers migrate in 12 ways,
  with kills, pauses, cuts, moves, slow disks, shard changes and idle vats. 5 runs with faults: 27 deploys, 98 faults, 26,000 requests, no wrong answer, repeated migration or crash.
  A sixth had 188 problems; those shown were timeline_unavailable in a run with kills of all nodes, which the checker did not yet allow. Its seed passed afterwards.
- history_load.py: 2 runs, 20,000 operations, 53 faults. message_load.py: 11,780 messages, 20 faults. stream_load.py: 42,000 calls, 20 faults and deploys.
  replay_load.py: 12 rounds, 61,000 operations; its only problems are query_across_deploys_reports_forgotten_generation.
- c2753b18: 8 kinds of lost majority (hung disks, kills and pauses in a slow election, an empty disk) give timeline_unavailable within 3.2 s to the CLI and HTTP,
  except calls that may have been proposed. With syncs of 250 and 500 ms and 6 single faults, none of 2,463 requests got a false timeline_unavailable.
- 9beef6f5: up to 8 restarts with a full spool at 256 MiB kept the log at 84 MiB and the peak at 225 MiB. Both documented remedies work, and all counts were exact.
- Backups, drains, searches of the record, and deploys that drop a class or a method end while 20 to 50 vats a second are created.

LEADS
- A call that confirms a failure on a snapshot may get the false method_not_allowed as a stored outcome. A deploy that drops a class may cause the same error. Not tried.
- Deploying a new field of the buyers halves a hot object's rate while each call meets an outdated buyer (3,662 to 1,684 a second; 1 run).
- With syncs of 250 ms, 11 of 21 calls that create 10 vats each timed out after 20 s, and the cluster then had 526 timelines for about 160 used ones.
- With a full spool, 4 to 11 of 12 queries get `overloaded`, although the journal says that they run on the reserve.
- A batch of a sequencer's upgrades above MAX_PEER_FRAME_BYTES (256 MiB) would be dropped by the transport. 900 upgrades of 200 KB caused elections, but committed.
- `vatline record OBJECT` takes 8 to 11 s to report a lost majority, and had not answered after 13 s with hung disks on 2 of 5 nodes and a third killed.
- reproductions/idle_load.py cannot check its restores: it passes the cluster.key of a cluster that it has removed. Its live checks passed.

NOT REACHED: clock skew, old and damaged disks, node add, rolling upgrades, hotfixes and reverts under hot load, the TypeScript client.
```

## Clients and applications, on 8a25e218

```text
On 8a25e218, compared with 0.4.0. The client library was always that of 8a25e218.

LEADS (seen once each unless stated)
1. Not in the changelog: enqueueTask now aborts if replyTo lacks the reply method. 0.4.0 committed the task. tasks.md has the rule.
2. Not in the changelog: a value nested 100 deep no longer passes in a call with a second object argument ("share the limits" may cover it).
3. `const old = map.get(k); map.set(k, x); (await old).n++` commits without the abort for a lost change, also with scan. 0.4.0 aborts. pinned_reads.rs does not track that copy.
4. A job that leaves a map read unawaited across its own write can commit another serial order than on 0.4.0, or abort where 0.4.0 committed (about 0.4% and 0.6% of random programs).
   None did if each read is awaited at once. The changelog has only "An earlier set could overwrite a later one".
5. `note(sell(n))` aborts if a refusal and a sale both push to one log, unlike in 0.4.0. It is close to the known fallback issue.
6. Deploys that both releases accept although a type changes: the key of Record<`x_${string}`, V> or of an index signature; Record<string, number> to { price?: number };
   the type argument of a generic class that is inferred (create(Box, [1])) or passed through a generic function; the bounds of a Counter that a method creates, or that the constructor assigns with Object.assign.
7. Moving `this.c = new Counter(0, { max })` from the constructor into a method needs --accept-change, unlike in 0.4.0. So does a new method of a class that a mapped type such as Data<Class> filters out.
8. From a round trip of 1 s on, followRecord and findRecordEnd of Node.js never succeed (see the note of distant_client_reports_outage_of_healthy_cluster).
9. By reading: a proxy that refuses the body of /v1/watches with its own 413 (nginx: 1 MB) is taken for an outage, and stops the established watches until the new ones time out.
10. By reading: any call whose result takes longer than its timeout on the link is in the situation of worker_on_slow_link_never_runs_a_task, if the caller repeats it as documented.

RAN WITHOUT A FURTHER FIND
- 182 hand-written methods (copies of entries, races, counters, tasks, indexes, arguments) on both releases.
- About 95,000 random concurrent programs on maps, fields, counters and tryCall against a model of all serial orders. Other wrong commits only had bounded counters, as known and as in 0.4.0.
- 17,900 random programs on copies of one entry, on both releases. The shortest differences are documented or known.
- About 150 sequences of deploys, each on 0.4.0, on the new release, and across an upgrade with finalize. No deploy of unchanged source was refused.
- The tests of 4 examples of 0.4.0 with the new binary.
- 638 values through both TypeScript clients, 40 of them also as arguments of watches.
- Uploads of 0.5 to 3 MB and deploys at 0.3 to 2 Mbit/s, also through a buffering proxy. Moves, a restart and a kill with round trips of 200 to 450 ms.
- 2 runs of 70 s behind nginx 1.22 (HTTP/1.0 and 1.1, gzip, repeated POSTs, replaced 504s) with 5 nodes: 12,078 calls of Node.js and browser clients, workers, cancellations, 21 watches, an index,
  48 jobs, a follower, 4 migrations and 23 kills, pauses and cuts. The checker rejected a removed call. Its only other report was a `failed` outcome without `unknown` after cancelTask, which tasks.md allows.

NOT REACHED
Chromium (the browser client ran in Node.js), HTTPS, the Rust client as a library (only through the command), watches across a restore, the library of 0.4.0, `vatline dev`, `import`.
```

## The operator's tools, on 8a25e218

```text
Build 8a25e218.

LEADS
- A node that alone has stored a pending CloseCluster id may close the opened cluster again when it returns
  (directory/src/closing.rs). By reading only. In one attempt the cluster stayed open.
- After a second rollback, the returning node's own uploads may fail for ever (compare_histories, by reading).
- After shard changes and kills, `--until latest` reported "a gap" for 1 to 6 s in 3 of 24 runs, with a recent named time. In two the gap
  closed; the third ended first. A loss of all nodes in that time makes it an error instead of a recovery.
- After a rollback undoes `rotate token root --revoke-stored`, root.token is revoked until that command is repeated.
- A 0.4.0 node that has missed the finalization can answer `status`, and shows all other nodes as unreachable.
- `archive init` needs all nodes, so after `accept-rollback --without` no new archive can start until that node returns or is drained.
  Just after such a return it failed twice with "shard=N.1 is not running".
- With VATLINE_SHARDS=3, shard_change_beside_diverged_replica_loses_leaders.py failed once with leaderless_count=1 and failed_count=0,
  during 388 moves. Probably a momentary election. Not repeated.
- Nodes of 0.4.0 do not found a cluster from the new `cluster init`. No page promises that.

RAN WITHOUT A FIND (both checkers rejected a corrupted record)
- upgrade_load.py from each of 0.1.0 to 0.4.0: about 5,000 calls each. rolling_upgrade_load.py: 1 run.
- feature_load.py (tasks, jobs, indexes, idle vats, shards, archive): 4 runs with upgrade, way back and finalization, with migrations,
  rotations, replacements and copies; 5 runs with 300 verified and 25 restored intermediate states of the archive.
- rollback_load.py: 24 runs with undone adds, drains, shard changes and finalizations; 29 with an interrupted command and reused node ids;
  38 with abandoned nodes running (10 more were refused with the documented "no leader" error); 10 after upgrades from 0.1.0 to 0.3.0
  (8 more lacked the `archive init` of the script).
- The unchanged source of the repository's applications, deployed again after each upgrade: 324 from 0.4.0, about 790 from 0.1.0 to 0.3.0.
  The 6 refusals were the documented ones for enums.
- run_mixed.py (both releases, chosen at each restart): history_load, message_load and replay_load, 1 run each.
- 22 existing rollback, salvage and recovery scripts with 3 shards (one had no trigger; the failures are named above or are finds);
  2 salvages with shards; call, job and assigned ids across an upgrade; installed restores with shards and restarts.

NOT REACHED
S3; slow links (the kernel has no netem); stream_load in a mixed cluster; client libraries of earlier releases; record followers across
a rollback; thousands of vats; Helm.
```

## After the fixes to steps, entry copies and slow links

```text
Tested: binary 0f063d65, npm packages of 5901507a (they include c259e6ab). Compared with 8a25e218 and 0.4.0.

Leads (seen once, no script)
- 22ac7b20 newly aborts these, which 8a25e218 and 0.4.0 commit. All need two reads of one array and an unread last.push(7):
  set(k, [...first, 8]) and then other.set(o, [...last]), other.set(o, { last }) or `return last`; set(k, [...first, 8, 7]); set(k, [...first, 7].sort(descending)).
- A hotfix that puts a step back which the active deploy has deleted runs it again (also in 8a25e218).
- The Rust client has the logic of slow_first_handshake_hides_outage (not run).
- A redeploy of 100 subclasses whose base has 1,000 step statements takes 3.9 s instead of 0.5 s. The plan runs on a node's worker thread.
- The CLI itself overflows its stack at 60,000 operands (also 8a25e218).
- A worker on a slow link still downloads its claims twice (19.3 MB for 9.6 MB).

Without a find
- 152 forms of reading an array after push or unshift: the same results as 8a25e218, and no crash.
- 2,500 random programs of map reads and writes in 1 or 2 jobs: 13 differ from both sequential orders, each with an unawaited reading helper, which
  may run in any order. 4 newly abort, and 0.4.0 aborts those too.
- 41 programs with p-map and p-limit at 3 concurrencies: the same results on all three binaries.
- 23 sequences of deploys over queues of 0.4.0 (facets, subclasses with migrate, 3,000 tasks, 48 MB of tasks, downgrade). Their 3 --revert steps had a usage error, so revert was not tested there.
- 34 unchanged redeploys of a migrate that 0.4.0 had deployed; 13 hotfixes and reverts, apart from the cases above.
- An idle client exits at once under 9 faults. A follower on slow links finishes, also with a killed or paused node. Workers finish 48 large tasks, with both clients.

Not reached: colliding method names of ccdaa095 (read only), the Rust client, a real browser, loads under random faults.
```

## After the time of entries, and the fix to backfills

```text
Build 0f063d65, compared with 8a25e218 and 0.4.0.

LEADS
- The command of 0.4.0 aborts with a panic (SIGABRT) on an archive that continues past the finalization, where it worked with 8a25e218.
  CHANGELOG.md says that it cannot read it. Times some seconds before the finalization still work; those within its last upload interval were not tried.
- One run with a step of 60 s (5 nodes, shards, one kill) had calls up to 0.26 s after TIME. Probably the documented jump, or the deferred turn.
- By reading: the Rust follower waits 10 s in verify_cursor if its cursor is valid and a rollback has discarded only the end of its backlog.

RAN WITHOUT A FURTHER FIND (both checkers rejected a corrupted record)
- until_load.py: 13 runs, about 250 recoveries at times around kills, moves, pauses and partitions, with calls on two vats, hot objects, large
  transactions (also of 2 MB), shards, 5 nodes, steps of one clock by 5 and 60 s, and upgrades from 0.4.0 with finalization. None was partial or refused.
  Calls were missing only after a clock step and a kill of all nodes.
- rolling_upgrade_load.py with shards, the way back and --later 0.3: 1 run, 75 verified recoveries and 21 states.
- backfill_load.py: 4 runs, 20 backfills, about 5,700 objects, half of them in new vats, with partitions, pauses, kills, moves, idle vats, shards and
  mixed releases. Each became stable within 9 s, and each object had run each step once.
- Followers over HTTP and in Node.js: 61 expired vats, idle and during moves; each gave record_expired, and the follower continued.
  Node.js with a backlog across an accepted rollback: 3 valid cursors continued exactly, and 1 with discarded turns got invalid_request.

NOT REACHED
The Rust follower with a lasting backlog (only through HTTP); followers with an archive; steps of all clocks at once; slow disks; S3;
a restore or a salvage during a backfill.
```

## After the fixes to admission and the allocator

```text
Build b96fee70, 4 shared cores.

RAN WITHOUT A FIND
- 748fd1a9 (backfill_load.py): direct, nested and calling migrations, 1 to 6 vats. Calls at 10/s were never refused (8a25e218 refused 185 of 192 in the nested case).
  3 runs with 14 kills and pauses: 110,000 numbered messages arrived once and in order, and each backfill ended. That checker was not tested on a corrupted record.
  With calls that overload slow handlers, the backfill does about 1 object/s against about 20 on 8a25e218. That is the documented cost.
- b0dd820d (overload_load.py): wide and narrow floods of 2,500 and 5,000 HTTP clients. Both are refused, latencies are like those of 8a25e218, and no call is refused 1 s after the load.
  quiet_vat_refused_for_neighbor_permits passed (0 of 183).
- f2f36232: no crash. Nodes start with 8 shards and budgets from 256 MiB to 1 PiB; 255 MiB and 8 EB are refused cleanly. Loads with faults at 256 MiB with 2, 3, 4 and 64 shards.
  CPU for 30,000 calls/s at 256 MiB: 915 against 889 ticks (one run each).
- 4631396d (query_load.py; its checker reports a wrong expected sum): 4 runs, 97 deploys, 33 faults, about 7,000 queries, 6,500 watch values. No wrong sum, stale value or false error, and all watches converged.
  The original script passes with one clock off by -30, +30 and +3 s (4 runs). replay_load.py: 4 rounds, 29,000 operations, 17 faults (it drew no deploy).

LEADS
- The new snapshot of 4631396d keeps its horizons (snapshot.rs clear_reads), so its timestamp comes from the root's clock. If another leader's clock jumps ahead during the query, it may read the old generation again. By reading only.
- hotfix_keeps_failure_of_earlier_migration for a message handler (a dead letter after the hotfix), and for a query whose migration writes other objects. A plain query passes.
- A narrow flow now counts as quiet up to about 0.8 times the arrivals of a wide one, so it might queue without refusal. My client could not show that.
- A Furlong burst at 256 MiB and 2 shards had a VmHWM of 268 to 302 MiB. 8a25e218 and 0.4.0 had 264 to 277. That includes mapped files; I did not separate them.
- With 64 shards on saturated cores, 3 cuts and a pause, 53 queries and 6 calls got timeline_unavailable. Not compared with an earlier build.

NOT REACHED: mixed-version clusters, power loss, slow disks, changes of the shard count, deploys that drop a class under queries.
```

## After the fixes to the archive and to rollbacks of drains

```text
Build 65148820, compared with 8a25e218 and 0.4.0.

LEADS
- 3 times a recovery succeeded for 2.5 s after the "last restorable time" that a damaged object had named (once with one object, twice with three).
  Not analyzed. In 3 runs with one damaged object, no time was earlier than one of 8a25e218 that works.
- A spool at half of max_spool_bytes, or a `timeline turns` that needs the archive, should trigger drain_uploads_abandoned_spool_to_new_archive too.
  half_full_spool_load.py and record_read_uploads_abandoned_spool.py did not reach those conditions.
- By reading: `accept-rollback --without 3` with an outdated cluster directory never readmits node 3, which would accept replaced tokens on its return.

RAN WITHOUT A FURTHER FIND
- damage_load.py: 9 runs with migrations, kills, pauses, outages and shards. About 200 verifications of intact archives (latest, times around
  deploys, --before-deploy), 3,700 of damaged ones, and 92 restores, each whole and with all calls up to its time. The checker rejected shifted counts.
- spool_load.py: 11 runs (added nodes, idle vats, shards, two rollbacks, kills just after the return, a start without peers).
- kept_location_load.py: 5 runs, 25 pairs of backup and archive across a rollback, checked by eye. Each had one history, or failed with a time
  that works, or had no upload after the backup.
- rollback_load.py: seeds 34, 36 and 44 with --archive 1, and 2 runs with drains and a key rotation, one of them interrupted.
- drain_rotation_load.py with the latest cluster directory: two drained nodes with shards, with a token or the cluster key, and copies of killed nodes.

NOT REACHED
S3; missing (as opposed to damaged) objects; clock steps; mixed releases; `rotate certificates` (known).
```

## After the fix to recoveries in an outage

```text
Build 30298663, compared with 65148820 (before c83c030f), 0f063d65, 8a25e218 and 0.4.0.

LEADS
- Planning is quadratic in the early returns of one migrate (reachability.clone()): 5,000 took 8.5 s, and the next deploy over 12 s. Larger ones were not tried, to spare shared memory.
- The deploy command itself aborts with a stack overflow, without a source position, on 60,000 operands or 40,000 nested conditionals. The nodes stay up.
- With a hybrid clock that is ahead, a TIME just after a restart had 0.6 s of later calls (once, 5 nodes; 65148820 had more).
- By reading: the last header of a node that never returns keeps steady_clock high after an outage, for every later TIME of that backup.

RAN WITHOUT A FURTHER FIND (scenario_load.py rejected a corrupted record, and showed missing calls with 65148820 as the restorer)
- scenario_load.py: 15 runs, about 160 recoveries by 30298663, to times in outages. 1, 3 and 5 nodes, shards, failovers, partitions, moves, an unavailable archive, short checkpoints,
  cluster version 1, steps of one or all clocks; calls on 1, 2 and 5 vats, hot objects, large calls and deploys. None was partial, refused or missing a call.
- until_load.py: 9 runs, 190 recoveries under load, with steps of 5 and 60 s. None was partial, refused or missing a call. Later calls, up to 57 ms, fit the documented calls in progress.
- deploy_forms.py: 14 forms of long or deep source, with up to 30,000 terms. No node crashed. The two chains of helpers were refused for their condition, at 1,000 and 15 levels.
- deploy_steps.py: 21 pairs of steps (ok_clear has an invalid first step).

NOT REACHED
S3, slow disks, messages and timers around TIME, hotfixes and reverts, long sources in the formats of releases before 0.4.0.
```

## After the fixes to upgrades in streams

```text
Build 30298663. The loads are exploratory, and need reproductions/ in PYTHONPATH.

FIND: large_refusal_of_incomplete_prediction (also with --oversized), a regression of 827ea310.

RAN WITHOUT A FIND
- failed_upgrade_stream_load.py: an earlier tester's load, plus failing migrations with local and remote effects, a hotfix after each deploy, and calls that follow 14 or 30 references.
  12 runs, 63 deploys with hotfixes, 44,000 requests, 184 faults; 3 of the runs had nodes of 0.4.0. No wrong answer, repeated migration, lost call or crash.
  Its checker rejected a history with one sale removed, and reported the bug of 30298663 on build 8a25e218.
- an earlier tester's upgrade_stream_load.py: 5,209 requests, 17 faults. stream_load.py: 20,663 calls.
- 46cf863c: 4,400 sales a second with 1% failing migrations, also in runs of 10 or 60 consecutive seats. 827ea310: its script keeps 2,400 to 3,000 of 4,550.
- A scan page above 20 MiB after 40 references gets limit_exceeded as before (sequencer_scans_without_limit.py).
- 0bcb1d82: an earlier tester's full_spool_load.py, 3 runs, 19 restarts: exact counts, peaks within the budget, and no timeline_unavailable. Up to half of the queries and outcome requests timed out after some restarts (not compared with other builds).
- 61d281f0: 30 of 30 creations committed with syncs of 600, 700 and 800 ms. With 500 ms, a kill and a pause, 795 requests had no timeline_unavailable; 23 creations timed out after 20 s.

LEADS (one run each)
- 827ea310 moves reads of uncached objects to the sequencer's protocol thread: 29 blocking reads instead of 1, and other calls of 0.7 s instead of 0.2 s, with reads of 5 ms (sequencer_reads_cold_list.py).
- With 300 consecutive failing seats, sales fall from 4,560 to 14 to 570 a second; 0.4.0 falls to 480 to 670 (RUN_LENGTH=300 consecutive_failing_upgrades_slow_hot_object.py).
- Without faults, calls that follow 30 references or sell many seats took up to 46 s across 12 quick deploys. With 6 deploys: 22 s, and 30 s on both 8a25e218 and 0.4.0.
- With syncs of 800 ms and the whole cluster on one core, 5 of 30 creations timed out after 30 s.

NOT REACHED: reverts, finalization under this load, 6de753fa's own script, the record of a sequencer's failed upgrades, abandoned spares with backups.
```

## The final record

```text
Build 991794c7, on six shared cores at a load average of about 60.

THE 4 RUNS THAT FAILED
- scenario-7107: 2 of 10 recoveries had later calls. The hybrid clock was ahead, and all nodes were killed twice: the known until_has_calls_from_after_outage, a listed regression.
  It repeats in 3 of 3 runs, and passes in 2 of 2 with --lead 0. 0.4.0 instead lacks acknowledged calls in all 10 recoveries of that seed.
  NEW, SEEN ONCE (0 of those 3 repeats): a TIME 2 ms after the last acknowledgement, at the start of the outage, had 8 calls from 2.0 to 3.5 s later.
  backup.md:134-135 bounds them by the outage's length at TIME, and that page and known-issues.md give such a TIME as the remedy.
  Command: scenario_load.py --seed 7107 --rounds 5 --events none,failover,restart_all,backup
- seats-7041, 7049, 7072: 128 calls got 409 timeline_unavailable under single faults that were 0.3 to 2 s apart. All their data checks passed.
  Those runs logged no fault times. One traced repeat had the pattern of healed_follower_counts_as_lost, and 2 runs with faults 2.5 s apart passed, so that cause is likely but not proven.

CUTS: each had its own nft counter. 501 of 504 full, partial and one-way cuts, and all 44 loss or protocol rules, dropped node or client packets.
The other 3 were in runs with overlapping faults. harness_cuts_links.py and its control pass.

CHECKERS that rejected a corrupted record: payment (7 corruptions in each run), history (4), idle, stream, replay, seats, message (a changed count), query (a changed sum), until, feature, backup.
Not tested that way: scenario, burst, lost_nodes, salvage, and the checks that operator_load adds to backup_load.

CHECKED (ids of the testers' lists of promises; those with several clauses often only in part)
B1-B8 B13; G2-G6 G8 G10-G12 G15 G17 G19 G29 G38 G40 G46 G48 G49 G53; A4 A11 A15-A19 A27-A29 A31 A33 A41 A42 A45 A48;
C3 C6 C7 C11 C14-C16 C24 C25 C29 C31 C32 (Node.js and HTTP); O12-O14 O16 O19 O23; S14. G7, G13 and B6 only loosely (mode steady, 5 runs). G9 only with drifting clocks and one step.

NOT CHECKED
Power loss and disk errors (G1 G31 G32), memory limits and most of overload (G20-G25 G34-G36), scale and latency targets (B10 B12 B14 B15 G58), failure domains,
24-hour expiry, revocation and the other security promises (B9, S), accepted rollbacks, upgrades from earlier releases, reverts, deploy checks, the sandbox and tools,
the browser client, the Rust client as a library, the console, S3, containers.
```
