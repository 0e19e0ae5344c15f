# The backfill and the dry run are one paced scan

## Problem

An object was upgraded only by an access. So an idle one could skip deploys, and no deploy ran `migrate` on stored data
first: a migration of 130,000 map entries was accepted, exceeded the commit limit, and made every method of its object fail.
Both fixes need to visit every object of a class, on any number of vats, while calls continue. The target is Furlong's
2 million rights in 60 s on 9 nodes, which is 3,700 upgrades per second and node.

## Design

`transaction/src/scan` sweeps the led vats with a cursor, and reads the object rows of at most 32 at a time, in pages of 128.
A `ScanJob` turns each object into tasks for the executor, of which at most 128 run. `migration/` has the two jobs.

| Question | Choice | Rejected, and why |
|---|---|---|
| Durable progress | The class counts. A new leader reads the rows again and skips upgraded objects | A cursor row misses the objects that outdated code creates behind it, so the counts are needed anyway |
| New leaderships, late objects, retries | The sweep repeats, after 100 ms or 100 µs per led vat | A queue of vats needs a hook in each path that changes a count |
| Objects per transaction | One. The upgrades of a step share a log entry, and those of a pass share an outcome row | In a batch one failure aborts its neighbours, limits apply to the sum, and one hot row takes all into a stream. Not built: see the rate below |
| Priority | Steps of 250 µs. The next starts after 7 times the cost of the last, or after 32 times if turns are queued | The fair queue shares time between vats, so 32 scanned vats would get 32 shares, and it refuses work under overload |
| A failed upgrade | It is refused, and stores nothing. The vat's next pass follows after 0.5 s, doubling to 60 s | An abort stores an outcome, an error and a turn for each retry |
| Who starts it | The directory's leader, with a lease of 5 s | From its own map, a vat that returns after a hotfix would run the faulty `migrate` on all its objects before it hears of the fix |
| Reads of the dry run | A query's snapshot | On guessed or torn rows, a failure that no state causes could refuse a deploy |
| Slow migrations | No task starts while two are in the background lane | They would take every thread from calls |

A vat counts as checked only if one leadership lasted for its whole pass. That pass starts after a majority has confirmed the
leader, and after the attempts that were prepared then are applied. Snapshot reads confirm the leader too, but a deposed leader
whose rows have no object makes none. The backfill omits this wait: the counts lead to another pass, and one attempt in doubt
would otherwise stop a whole vat.

An upgrade that fails in a stream's sequencer, or with a footprint that commits in parts, still stores its abort.

## A wrong guess: unvalidated failures

The first version refused a failed upgrade without validating its reads, on the assumption that the next pass would correct a
false failure. But a node keeps its copy of a hot row for 60 s, and only a failed validation refreshes it. Under a fault load on
real processes, a `migrate` that read a hot parent saw its header of two deploys earlier, and the backfill stalled for 60 to 120 s,
in 2 of 2 runs. 700 simulator seeds had passed, because no step of their application depended on a value that it read from
another vat. A failure is now reported only from the root's current rows or from a snapshot, and that application throws on a
stale serial number.

## Measurements

`scripts/measure-backfill.sh` with `CLUSTER_SIZE=3 SCALE=0.02 RATE=1000`, once, with a development build on 4 cores that
tests were using too: the dry run of 40,000 rights took 5.1 s and the backfill 6.2 s, each including the compilation, with no
violation. That is 2,150 upgrades per second and node. The purchase p99 was about 100 ms in all phases because of the other
load, so the run says nothing about latency.

At full scale, with a quarter of the protocol thread (commit dcecb896): a release build, 9 nodes on an idle 32-core EPYC, 20,000
transactions per second, three runs and no violation. The p99 is that of purchases in the median interval of 2 s.

| Phase | Seconds | p99 in ms |
|---|---|---|
| Before | | 11.3, 11.3, 11.8 |
| Dry run | 33.1, 32.0, 31.0 | 17.4, 18.4, 17.4 |
| Backfill | 32.4, 32.2, 30.5 | 20.5 in each run, and 24.6 in the worst interval |

That meets the 60 s, and misses the latency target: 1.8 times instead of 1.5. The guess that a call only waits for one step at
each hop was wrong, since 250 µs per hop cannot add 9 ms. The dry run logs nothing and adds 6 ms, so the disk is not the main cause.
By reading, it is `server/src/pacing.rs`: above a utilization of 0.5, and again above 0.75, the event loop pauses for longer, and
every hop pays for that. So the share matters, and shorter steps would only add log entries.

The share is now a seventh. A linear extrapolation gave 53 to 57 s and 1.46 times. The same measurement at 7583e8e1:

| Phase | Seconds | p99 in ms |
|---|---|---|
| Before | | 11.3, 11.8, 9.7 |
| Dry run | 56.0, 53.1, 55.1 | 16.4, 15.4, 14.3 |
| Backfill | 53.5, 49.4, 53.6 | 19.5, 17.9, 18.4, and 23.6 in the worst interval |

That is 1.73, 1.52 and 1.90 times, so **the target is still missed,** and the extrapolation was wrong: 43% less share removed only about 15% of the added latency.
Most of the cost comes with any scan, which fits a threshold such as the loop's pause, but we have not traced it. The seventh is a constant from this one load. Not built: a share
that follows the loop's utilization. It would also be faster on an idle node, and needs that figure as an input of the core.

## Tests

`tests/scenarios/migrations.rs` and `simulate --migrations` run a TypeScript application whose objects record each of their steps.
Its migrations call another vat, write a hot cell, send messages, upgrade a peer and need the background lane. Before the final
reads, a deploy changes the revision that a step records, because a read would otherwise hide an object that the backfill missed.

The first operator model repeated a pending deploy instead of continuing it. Each repeat restarts the progress timeout, so four
scenarios with a stalled backfill or an unavailable vat never ended. The Rust client continues it, and so does the model now.

Four seeded bugs checked the scenarios: no confirmation before a pass, a vat counted as checked when its leadership ends, no
second page of entries, and no yielding to calls. The first and the third passed at first, and all four fail now. The leader's
followers are now partitioned from it instead of stopped, and the ill-typed entry is no longer the last of its collection.
