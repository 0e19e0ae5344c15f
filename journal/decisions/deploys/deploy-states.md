# The states of a deploy, and who drives them

## Problem

A class may have objects of at most two generations. So something must know that a backfill has ended, make later deploys wait
for that, and run a migration on the stored objects before it is deployed. Until now a deploy was one request of a few seconds.
A migration of 130,000 entries was accepted although it could not commit, and every method of its object then failed.

## Where the state is

| Option | Verdict |
|---|---|
| Derive it from the bundle and the counts at each deploy | Rejected. Every code edit would need a leader in every vat |
| A field of the map's `Deploy` record | Rejected. A pause would send up to 8 MiB to every node, and make each install the code again |
| A `Migration` record that changes in the same version of the map as the deploy | **Chosen.** It also lists the source and target columns, so no node decodes a bundle on its protocol thread to retire one |

`Checking` is not stored. A dry run writes nothing and no invariant depends on it, so a failover has nothing to clean up.

A backup stores only whether the backfill was paused. Its catalog is read again after the cut, so a `Stable` in it could be newer than the rows.
A restored cluster therefore counts again. The manifest's checksum covers a postcard encoding, so the new field is omitted when it is absent, and old checksums hold.

## Why no class gets a third generation

1. The directory stores a deploy only on top of the one for which it was planned, and an ordinary one only in `Stable`.
2. Its leader records `Stable` only if every vat of that same map is finished.
3. A vat is finished when its source counts are 0, the retirement of the sources is committed in it, and the attempts that were prepared before are decided.
   That is the search that already guarded the removal of a class.

The first sketch retired the sources by a question at the end of the backfill. It had two gaps. A vat that is created later can have a leader
that has restarted and never heard the question. And a refused hotfix that drops a class reinstates all its columns, including a source that some vats had
already reported as finished. Now each node retires the sources as soon as its map has them, and again after every reinstatement.

## A request that can last for an hour

| Option | Verdict |
|---|---|
| One long request, with a second one for progress | Rejected. After Ctrl-C the deploy would still take effect, minutes later. The client's timeout could not tell slow from stuck |
| The client runs the steps, and sends a short deploy at the end | Rejected. `vatline test` and the simulator would each need a copy of them |
| Repeat the whole request twice a second | Rejected. Each copy has the bundle, and repeats the plan and the search for messages |
| The node answers with its progress after 500 ms, and proceeds only while the client continues it | **Chosen** |

The dry run's id derives from the request's. So when its node fails, a repeat on another node finds the leaders' progress.
Surveys repeat at an eighth of the time so far, between 20 ms and 1 s, so a small backfill ends promptly and a large one costs one message a second for each node.

## Decisions about behavior

- **A hotfix and a revert keep a pause.** An operator who paused wants to look at the repair before it reaches every object.
- **Their dry run omits unavailable vats,** after 3 s without progress. Requiring `--check-limit 0` would also drop the check of all other vats, in the deploy that is written in the greatest hurry.
- **Objects of an earlier release need a confirmation only if the dry run changes one.** Counts cannot tell: those releases kept outdated objects in the current generation.
  A sample cannot tell either, so that dry run ignores `--check-limit` unless the operator confirms.
- **`vatline dev` chooses the mode itself.** It waits for a healthy backfill, and otherwise deploys a hotfix. Falling back to a revert was a wrong guess: a further step can have the same declarations, and the remaining objects then [skipped both steps](../testing/deploy-testing.md).

## Tests under faults

The `deploy` fault is a planned operation, during which no request may fail. Killing leaders within it would have removed that check, so `interrupted-deploy` is a fault of its own.
The load's 32 accounts are upgraded by their own calls at once, so it adds 3,200 idle objects with a slow `migrate`, and pauses the backfill between its steps.
In the first run (debug build, 5 nodes on 4 shared cores), 3,093, 2,789, 2,722 and 2,699 objects remained at the four interruptions, and no check found a violation.
