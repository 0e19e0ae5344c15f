# The simulator guessed no rows, left drains unfinished, and failed some correct runs

**Found by** reviewers, which are models (D51), and by the seeds that changed with the first fix.

| Gap | Fix | Check |
|---|---|---|
| No random program declared its objects, so no seed committed on a [guessed row](../../decisions/transactions/guessed-rows.md) | Three of four do | `seeds_keep_every_promise_and_reach_every_counted_path` requires right and wrong guesses: 671 and 3,985 in 400 seeds. Seed 0 catches `guess-not-validated` |
| `Drain` sent six requests within 8 s | It repeats them until the node is removed, and the final checks of `run_seed` wait for that | The same test requires removed nodes: 28 in 400 seeds |
| `mutations/run` ran only seeds, also for the bugs that only a scenario catches | Ten patches name their scenario | See below |
| No scenario caught `no-phantom-validation`, and the first seed that did was 1,421 | `insert_that_commits_between_a_scan_and_its_prepare_is_no_phantom` | It fails with that patch |
| Each background job loaded a new engine | Engines are reused, as in the server | `--effects --seed 300015` takes 23 s instead of 172 s, on a busy machine |

## Seeded bugs

All 31 were caught, on 6d5aa8e8 with the fixes above. To save 31 builds, one binary had them all, each behind an environment variable. The script `run` itself was not run.
Seeds caught 20 by seed 25, `mirror-forgets-copies` at 77, `no-horizon` at 434, `record-forgotten-early` at 443 and `no-phantom-validation` at 1,421. The other 7 were run only on their scenarios.

## Correct runs that failed

| Run | Cause | Fix |
|---|---|---|
| `--effects --seed 300015`: a step is unanswered | The outbox holds 4 messages, and a job sends up to 64 at once, so the step is refused while jobs run. Each visit took a background job of up to 50 ms. The run passes after 90 s, and with the default outbox | With an outbox that small, the timeout of a step starts again if 64 messages were delivered within it |
| `--effects --seed 930000003`: a job is still running | The same slow visits, at 20 to 60 a second until the end | The same rule for the final check. A stuck job still fails once the others have ended |
| Seeds 52 and 327 of `--two-old-copies` | The return of a current disk discards the replicas on the node's copy. That took a second replica of a timeline: once because both nodes returned, and once because the other's replica was not repaired yet | If both have run on their copies, one returns, after the other has each of their shared timelines again |
| Seed 49 of `a_rollout_that_follows_readiness_…` | The directory had moved a timeline off the stopped node, and the test expected its replica there | A settled membership without that host excuses it |
