# A node that once failed to load a deploy kept its old code, or none, for good

- **Finders:** the `stress` and `leads` testers, which are models.
- **Scripts:** `open/leads/node_keeps_old_code_after_failed_load`, `open/stress/slow_start_leaves_node_without_code`.

## Symptom

After a deploy or a restart on a busy machine, one node committed with the previous code or answered no call, while `status` and `/ready` reported health.

## Cause

Each load had the 3 s of CPU time of a transaction, so its result depended on the machine's speed. The node dropped the bundle after a failure. On a background thread, the
failure became the final outcome of a call.

## Fix

- A node allows 60 s for a load, which only ends a bundle that has bypassed the command's check. It repeats a failed load on another thread, every 0.5 to 8 s.
- A node that has lacked the [required code](earlier-code-follows-later-code.md) for 1 s is degraded with `missing_code`. That transfers its leaderships, and shows in `status`. It also fails `/ready`.
- A failed load on a background thread refuses the call with `overloaded`.

Refusing to campaign was rejected: if no node could load the code, the directory would have no leader to store a better deploy.

## Test

`node_whose_load_fails_leads_no_vat_until_a_retry_succeeds` in `simulator/tests/scenarios/earlier_code.rs`.

## Cost

The new cause of degradation is part of heartbeats, so leaderships move only from `upgrade finalize` on.
