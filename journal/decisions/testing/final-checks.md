# Checks after the last fixes

**Correction.** In these runs, the partitions of the Python loads [cut no link between nodes](../../bugs/testing/partitions-dropped-no-packets.md) if the kernel had loaded `br_netfilter`, which was not recorded. They say nothing about partitions.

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
