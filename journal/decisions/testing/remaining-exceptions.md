# Exceptions and leads that remain

The `review3` reviewer, a model, compared the promises and the testers' leads with the code, the tests and this journal.

## Exceptions that only the documents or this journal had admitted

Each is now a known issue. Its script shows it, and passes without the trigger. No fix was built.

| Script | Why it remains |
|---|---|
| `applications/discarded_execution_logs_torn_read` | Only validation shows that reads were inconsistent, and it follows the execution. A fix exists: publish the lines of the validated execution only. It would have to carry them through sequencers and recoveries, and would hide those of a call that never finishes. [Fixed later](../../bugs/record/console-shows-torn-read.md) |
| `applications/no_outcome_without_majority` | [The lost majority may have either outcome](../../bugs/transactions/outcome-without-majority.md) |
| `history/stalled_message_blocks_channel` | Send order is promised for each pair of vats. Running the later message breaks it, and so does a dead letter that is retried. So order and progress exclude each other here |

## Leads

| Lead | Result |
|---|---|
| Silent sockets before a handshake | [Reproduced and fixed](../../bugs/memory/silent-connections.md) |
| Column names have no cost | True, and fixed: they count toward the cost of a step. Test: `column_names_count_toward_the_step_cost_and_not_the_commit_cost`. The effect on real steps was not measured |
| A restore silently undoes `replaceRef` and `revoke` | True, since the backup cannot know of them. The command now [warns](../../bugs/secrets/restore-revives-tokens.md#revocations-by-the-application) |
| A drain removes a running node after a brief failure of the copy | [Reproduced and fixed](../../bugs/record/drain-removes-node-without-copy.md) |
| An interrupted drain of a dead node blocks `skip_to_end` | [Reproduced and fixed](../../bugs/record/inactive-node-blocks-skip-to-end.md) |
| The console's count of dead letters confirms no leadership | [Reproduced and fixed](../../bugs/tools/console-miscounts-dead-letters.md) |
| A `timeline move` of 0.2.0 has no id | [Reproduced, and a known issue](../../bugs/directory/late-copy-reverts-deploy.md) |
| A former copy of a disk refuses to be a third voter | [Reproduced and fixed](../../bugs/disks/former-copy-refuses-new-vat.md) |
| A copied disk trusts the snapshot of a stale replica | [Reproduced and fixed](../../bugs/disks/copy-trusts-stale-replica.md) |
| Waiting repeats of one id and uploads of parts have no bound | [Reproduced and fixed](../../bugs/memory/uploads-and-repeats-without-bound.md) |
| The end of an upgrade overwrites the phase of a fetching query | [Reproduced and fixed](../../bugs/queries/query-hangs-after-failed-upgrade.md) |
| Old copies of two disks from one stop, beside a third replica that has been down since | [Reproduced, and a known issue](../../bugs/disks/two-old-copies.md) |
| A copy from before the cluster's founding, beside an empty disk, founds the directory again | Not reproduced on three nodes, in one run each before and after [the fix](../../bugs/disks/empty-disk-confirms-old-copy.md). The copy had its permit and its log's witness, and the third node first its own data and then none. The directory stayed unavailable. A founding needs all nodes, none with a replica, and half of them with a permit |
| `status` does not show a copied disk that waits for a voter that it has not met | True by reading. [It now counts no such replica](../../bugs/disks/empty-disk-confirms-old-copy.md), if its own log names that voter |
| A replaced token committed after `rotate token --finish` | [Reproduced in two ways](../../bugs/secrets/rotation-trusts-restarted-node.md). One is fixed, and a call that is already running is a stated limit |
| A salvaged count disagreed with its entries | [Reproduced and fixed](../../bugs/backup/salvage-applies-branch-after-gap.md) |
| A call that the watchdog had ended got no outcome | [Reproduced and fixed](../../bugs/runtime/watchdog-failure-without-outcome.md) |
| A late upgrade of a failed round counts for the next | [Reproduced and fixed](../../bugs/queries/late-upgrade-ends-next-round.md) |
| A salvage has objects of neither generation | [Reproduced and fixed](../../bugs/backup/salvage-has-forgotten-generation.md) |

## Gaps without a script

Each was found by reading, and nobody has reproduced it.

- After `node accept-rollback`, a vat may [apply a branch without its predecessor](../../bugs/backup/salvage-applies-branch-after-gap.md#what-remains).
- `directory/src/migration.rs` reads the class counts of all led vats in one step, which may stall a node with very many.
- Admission does not count pending console lines, and a large response to an outcome request can still close a slow connection.
- Queries that fail on a lost vat may count as slow, and so start the limit on queries.
- A migration may pass its check by copying one stale field into another, or through a union without a discriminant.
- A migration with stale values keeps a copy for each `JSON.stringify`, so a long loop may reach the heap limit.
- Uploads of parts are not admitted by age, so a large one can be refused repeatedly.
- A vat that is placed [within a second](../../bugs/disks/returned-disk-loses-new-vats.md) on an empty disk and an unverifiable copy may be lost when the former disk returns.
- A replacement disk of 0.1.0 may [still pass for the first](../../bugs/disks/returned-disks-found-vat-again.md) if no running peer has seen the other disk.
- A node that loses its secrets [before its first start on this release](../../bugs/secrets/lost-secrets-file-revives-token.md) may serve older ones.
- An initializer that a field gained under 0.1.0 or 0.2.0 may [precede an older step](../../bugs/deploys/late-initializer-precedes-old-step.md).
- A hub or relay that stalls may [never be degraded](../../bugs/network/stalling-mirror-is-never-degraded.md).

Testers, which are models, saw each of these at a6e7f8a. Nobody has traced them.

- Once, a query in a restored salvage timed out for 40 s. [Further restores](../../bugs/backup/salvage-applies-branch-after-gap.md#search) did not repeat that.
- With syncs of 800 ms in a hot vat, calls got `timeline_unavailable` although every node ran.

In 1 of 39 runs, an earlier version of a test [reported three unlisted partial payments](../../bugs/backup/salvage-halves-payment-of-healthy-vats.md). That test had a bug, which is not confirmed as the cause.

## The testers' loads

One run each, on a release build of 71c9438 at a load average near 100. None had a violation.

| Load | Arguments | Work |
|---|---|---|
| `storage_faults_load.py` | Seed 8301, 120 s, 5 nodes, no loop devices | 2,923 writes, 66 faults of 13 kinds |
| `backup_load.py` | The defaults | 16,279 calls, 10 restores |
| `rotation_load.py` | Seed 8302, 60 s, `--faults` | 5,540 commits, 43 interruptions |
| `revocation_load.py` | Seed 8303, 60 s, `--faults` | 12,613 commits, 19 faults |

`scripts/demo.sh` passed at 36dc93e, built without LTO. `scripts/test-with-sanitizer.sh` passed its 241 tests at 3929c19.
