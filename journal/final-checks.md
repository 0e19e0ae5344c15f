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
| `replication/new_vat_needs_both_founders` | The drain took over 40 s | [Fixed](bug-drain-removes-node-without-copy.md) |
| `history/conflicting_call_keeps_old_time`, `clients/outbound_worker_skips_payouts_after_pause` | No trigger | [Adapted](changed-tests.md#two-scripts-whose-observation-a-fix-removed) |
| `transactions/long_call_starves` | No trigger: its calibration gave 11.2 s instead of 14 | Passed once |
| `access/silent_sockets_exceed_memory_budget` | The node grew by 39 MiB, where 32 are allowed | Passed once, with 26. Not traced |
| `disks/slow_syncs_prevent_elections` | One timeline waited 23.6 s, where 20 are allowed | Passed once, with 17.8. Not traced |
