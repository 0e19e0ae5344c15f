# Independent check of the changes after 0.5.0

An independent tester, a model, wrote none of the product's code and did not read the journal's reasoning. It ran unchanged binaries through HTTP, both clients and the
commands. **No run lost a confirmed write or gave a wrong value.** Two other promises were broken, and both are fixed.

All nodes and clients shared 4 cores of a machine whose load average was 18 to 77, with their data on tmpfs. So the runs check answers, and no latency or recovery time.

## The promises

| Promise | How `session_checker.py` checks it |
|---|---|
| An acknowledged commit survives; an aborted or refused call has no effect; copies take effect once | Each account logs the tags of its calls. The final logs must agree with every answer |
| Calls are strictly serializable, and a query is a fresh snapshot | The graph of writes, reads and real time has no cycle. Four accounts with blind writes and counters always agree |
| An outcome is known and never changes. A repeat gets the first result, and `undefined` only from a call that returned it | A second client races calls with repeats and outcome requests, and repeats finished ones |
| Messages arrive once, in order, and only from a commit | The receivers' logs, for each sending object |
| An object runs each migration once, and earlier code never uses it again | Each object stores its versions, and the methods that use its log check the last one |
| A follower gets each turn once, in index order, in whole transactions, after its dependencies and not before `complete_until` | Every page, with restarts from the cursor, filters and changes between the three kinds of pages |
| A backup is consistent and fresh. A recovery is consistent, and obeys its time, cut or transaction | Each restored log is a prefix of the source's, with the required calls |
| The data, prepared transactions, backups and archive of 0.5.0 open whole, and its client keeps working | All of the above across a kill of all nodes under load |
| No node crashes, and nothing stays prepared or under-replicated | `status` and exit codes after the faults |

`entry_copy_load.py` checks that a changed copy is stored or aborts. `migration_load.py` checks that an accepted deploy runs each new function once, in order.

**The faults took effect.** A partition counts only if its rule dropped packets, a pause once the process has stopped, a full disk if the node exited, and a low disk if `status` showed `full` or `exhausted`.
**The checker can fail.** With `--corrupt 1` it caught a stale query, a torn query, a lost commit, a wrong `undefined`, a refused call that committed, split pages and a shortened backup, in each such run.
It also reported split pages on a build from before whole transactions. No seeded bug in the product was tried.

## Runs of `session_load.py`

Operations are calls and queries, without their repeats. Each run also had moves, and most had deploys and backups. The clients offered more than the cluster served, which was 100 to 9,000 answers a second between outages.

| Commit | Seed | Emphasis | Operations | Faults | Restores |
|---|---|---|---|---|---|
| ce859568 | 2 | All kinds, archive | 90,019 | 16 | 5 |
| | 3 | Hot values select objects | 20,212 | 12 | 1 |
| | 4 | 160 vats, few active replicas | 28,886 | 10 | 0 |
| | 5 | Upgrade with mixed releases, client of 0.5.0 | 24,475 | 9 | 5 |
| | 6 | Kills lose the last writes | 19,373 | 29 | 0 |
| 4a1982c5 | 7 | Kills lose the last writes | 47,554 | 29 | 0 |
| | 8 | Queries under partitions, snapshots | 80,174 | 23 | 5 |
| | 9 | Low and empty disks, large arguments | 55,756 | 12 | 1 |
| | 10 | Three hot objects, cold and slow store | 73,350 | 14 | 1 |
| | 11 | 140 vats, changing kinds of pages | 38,046 | 10 | 0 |
| | 12 | A filtered follower | 39,418 | 12 | 0 |
| b6a3c73c | 21 | All kinds, archive | 226,745 | 25 | 7 |
| | 22 | Upgrade with 204 prepared, client of 0.5.0 | 51,660 | 13 | 5 |
| | 23 | Kills lose the last writes | 79,075 | 23 | 0 |
| | 24 | Mostly one vat, 3 nodes | 303,075 | 14 | 1 |
| | 25 | Changing kinds of pages | 82,146 | 10 | 0 |
| | 26 | A filtered follower | 20,791 | 11 | 0 |
| f54a9314 | 31 | Upgrade with 302 prepared, then all kinds, archive | 218,456 | 32 | 5 |

None of these 18 runs, with 1,499,211 operations and 304 faults, had a violation. The seed selects the faults, and not the clients' requests.

## Other runs

| Commit | Load | Calls or operations | Faults | Result |
|---|---|---|---|---|
| 1c1cdd1a, debug | `history_load.py`; `session_load.py` with an upgrade | 5,989; 35,650 | 16; 10 | No violation |
| ce859568 | `replay_load.py`; `stream_load.py` | 3,663; 7,676 | 9; 5 | No violation |
| | `backup_load.py`; `membership_load.py`; `message_load.py` | 26,613; 5,912; not noted | Not noted | No violation |
| | `operator_load.py` | 14,864 | Not noted | The first find |
| | `idle_load.py` | 670 | 10 | Only a documented refusal of `--until TIME`, which the script now accepts |
| 4a1982c5 | `replay_load.py` | 29,717 | 19 | No violation |
| | An earlier tester's load with watches, timers and facets | 16,809 | 34 | Only the first find |
| | Random concurrent programs, replayed in Node.js | 5,544 | 0 | No mismatch |
| | A hotfix of an unfinished `migrate` of 0.5.0 | 5 hierarchies | 5 | Each step ran once, or the hotfix was refused |
| b6a3c73c | `history_load.py`; `replay_load.py`; `stream_load.py` | 23,563; 28,902; 18,276 | 34; 18; 12 | No violation |
| | `message_load.py`; `idle_load.py`; `operator_load.py` | 1,838; 574; 12,826 | 19; 5; not noted | No violation |
| | `bench furlong` at 12,000/s | 488,784 | 11 | No violation |
| ce859568, b6a3c73c | `entry_copy_load.py`; `migration_load.py` | 3,000 programs; 168 deploys | 0 | No violation |
| f54a9314 | `bench furlong` at 35,000/s, of which 15,478/s committed | About 1,400,000 | 12 | No violation. 649,125 requests had no final answer |

Of 198 scripts of earlier bugs, 184 passed at ce859568 or 4a1982c5. The other 14:

| Count | Cause |
|---|---|
| 3 | They need relays in a small cluster |
| 4 | They expect what has changed: a recovery to a time that is now refused (2), the words of an error, and a commit after a spread of a changed copy |
| 3 | Their setup fails or times out on 0.5.0 too. One of them tests commits after an accepted rollback |
| 2 | A known issue, and a script about missing query lists that ran with lists added |
| 1 | A backlog of messages missed its time on the saturated machine. It passed at b6a3c73c, beside 0.5.0 |
| 1 | A change of the shard count with about 27,000 moving vats exceeded the 200 s that each script got, and was not repeated |

## Finds

| Find | State |
|---|---|
| An unchanged HTTP follower of 0.5.0 got a timeline's turns out of index order, with no fault: 4 of 1,293, and none on 0.5.0. One that tracks the last index would drop them silently | Fixed by d44fddfc. Its script passed at b6a3c73c and was deleted |
| On exhausted disks, a deletion was admitted and then stopped the queries of its vat: `open/recent/full_disks_stop_queries` | Fixed by a957872b. It passes 3 of 3 at f54a9314 |
| `stream_load.ts` was deleted, and then still had a `migrate` | Repaired |
| `upgrade_load.py` cannot start from 0.5.0, because it queries an unlisted method | Open. `session_load.py --upgrade` covers that release |
| Ordinary growth on disks of 300 or 400 MiB can pass `full` and reach `exhausted` on all nodes. In one such run at f54a9314, queries and an outcome request timed out, and after a restart one node filled its disk and exited | Open, with no script, since the exit showed once. Nothing was lost. `storage.md` names the waiting queries |

## Tests and promises that became weaker

This compares 0448aee4 with f54a9314. Most changes only rewrite `migrate` or drop cluster version 1. For the rewritten tests of migrations, entry copies and recoveries,
the review covered the names of the tests, and their seeds and assertions only in part.

| Test | Change |
|---|---|
| `costs/calls.rs` | Three bounds rose: an ordinary purchase from 65 to 74 frames and from 8,500 to 8,900 sent bytes, and a hot one on 9 nodes from 18 to 20 frames. The others fell |
| `checkpoints.rs` of `replication` | `overload_node` samples the replayed log only within 50 ms of a step, and allows two more frames otherwise |
| `conflicts.rs` of `replication` | `replica_of_another_history_without_a_known_conflict_removes_no_new_voter` cuts its links earlier. `only_the_minority_diverges_whatever_the_lengths_of_the_logs` draws one number less, so its seeds give other cases |
| All seeded tests of the simulator | Each component has its own random stream, so every seed gives another run |
| `scenarios/group_commit.rs` | `backlog_of_conflicts_refuses_only_calls_with_a_conflict` now uses calls that are too long for a stream |
| `scenarios/backup.rs` | `no_leader_vouches_for_a_cut_whose_restore_commits_an_aborted_call` postpones the client's retry by 5 s |
| `scenarios/recovery.rs` | `attempt_is_not_recovered_while_each_phase_ends_within_the_recovery_timeout` first waits until nothing is logged |
| `scenarios/idle_vats/bounds.rs` | `repairs_and_retries_of_all_hosts_stay_near_the_maximum_after_a_return` first waits until its vats are idle, so it no longer covers a crash with many active ones |
| `archive/recovery.rs` of `cli` | It waits for each node's first upload before it names a time |
| Recoveries to a time | The tests of clock steps and outages in `backup` are replaced by `times.rs`, since such times are now refused. After a refusal, the fault tests set no upper bound on the recovered calls, and no limit on how often that happens |
| Migrations | `plans/steps.rs` and the models of edited statements are deleted with their mechanism. The fault tests' application stores a constant instead of `fromVersion` |
| Races | Programs that had to commit must now abort: conditional updates behind a lock or a queue, a conditional maximum, and a generator in `pMap`. `expect_commits` has a stock of 99 instead of 3, so no order is refused, and `a_relayed_check_never_oversells` no longer requires a single job to commit. These break programs of 0.5.0, with an error |
| Entry copies | Storing a spread of a changed copy, or storing it only in another collection, had to commit and now aborts |
| Relays | The fault tests need 40 nodes instead of 20 for them, and `costs` and the random scenarios override the threshold |
| `guarantees.md` | A recovery to a time may now fail. Up to four results of `undefined` do not expire. The limit on conflicting calls covers only those that can join no stream |

No test gained an `ignore`. The `quick` profile is an addition, and tests on real processes now reserve 4 threads instead of 5.
The order of a follower's turns and the fault tests' check of counter totals were dropped for a time, and are restored.

## Not checked

- Real power loss and torn writes. A delay before each `pwrite` only lets a kill lose the last writes.
- Several machines, relays on 40 or more hosts, failure domains, wrong clocks, S3, and a profile-guided build.
- Recovery times, availability during a fault, and the pacing of a catch-up.
- A shard dedicated to a sequencer: no run confirmed that one was in use. The same holds for direct execution and votes through followers, which no run counted.
- Groups beyond `max_group_bytes`, `node drain --cancel`, salvages and accepted rollbacks under load, and `bench contention`.
- The Rust client of 0.5.0, and any commit after f54a9314.
