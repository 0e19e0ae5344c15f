# The 51 kinds of defects of 0.4.0

Testers, which are models, grouped the bugs of 47dcc6f5 into D1 to D51. **Fixed** means that every script of the kind, or its replacement, passes, and its link has the cause and the tests.
The last column names what stays open nearby, which [the known issues](../../../docs/known-issues.md) list. [The state of the fixes](fixes-after-0-4-0.md) has their measured cost together, and the final checks.

## Lost data

| | Kind | State | Cost | What remains, and what was tried |
|---|---|---|---|---|
| D1 | [A migration within its caller](../../bugs/deploys/migration-runs-within-caller.md) | Fixed | An object's first access executes twice and waits for a second commit | A slow `migrate` over several vats slows a hot caller. One that skips taken items [collapses after a deploy](../../bugs/deploys/prediction-searches-behind-its-stream.md); that fix was reverted |
| D2 | [Partial or mixed recoveries](../../bugs/backup/recovery-trusts-false-proof.md) | Fixed | Each replica can upload the last interval of a vat that becomes idle | |
| D3 | [`--until` omits calls](../../bugs/backup/until-extrapolates-across-clock-jump.md) | Its scripts are fixed; **the kind is open** | A time that the clocks showed twice is refused. An entry with turns stores a time, in 1 to 6 bytes | **Open after steps of most clocks:** two forms [omit calls](../../bugs/backup/until-omits-call-after-step-back.md), and no fix of them was tried. Three later fixes closed other forms, and one left [later calls after an outage](../../bugs/backup/until-has-later-calls-after-outage.md) |
| D4 | [A move gives one domain a majority](../../bugs/replication/move-gives-domain-a-majority.md) | Fixed | Joint configurations need `upgrade finalize` | |
| D5 | [`/ready` too early](../../bugs/directory/ready-before-catch-up.md) | Fixed | One directory entry for each start of a shard. A restarted node is unready without the directory | |
| D6 | [`accept-rollback` leaves two histories](../../bugs/disks/rollback-ignores-latest-replica.md) | Fixed | One timeline that cannot get a leader blocks the command. It searches the record for minutes, and can close the cluster | Three states after a rollback that 0.4.0 accepted [can still lose calls](../../bugs/replication/later-member-overwrites-commits.md) |
| D7 | [Vats founded again](../../bugs/disks/mounted-permits-found-cluster-again.md) | Fixed | Permits expire after 24 hours, and a first start waits for all founders | All founders lose their volumes within those hours |
| D8 | [`import`](../../bugs/tools/import-reads-other-rows.md) | Fixed | A second pass over the file, and two aborted calls | A title that fills every column equals a header |
| D9 | The chart's [witness](../../bugs/disks/chart-keeps-witness-on-data-volume.md) and [zones](../../bugs/directory/chart-gives-zone-majority.md) | Fixed | A second volume, and no more pods than zones by default | It has only been rendered, and never run on Kubernetes |
| D10 | [A last copy is deleted](../../bugs/disks/removed-shard-deletes-last-copy.md) | Fixed | A surplus shard can keep its threads. The commands of 0.1.0 and 0.2.0 cannot drain | |
| D11 | [The restorable point](../../bugs/backup/one-failing-uploader.md) | Fixed | Cluster version 2, and one `HEAD` request for each upload | [The abandoned spool](../../bugs/backup/abandoned-spool-stops-uploads.md) of a node that uploads before it learns of a rollback |

## Wrong commits

| | Kind | State | Cost | What remains, and what was tried |
|---|---|---|---|---|
| D12 | [Earlier code on later data](../../bugs/deploys/earlier-code-follows-later-code.md) | Fixed | Two bytes in each frame, from `upgrade finalize` on. A deploy takes 2 s while a node is unreachable | An unreachable leader is stopped by a lease, which depends on the rate of its clock |
| D13 | [Map writes](../../bugs/concurrency/earlier-map-write-overwrites-later-one.md) and [entry copies](../../bugs/runtime/entry-copy-rule-loses-and-refuses-changes.md) | Fixed | Two forms that committed now abort | Some lost changes of a copy [equal correct programs](../../bugs/runtime/spread-has-wrong-source.md). A copy whose read was pending at a write is not tracked, unlike in 0.4.0; no fix was tried |
| D14 | [A deploy changes a job's or task's method](../../bugs/deploys/deploy-changes-method-of-job-or-task.md) | Fixed | Two more rows for a task with a reply | A task of 0.4.0 is checked only by the dry run of an ordinary deploy, on a leader of this release |
| D15 | [Concurrent jobs oversell](../../bugs/concurrency/split-job-oversells.md) | Its scripts are fixed; **the kind is open** | Harmless interleavings of split jobs abort, and so does a fallback after a refusal | Three extensions of the rule closed most generated forms; [8 of 72 still oversell](../../bugs/concurrency/check-through-two-packages-oversells.md). A correct and a wrong program can have equal accesses and values |
| D16 | [Unchecked assumptions of a deploy](../../bugs/deploys/content-omits-parts-of-declaration.md) | Fixed | A new optional name needs a dry run and a backfill | Types in a `.d.ts` file that nothing imports, inferred type arguments, and the first deploy over a bundle of 0.4.0 |
| D17 | [A removed name returns](../../bugs/deploys/removed-name-returns.md) | Fixed | A bundle grows by each removed name | 0.4.0 recorded no removals |
| D18 | [Skipped or repeated steps](../../bugs/deploys/added-step-never-runs.md) | Its scripts are fixed; **the kind is open** | An edit of a finished step needs a confirmation | A raised condition still repeats a step in several forms. The rule that catches the plain form also [refuses some correct steps](../../bugs/deploys/shared-statement-refuses-new-step.md) |
| D19 | [Objects of earlier releases](../../bugs/deploys/upgrade-guesses-initializer.md) | Fixed | `migration resume` refuses where it would guess | An access before that command runs the last initializer, as its release did. Aborting would make those objects unavailable at the upgrade |
| D20 | [Indexes](../../bugs/runtime/index-misjudges-fields.md) | Fixed | An accessor cannot be a key. It needs a deploy | Members of 0.4.0 that joined with an accessor |
| D21 | [Jobs](../../bugs/runtime/job-hides-its-failed-step.md) | Fixed | One more transaction for each selection, and the status `failed`. It needs a deploy after `upgrade finalize` | 32 stalled cursors delay a job's other vats |

## Wrong answers

| | Kind | State | Cost | What remains, and what was tried |
|---|---|---|---|---|
| D22 | [The browser refuses a committed call](../../bugs/clients/browser-refuses-committed-call.md) | Fixed | It throws `TimeoutError` or `UnresolvedError` instead | |
| D23 | [Followers miss idle vats](../../bugs/record/followers-miss-idle-vats.md) | Fixed | An election for each unread idle vat | |
| D24 | [Stale watches](../../bugs/clients/watch-stalls-on-isolated-node.md) | Fixed | Responses end after 5 s without a leader, and a rotation repeats all live queries | A query of over 4 s on a page that keeps changing its watches |
| D25 | [Early timers](../../bugs/replication/unconfirmed-clock-fires-timers.md) | Fixed | A reading of the monotonic clock for each frame | Two nodes whose clocks have always differed. [The rule that was built](../../bugs/replication/timer-early-after-correction-of-two-clocks.md) delayed correct timers by an hour |
| D26 | [`vatline test`](../../bugs/tools/failed-assertion-in-task-handler.md) and [closed output](../../bugs/tools/closed-output-is-success.md) | Fixed | Tests that passed wrongly now fail | |
| D27 | [The record's `clock`](../../bugs/record/clock-reverses-sequential-calls.md), and [calls after their timeout](../../bugs/transactions/held-call-gets-new-timeout.md) | Fixed | A quick restart is ready up to 0.75 s later | Calls that are closer together than their clocks agree need a commit wait, which was not built or measured |
| D28 | [Values that change](../../bugs/clients/repeat-after-acknowledgement.md) | Fixed | Results of `undefined` are stored, so such a call logs and sends about a fifth more | |
| D29 | [False reports](../../bugs/tools/status-ignores-cut-link.md), and the console | Fixed | None recorded | `status` omits lost vats if the directory is lost with them |

## Security

| | Kind | State | Cost | What remains, and what was tried |
|---|---|---|---|---|
| D30 | [Secrets in logs](../../bugs/secrets/logs-show-sessions.md) | Fixed | Two keyed hashes for each logged id | The operator's record shows the numbered ids of the client libraries |
| D31 | [Callers without a token](../../bugs/secrets/gateway-routes-invalid-tokens.md) | Fixed | One keyed hash for each HTTP request | |
| D32 | The authority of [indexes](../../bugs/runtime/index-gives-excess-authority.md) and [jobs](../../bugs/runtime/job-gives-excess-authority.md) | Fixed | One comparison for each property access. It needs a deploy | |
| D33 | [Replaced secrets keep working](../../bugs/secrets/running-call-outlasts-rotation.md) | Fixed | Up to three lookups for each call. Some salvages need a permit | A node that loses both files of its secrets. A drained node that a rollback [omits with an outdated cluster directory](../../bugs/secrets/failed-rollback-changes-disks.md) |
| D34 | Unsafe defaults of [backups](../../bugs/secrets/default-backup-has-cluster-key.md), [packages](../../bugs/runtime/compiled-class-exposes-private-method.md) and [queries](../../bugs/queries/query-bypasses-attempt-limit.md) | Fixed | Three breaking changes | Active code of earlier releases keeps its rules until the next deploy |

## Crashes, hangs and starvation

| | Kind | State | Cost | What remains, and what was tried |
|---|---|---|---|---|
| D35 | [Too many active vats](../../bugs/memory/active-vats-exhaust-memory.md) | Fixed | Stalled work can continue up to 60 s late. Budgets below 4 GiB cache fewer freed blocks |  |
| D36 | [The memory of watches](../../bugs/memory/http-watch-results.md) | Fixed | A result above 256 KiB is converted twice | |
| D37 | [Clients stay with an isolated leader](../../bugs/clients/client-stays-with-isolated-leader.md) | Fixed | A page of the placement every 400 ms during an outage | |
| D38 | [Hot purchases starve](../../bugs/streams/repeat-loses-its-age.md) | Its scripts are fixed; **its backlogs are open** | Up to 4 MiB of locks and 16,384 records for each shard | [The backlog after a fault](../../bugs/admission/backlog-after-fault.md) is a third as long in the simulator, and `backlog_outlasts_short_fault` and `strict_fault_tests` each pass in some runs. No fix was built for the latter, the shares in a lasting overload, or slow writers beside wide queries |
| D39 | [A call exceeds its limits](../../bugs/memory/race-search-exceeds-limits.md) | Fixed | Millions of concurrent accesses end with `limit_exceeded` | Only the command checks that the engines fit the budget |
| D40 | [Tasks](../../bugs/messages/task-steps-depend-on-input.md) | Fixed | Inputs have at most 97 levels. It needs a deploy after `upgrade finalize` | |
| D41 | [No vat after a change of shards](../../bugs/directory/recreated-shard-stops-vat-creation.md) | Fixed | None recorded | Spares that 0.4.0 has already left on a deleted shard |
| D42 | [Large calls](../../bugs/admission/large-commit-starves.md) and [quiet vats](../../bugs/admission/quiet-vat-refused-for-permits.md) | Fixed | Younger large commits are refused for about one commit time | A transaction whose parts take over 20 s to arrive. [A longer timeout was not enough](../../bugs/transactions/slow-upload-never-commits.md) |
| D43 | [Deploys and backfills that never end](../../bugs/deploys/backfill-omits-idle-vats.md) | Its scripts are fixed | One more read for each election. A backfill that sends is slower while calls overload the handlers | A class count above the number of objects (K11), which no known fault causes |
| D44 | [A full spool](../../bugs/backup/full-spool-leaves-calls-unanswered.md) | Fixed | A shard commits fewer turns while its log is behind | Each restart admits a few calls, which can time out |

## Other promises, and the tests

| | Kind | State | Cost | What remains, and what was tried |
|---|---|---|---|---|
| D45 | [Buckets, volumes](../../bugs/backup/ordinary-buckets-and-volumes.md) and [networks](../../bugs/network/listeners-miss-ordinary-clients.md) | Fixed | S3 must accept SHA-256 checksums | Only mocks of S3 ran |
| D46 | [Browsers](../../bugs/clients/browser-connections.md) | Fixed | The fifth tab polls | Six tabs on plain HTTP, which has no Web Locks. A shared connection was not tried |
| D47 | [The write limit](../../bugs/runtime/write-limit-counts-replaced-writes.md) | Fixed | One more hash table insertion for each access of a collection | |
| D48 | [Commands and examples](../../bugs/tools/stale-examples.md) | Fixed | None | The examples of `cargo`, Helm, the simulator and `vatline-faults` do not run in CI |
| D49 | [Partitions dropped no packets](../../bugs/testing/partitions-dropped-no-packets.md) | Fixed | None | |
| D50 | [Tests that fail now and then](../../bugs/record/drain-test-expects-empty-spool.md) | Fixed | None | Two tests of memory each failed once at a load average above 80, without a known cause |
| D51 | [Weaker checks](changed-tests.md) | Fixed, but for the tests of overload | None | Several simulator tests allow a minority of seeds to miss a limit, and list that as a known issue. The debug assertions of `quinn-proto` stay off |
