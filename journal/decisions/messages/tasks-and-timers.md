# Tasks and cancellable timers

## Problem

Charging a card needed a handwritten queue with leases and a polling worker. In a trial of 2,600 checkouts, 77 orders were refunded after a timeout although their charges
had succeeded. Timers could not be cancelled, so each session timer blocked the renaming of its method for 24 hours.

## The queue is application code

A queue in the transaction layer would need rows, messages, backups and a protocol of its own. Maps, timers, facets and live queries already have all that. The compiler
supplies the source, so that `vatline init` still needs no installed package. Its `static queries` must not count as the application's, or importing it would refuse every unlisted query.

The obvious layout is one map ordered by due time, which workers scan. A scan of a nearly empty map covers its whole range, so each claim would conflict with each
prepared enqueue, and take reservations against checkouts. Instead an enqueue writes one new key and sets a timer of 1 ms, and that timer's turn appends to the ready list. A message would lock its
channel from the vote to the turn. The cost is one more local turn for each task. The list has consecutive positions, so a scan starts after the deleted rows.

The first proposal had `maxAttempts` and an outcome `not_started`. Both can end a task whose effect is unknown, and then nothing ever resolves it. Now a timeout only sends `unknown`, and
the task runs until it has a result.

A worker watches a position and not a boolean. With a boolean, the queue could become empty and fill again between two requests, and the worker would never wake.

## Cancelling a timer

| Option | Outcome |
|---|---|
| A flag that the handler checks | The timer's row stays until it is due, and still blocks deploys |
| The transaction writes the timer's row itself | Its key has the due time, which changes when a sequencer executes the call again, so the branch's locks would not cover it. It also bypasses the check for retired messages |
| A handle row with a random key, whose value is the due time | Chosen |

Applying the deletion of a handle deletes its timer. Firing skips a timer whose handle a prepared attempt has locked. So `cancelTimer` can return the truth.
`Sending.due_ms` became an enum whose first two variants have the layout of the earlier `Option`, so stored prepares need no migration.

One application, `crates/faults/application/effects.ts`, logs and checks its own events in the simulator and on real processes. In 100 simulator seeds, 4,483 calls went through streams, and none failed the check.

## Throughput

`examples/checkout/measure.ts` with 10,000 orders and one queue. Three nodes and the Node.js process shared 4 cores of a machine with a load average near 65, so these are only indications. Runs alternated.

| Worker | Backlog, tasks/s | With concurrent checkouts, tasks/s |
|---|---|---|
| One claim and one report of 64 at a time | 4,468; 4,082; 4,341 | 1,917; 2,049; 2,008 |
| Several batches in each round (chosen) | 4,885; 4,727; 5,863 | 1,821; 2,207; 1,965 |

Every claim of the first version was full, which suggested that round trips limited it. That was right only for the backlog. The checkouts alone reached 2,600 to 3,100 per second, so the cores limit the second column.

An optimized build of 47dcc6f5 with 30,000 orders, on the same 4 cores at load averages of 76, 88 and 107:

| Load | Per second |
|---|---|
| Checkouts alone | 3,414; 3,248; 3,362 |
| Tasks of a backlog | 7,063; 6,825; 6,568 |
| Both at once | 1,998; 2,356; 1,888 |

A queue drains faster than the target of 5,000 tasks per second. With its producers on the same 4 cores it misses that target, and more cores are not measured.
