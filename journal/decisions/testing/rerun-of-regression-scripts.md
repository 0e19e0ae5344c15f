# A rerun of the testers' regression scripts

The independent testers' scripts for the bugs of 08092b6 and d97d768 are not in this repository, and most had not run since 0.3.0.
192 of them ran once on a release build of about 2b715595, six or twelve at a time on 4 cores, with a load average of up to 33 on 32 cores.
The six of `scale/` need an idle machine, and did not run. Nor did the scripts' variants.

157 passed. No failure reported a loss. The other 35:

| Cause | Scripts |
|---|---|
| Already listed as obsolete | 11 |
| They need a build of 0.1.0, which was not made | 8 |
| Intended: a deploy refuses to remove a field that its migration does not delete | `rename_across_versions_accepted`, `rollback_leaves_total_stale` |
| Intended: a restored cluster [stays closed](../backup/closed-restore.md) | `restore_reissues_replaced_token`, and probably `restore_new_key_forgets_assigned_ids`, which waits for a healthy status |
| A documented limit: `fsGroupChangePolicy` | `volume_group_change_stops_majority` |
| The S3 mock does not answer range requests | `archived_objects_are_overwritten` |
| Still open since 0.3.0 | `ready_before_replicas_catch_up`, where a commit took 15.7 s, and the five below |
| Undetermined | The four at the end |

## Open bugs, and the fixes that their testers proposed

| Script | Fix, not yet tried |
|---|---|
| `object_lock_bucket_refuses_uploads` | Send SHA-256 checksums by default |
| `short_s3_outage_fails_backup` | Raise `max_retries`, which ends the retries before their timeout |
| `late_ipv6_name_leaves_node_unreachable` | Listen on both address families |
| `bind_mounted_permit_stops_node` | If the rename fails, write the spent file, which voids the permit |
| `half_closed_request_gets_no_response` | Enable hyper's `half_close`, if a request may outlive its connection |

## To repeat on an idle machine

The shared cores can explain each of these, but no run has shown that.

| Script | Result |
|---|---|
| `busy_leader_is_unreachable_while_its_relays_are_silent` | 9 of 78 calls got `overloaded` while three relays were paused |
| `queued_handlers_exhaust_memory` | 210 of 600 handlers ran within 60 s. Memory stayed at 280 of 512 MiB, and other vats answered |
| `inbox_backlog_exhausts_memory` | The setup was too slow: timers were due before all were scheduled |
| `paused_relay_blocks_former_hub` | The hub leased no relay during the setup |

## The second rerun

One at a time on 4 cores, with an optimized build of 47dcc6f5 and a load average of about 60 on 32 cores, all four passed.
The two on memory peaked at 407 and 286 of 512 MiB.

`restore_new_key_forgets_assigned_ids` did not wait for `cluster open`, as was guessed above. It copies the restored directories, which needs `node accept-rollback`. Without that copy it passes.

| The nine scripts that need 0.1.0 | Result |
|---|---|
| Six on pending migrations, old commands and the old binary | They pass, at 47dcc6f5 and 70e1a935 |
| `own_timer_of_old_release_lost_at_replace_ref` | It fails as the changelog states: the timer becomes a dead letter |
| `k19_old_client_reports_committed_call_as_refused`, `old_backup_command_never_ends` | No trigger, because nodes refuse clients of 0.1.0 |
