# Independent test of dry runs, backfills, hotfixes and reverts

A model that wrote none of the code ran this on real processes, from the promises in `docs/upgrades.md` and `docs/deploy-checks.md`.

## Promises

1. Each object runs each migration exactly once, and older code never writes it afterwards.
2. In the state `stable`, no object is behind.
3. A dry run stores nothing, sends no message, creates no vat and prints no console line.
4. A hotfix converts only the remaining objects, and a revert only the upgraded ones, also in a vat that returns later.
5. A deploy waits for a backfill, and ends within its timeout if that makes no progress.
6. `migration status` lists the objects whose calls abort, and no others.
7. A restored backup continues its backfill.
8. Objects of releases up to 0.3.0 get what 0.3.0 gives them.

## The load

Five nodes serve 19 clients for 90 to 120 s. Each version changes the unit between dollars and cents, in a private field, a renamed field, a `Counter` and a
`PersistentMap` of a class hierarchy. Clients transfer through hot objects, undo calls with `tryCall`, send messages and timers, query the total, and create and destroy
idle objects: in streams, in new vats, from timers, and in transactions of 1.8 MB. Migrations call other vats, and count themselves in a ledger by a call and by a message.

Two operators run random deploys, hotfixes, reverts, pauses, failing migrations, and checks of a migration with a wrong factor. Some commands are killed.
Faults kill, pause or partition one or two nodes, kill all, move vats or drain a node. Backups from the run are restored and migrated twice more.
At the end two further migrations run, so that an object that was left behind is unreadable. Then every value and the ledger must equal the model.

| Binary | Complete runs | Answered requests | Deploy commands | Of those, stored | Restores | Wrong values or unreadable objects | Runs with false failures |
|---|---|---|---|---|---|---|---|
| Before the fixes | 6 | 72,190 | 296 | 228 | 4 | 0 | 3 (find 1) |
| With fixes 1 to 5 | 8 | 57,851 | 396 | 263 | 9 | 0 | 5 (find 6) |
| cb36814d, with all | 3 | 16,636 | 127 | 90 | 4 | 0 | 0 |

The checker had two mistakes of its own in the first row. It forgot the objects whose removal had aborted, so three runs have no valid check of the ledger.
Two further runs also showed find 1, and then stopped at a wrong command line.

Each of the three releases also wrote 147 objects that were up to three versions behind. After `migration resume`, with a killed node, and with or without a hotfix,
all values and the number of messages equalled those of access under 0.3.0. A backup of each release with a failing migration and pending timers was restored, and repaired as its errors say.

## Finds

The load found two errors in the status. The wrong values came from reading the planner and asking which deploys have equal declarations and different meanings.

| | Observation | Cause | Fix and test |
|---|---|---|---|
| 1 | A backfill reported intact objects as failed, until the next deploy was refused | `migrate` read a stale copy of a hot row, and nothing validated a failure | Confirm it on a snapshot: `stale_copy_of_a_hot_row_fails_no_upgrade` |
| 2 | After `accept-rollback` or a salvage the state was `stable`, and the next deploy made objects unreadable for good | The vat had returned to before its backfill | `deploy --convert`, which the status names: `the_status_lists_objects_that_return_after_their_backfill` |
| 3 | Under `vatline dev` an object had 0.07 instead of 7 | During a failing backfill, a save with a further step was deployed as a revert | A save is at most a hotfix: `dev_refuses_or_repairs_a_broken_migration` |
| 4 | After a revert, half of the objects had a fee of 1 and half of 100 | The revert of a subclass kept or added a step of its base class | It must match the migration class by class: `a_revert_undoes_exactly_the_steps_of_a_hierarchy` |
| 5 | Every object had 0.05 instead of 5 | A deploy of version 3 waited, a revert took version 3, and the first was planned again as a change of code | Refuse it if any version has changed since its command began: `a_waiting_deploy_is_refused_after_a_revert_with_its_version` |
| 6 | The status listed up to 32,704 of 60,000 objects as failed, and advised a hotfix | `migrate` sent to a slow handler, and `overloaded` counted as a failure | Retry it: `full_outbox_fails_no_upgrade`. The same run then listed none |

For find 2, restarting the backfill after a rollback was the first idea. It covers only the latest deploy, whose steps are still there.
For find 5, refusing only after a revert would miss two concurrent deploys with the same version, of which one overtakes the dry run of the other.
The cost is that the second of two identical concurrent migrations is refused too. Repeating it succeeds.

## Limits that remain

- A field that was removed under 0.1.0 returns with its old value when a deploy declares it again [without an initializer](../../bugs/deploys/stale-value-replaces-initializer.md). That release recorded no removals.
- The messages of a backfill can fill a channel. In the run of find 6, 1 of 13 calls that sent to the same vat was refused.
- A deploy that starts after a revert with its own version is a change of code. No declaration tells them apart.
- A hotfix without the step leaves the remaining objects unconverted, as any wrong `migrate` would.

## Not tried

Power loss and faulty disks, more than five nodes or about 60,000 objects, added nodes, rotations during a backfill, changed enums under load,
and a partition that outlasts a retirement's 60 s.
