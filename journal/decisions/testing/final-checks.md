# Checks after the last fixes

These ran on a release build of 49a757f, on one shared machine with 32 cores. Only the wait of `node drain` for a silent node changed afterwards.

| Check | Result |
|---|---|
| 100,000 simulator seeds from 45000000 | No failure |
| 430 scripts, without `scale/` and the 30-node plan | 404 passed, 20 showed their known issue, and 6 are below |
| 30 variants of those | All passed |
| `storage_faults_load.py`, seed 9501, without loop devices | No violation in 7,454 writes and 60 faults |
| `backup_load.py` | None in 68,635 calls and 10 restores |
| `rotation_load.py` and `revocation_load.py` with faults, seeds 9502 and 9503 | None in 7,881 and 34,733 successful requests |
| `scripts/demo.sh` in a fresh clone | Passed |
| The sanitizer, at f7b9381 | 270 tests passed |

| Script | First run | Afterwards |
|---|---|---|
| `replication/new_vat_needs_both_founders` | The drain took over 40 s | [Fixed](../../bugs/record/drain-removes-node-without-copy.md) |
| `history/conflicting_call_keeps_old_time`, `clients/outbound_worker_skips_payouts_after_pause` | No trigger | [Adapted](changed-tests.md#two-scripts-whose-observation-a-fix-removed) |
| `transactions/long_call_starves` | No trigger: its calibration gave 11.2 s instead of 14 | Passed once |
| `access/silent_sockets_exceed_memory_budget` | The node grew by 39 MiB, where 32 are allowed | Passed once, with 26. Not traced |
| `disks/slow_syncs_prevent_elections` | One timeline waited 23.6 s, where 20 are allowed | Passed once, with 17.8. Not traced |

## Independent checks of the same code

The testers are models.

| Check | Result |
|---|---|
| Histories of clients under faults, at 49a757f | No safety violation in 58 runs with 1,518 faults. One violation of availability matches a known issue |
| The same at 54ea602, seeds 66000 to 66016 | No safety violation. Under `bridge` partitions, seeds 66003 and 66007 had 53 of 416 and 134 of 421 requests refused or slow. Not traced |
| Furlong on 600 local nodes at 600/s with four leader faults, at 49a757f | No violation |
| The operator's tools under kills and pauses, with upgrades from 0.1.0 and 0.2.0, at 54ea602 | None in 121,152 calls and 14 restores |
| Clients, a follower and the outbound worker under 52 faults and 77 deploys, at 54ea602 | None in 33,736 commits |

## After the later fixes

The product's code last changed at a7bb106. These ran on a saturated machine.

| Check | Result |
|---|---|
| Histories of clients under faults, by the `history11` tester, a model, at a7bb106 | No safety violation in 22 runs with 383,961 operations and 592 faults. Seeds 110902 and 110909 failed a check of availability, the second with TCP dropped and UDP passing. Not traced |
| 473 scripts at 1a37a20, without `scale/` and the 30-node plan | 442 passed. 29 showed a known issue, or a bug that a later commit fixed. `history/backup_holds_batch_that_recovery_aborts` and `leads/token_rotations_drop_result` had no trigger |
| 20,000 simulator seeds from 56000000, at 7b0c9da | No failure |
| 100,000 simulator seeds from 57000000, at 5d5c177 | One failure: seed 57010674 violates progress. It has extreme settings, and at its end five requests are unanswered while attempts keep repeating. The cause was not traced |

## An attempt to trace the availability failures

The options of those runs were not recorded, and a seed does not fix the timing of real processes. `history_load.py --mode steady --rate 200` with HTTP clients ran on 4 cores, with optimized builds.

| Build | Faults | Requests that were refused or slow |
|---|---|---|
| 47dcc6f5 | 20 `bridge` partitions on 5 and 7 nodes, seeds 66003 and 66007 | 0 of over 11,000 |
| 47dcc6f5 | 4 times TCP dropped and UDP passing, seed 110909 | 0 of 1,792 |
| d97d768 | 12 `bridge` partitions on 7 nodes | 0 of over 6,000 |

Since 0.3.0 passes too, this shows no fix: the load does not reach the cause. Next, try the Rust client and saturated nodes. Seed 110902 was not tried, because its fault is not recorded.

## Corrected guesses, deferred confirmations and the archive's followers

A model that wrote none of this code ran an optimized build of 70e1a935, without LTO. Two clusters at a time shared four cores, with their data on tmpfs. The machine's load
average was 50 to 155 on 32 cores. Nodes had two shards, except that restarts changed the count in two runs.

The rows of `history_load.py` hold strings and collections, on which a call rarely guesses. So `reproductions/guess_load.py` has rows of numbers, and those decide which registers a call
writes, and whether it throws, stops, sends or creates. Its checker executes each request again on the registers that the answer reports.

| Promise | Check of `guess_checker.py` |
|---|---|
| Durability and atomicity | The final registers and counters have every acknowledged write, and no other |
| Strict serializability, and the snapshots of queries | The graph of versions and real time has no cycle. It includes queries and thrown errors |
| A call commits only what the true rows give | Results, written values, message arguments, counter additions and created objects equal the model's |
| A failure is true of committed state | An error's data takes part in the graph. `counter_out_of_bounds` needs a balance that could have been too low during the call |
| Outcomes never change, and copies take effect once | Concurrent copies, and outcome requests during and after the load, agree |
| Messages arrive exactly once, in send order | Each mailbox equals the committed sends. The order is compared among senders of one timeline that wrote the same register |
| A recovery to a point in time is consistent | It has no partial transaction, no missing dependency, and every commit that was acknowledged 1.2 s before its time |

| Load | Size | Result |
|---|---|---|
| `guess_load.py`, seeds 1 to 10, on 3 to 5 nodes at 250 to 500/s. Two runs had 3% and 8% packet loss | 209,109 answered requests, 18,394 amended and 4,057 uncovered attempts, 26,104 calls in batches; 145 faults, 172 moves, 38 deploys, 17 recoveries | No violation |
| `history_load.py`, seeds 71 to 73, at 200 and 400/s | 47,740 operations, 82 faults | No violation, also of its checks of recovery and quiescence |
| `stream_load.py` and `message_load.py`, seed 9 | 7,610 calls; 11,998 messages under 29 faults | No violation |
| `vatline-faults local`, seed 81, on 7 nodes at 200/s with one worker of each kind | 64,269 operations, 27 faults | All 27 checks passed, including `liveness`. The slowest write on one timeline missed its 2 s in four faults, with up to 2.9 s |

`guess_checker.py HISTORY` rejects each of eight corruptions of a history. A build with patches of `crates/simulator/mutations` gave these results:

| Seeded bug | Result |
|---|---|
| `vote-omits-correction`; `attempt-ignores-amendments` | Each gave over 500 lost updates in 9 s without faults |
| `query-ignores-deferred-confirmation` with `query-validation-ignores-follower` | Not found in 30 s of separate pauses and partitions. Found in both runs with `pause_isolated`, which resumes a deposed leader inside a partition. Seeds 8 to 10 above use that fault |

Not tried: power loss, slow disks, link delay, clock skew, S3, the Rust client in `guess_load.py`, and a seeded bug in the archive. `guess_load.py` does not check that a `timeline_unavailable` is true.

## A sweep of 70e1a935

Of 100,000 new simulator seeds, from 940000000, none violated safety. Seeds 940002553, 940045018 and 940091049 ended with a vat on two replicas.
All three traces show [one race of a deactivation with a repair](../replication/idle-vats.md#a-deactivation-skipped-a-repair), which is fixed.
