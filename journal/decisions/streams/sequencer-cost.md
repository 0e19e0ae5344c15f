# The sequencer's cost per call

## Problem

One thread executes every call of a hot object. The goal was 100,000 calls/s, which leaves it 10 µs for each. **That goal is not met.**

## The roofline

From `perf record` of the hot leader in `bench hot-object`, at 12,000 sales/s and 36 members per batch, after the decisions below. It is one run on a shared machine.

| Work | µs per sale | Is it serial? |
|---|---|---|
| The execution, with its reads | 7.3 | Only the call of the hot object, but the engine cannot resume elsewhere |
| Amendments, the verdict, lock checks and merging the batch | 6.3 | Yes |
| Decoding the submission | 1.1 | No |
| Admitting the attempt, and appending and locking the batch | 2.3 | Yes |
| Applying the batch and recording its turns | 1.9 | Yes |
| Frames and replication | 3.3 | Partly |
| **Sum** | **22** | |

Sockets are left out, because a node with shards has another thread for them. The samples add up to a quarter less than the thread's CPU time in other runs.
So a dedicated shard should carry 35,000 to 45,000 sales/s, and one that only executed 100,000 to 137,000. Both are computed, not measured. Besides, the whole cluster spends about
200 µs on a sale, so 12 cores carry about 60,000/s however fast the sequencer is.

## Decisions

Before them, much of the profile was cache misses on memory that had been allocated long before its use.

**A submission stays encoded in the queue.** It is decoded right before its execution, into memory that the previous one has just freed.

**The footprint of a branch is compared as bytes.** The sequencer encodes the executed footprint. If that equals what the root has sent, the amendment is empty and nothing is
decoded. That holds for every branch that does not depend on a hot value, such as that of a payee.

**The overlay logs a write, and indexes its row only when a later call needs it.** Most rows are not read again while the write is in flight. The log is a queue with hash
chains. The first scan of another timeline indexes all rows, as before.

**A node reports its applied commits every 20 ms,** in one message per stream. There was one message for each branch, so their number grew with the width of the calls. The
protocol is unchanged: it allows any delay of a report.

Samples of the hot shard in `bench furlong --hot-fraction 1`, per 100 samples in the engine on the same thread. Each is one run of 3 s, with about 550 samples in the engine.

| | Before | After |
|---|---|---|
| Decoding submissions and their footprints, and comparing those | 30 | 22 |
| The overlay | 20 | 8 |

The hot leader's whole thread took 53 and 67 µs per sale in release 0.5.0, and 48 and 52 after all changes of this release (`bench hot-object --rate 10000`, 6 nodes, alternating runs
on an overloaded machine). The effect of the merged reports was within the noise on 3 nodes.

## Rejected

| Option | Reason |
|---|---|
| Decode on the network thread | The sequencer would then miss its cache on every allocation, and free them across threads |
| Take the request's digest and the turns' origins from the root | About 2%, for a second way to record a verdict |
| A shorter retention of the overlay | At a high rate, any size that fits the cache is shorter than the way from a vote to the sequencer |

## Open

Only parallel execution can reach the goal. The sequencer would run just the calls of hot objects, about 1 µs each, and give their results to other shards, which execute the
rest. It would then validate those executions in order. A call that aborts after its hot call invalidates all later predictions, so this needs the positions of
`stream/sequencing/positions.rs`, and a model of its own.

Far beyond the capacity, the committed rate still falls. Three nodes and the generator shared five cores of an overloaded machine, in two runs of `bench hot-object` each. Of 25,000 offered
sales/s, release 0.5.0 committed 13,200 and 16,700, and this one 19,300 and 18,000. Of 50,000, they committed 8,600 and 13,000, and 10,000 and 11,400. The generator's retries take
some of those cores, so the cause is not established.
