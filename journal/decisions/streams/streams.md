# Streams: one path for all hot rows

## Problem

On 600 machines a hot purchase took 65 to 76 ms at the median, where the network allows 21. It needed 18 trips and waited
for the previous batch. The path was also fitted to Furlong: [union batches](../disks/group-commit.md) below 24 nodes,
[linked members](../network/linked-members.md) above, and a fallback from each to the other. The [contention benchmark](../performance/contention-benchmark.md)
showed what that costs elsewhere: of 50 shapes, 43 missed the p99 and 24 left calls unanswered.

Three causes explained nearly all of it.

1. **A batch could fail.** One stale copy aborted it, and the next batch was no smaller.
2. **A second hot row was a lock between queues.** Each batch reserved it, fetched it and prepared it.
3. **A linked member had to execute as predicted.** A sell-out or a list index broke the link.

## Several hot timelines

| Option | Trips in the serial section | What decided |
|---|---|---|
| Union batches with a reservation of the other hot rows (release 0.1.0, commit c142fa1) | 9, among all participants | Built and measured: the baseline below |
| A loan for each batch: the second timeline durably lends its rows, and gets them back with the batch's writes | 7, among a few nodes | Not built. Loans from several timelines need an order or preemption, and queued members hold locks that a loan may need |
| A loan for the life of the stream | 0 | Not built. It needs a recall protocol for queries and rare writers, and a second way to fetch the entries of a lent collection |
| Move hot timelines onto the same nodes | 0 | Built in 4346f68, and slower: see below |
| One stream for each hot timeline, visited in a fixed order | 0 | Rejected: the closure of one stream would abort chosen batches of another |
| **Locks belong to the stream** | 0 | Chosen |

The last is a loan without a protocol. Every branch lends its cells to the stream from its vote to its decision, and
branches of one stream do not conflict. A second hot row is then just a row that is always lent, and a caller's warm row needs
no rule of its own. The price is that the sequencer must know the value of a lent row, and that each timeline applies
commits in stream order.

- **The value.** A vote carries a watermark: which of the stream's commits its rows include. We first planned a durable counter
  for each stream and timeline, which would have needed its own garbage collection. Naming the predecessor instead needs nothing
  durable, because a predecessor that is no longer prepared has been applied.
- **Replaying the writes above the watermark** would be quadratic in a backlog. The overlay keeps the last put and running sums
  for each cell instead.
- **Nothing is validated.** The vote returns the rows that differ from the root's copies. So the root's execution only predicts
  which cells are needed, and may run on [guesses](../transactions/guessed-rows.md).
- **Escrow does not survive sharing.** A branch that resets a counter could run before one that holds escrow on it. At first those two
  conflicted even within a stream; see the convoy below.
- **Send order** was the order of the votes, which is no longer the serial order. Swapping the positions of two branches looked
  right, and would have let a message overtake one that was acknowledged before its call began. A commit now sends after
  the latest position of the stream in that timeline, if that is later than its vote.

### Moving them together

Commit 4346f68 moves a timeline to the nodes of its sequencer after 100 shared locks, with the same leader. Two Raft groups still
need an atomic commit, so it keeps the stream. The votes of the other hot timelines then cost the network nothing more than
before, but one core does the work of all of them. Leader balancing was off, because it would separate them again.

| 60 simulated nodes, 12 s | p50 / p99 in ms, apart | Together | Capacity per second, apart | Together |
|---|---|---|---|---|
| Seed 1: 4 hot objects, 15 timelines | 51 / 110 | 79 / 153 | 707 | 780 |
| Seed 9: 3 hot objects, 4 timelines | 54 / 108 | 144 / refused | 2,266 | 1,305 |

Four more seeds did not finish. In the one that we traced, the directory had evened out the moves with other timelines, which the
simulator's client does not follow. That seed has a hot target, the best case for this design, and did commit about 2,450/s at its
peak against 1,957. We did not keep it: it loses where the hot objects are callees, and it moves data for a spot that can cool in seconds.

## Who decides when the sequencer is lost

The model-checked design that we started from closes a stream by Paxos ballots among the sequencer, a witness vat and three
memory copies. We changed two things.

**The witness is the directory.** On 5 nodes, the two nodes outside the hot timeline hold two mirrors and the majority of any
vat that shares only one node with it. Killing them blocks a healthy hot object, whichever vat is the witness. The directory has
five replicas, so it survives any two failures. It is still off the data path: a stream opens, commits and fails over without
it. Backups now include its closure rows.

**There are no ballots.** The quorum of sequencer and mirrors needs none, because the next leader can simply send the committed
batches again. Both other quorums contain the witness, so a write-once row there is enough. The cost is one more blocking
sequence: the directory is lost after it has fenced the mirrors and before it has stored the closure. It commits an entry
before it fences, so that window is about two round trips.

A stream lives for one leadership. Continuing it across a failover would save the attempts in flight one retry, and would
need the overlay and every refusal in the log.

## Overload

| Design | Result on 60 simulated nodes, unless stated |
|---|---|
| The sequencer refuses by the length of its queue | 24 nodes, 4,000/s offered: 0.3 commits/s. The packets of all nodes were the bottleneck, so that queue stayed short while everything timed out |
| A window at each root, cut to 70% when an attempt passes 100 ms | The plain shape's first second took 545 ms, and wide calls starved: one straggler closed the window |
| A window that gains or loses half a call for each timely or late attempt. It starts unlimited, and a retry leaves it | Steady loads were fine. A burst at 3 times capacity collapsed two of four shapes to no commits: the first 200 ms overshot the timeouts, and each timeout made room for a new call |
| The same, starting at 12 calls, and a call keeps its share until it ends | Chosen. Those two commit 63 and 97% of capacity, and recover in 1.7 and 0.9 s |

The second row also suffered from a bug that we first blamed on the window: mirrors send no receipt to the sequencer's own
node, and nothing else did, so calls whose root was there finished only when they were resubmitted after 300 ms. No checker
fails on that. Counting messages by kind every 400 ms showed it.

The chosen window has a cost that we have not traced. Seed 4, whose target is hot and whose root is nearly saturated, had a p99 of
215 ms with the unlimited start, 409 ms with this one at a target latency of 125 ms, and 374 ms at 175 ms. The detection of slow
nodes arrived between the first two runs.

### Windows that fit wide calls and large clusters

Counting messages by kind in a burst of seed 2, which has 24 timelines per call, showed three faults.

| Fault | Evidence | Change |
|---|---|---|
| The window counted calls, so 60 roots started 17,000 branches | Votes took over 200 ms, so live timelines were suspected: 13,000 probes in 500 ms | It counts timelines, and each node starts with its share of one total. That also removed a threshold on the node count |
| A call was refused only after its fetches | 31,000 fetches in 500 ms, for 42 committed branches | A method that has joined a stream enters the window when it first needs a hot row |
| A slow mirror was replaced like a dead one | 324 invitations in 500 ms, and each new stream aborted all attempts of the last | A mirror has failed only if it accepts nothing |

Two smaller changes went with them. An inquiry no longer aborts an attempt that waits in the sequencer's queue. And a branch waits for the
locks of a stream that is ending, where it was refused and retried with reservations. All five were measured together, and with
the arrival of the transaction record, which adds bytes to every submission.

| Seeds 1 to 12 | Lowest commits in a burst | Seeds that recover within 2 s | Highest p99 of a first second |
|---|---|---|---|
| Before | 22% | 8 | 432 ms |
| After | 47% | 11 | 376 ms |

We had planned credits from the sequencer. They would bound only its own queue, and in the wide shapes it was no busier than any other node.

## A convoy of reservations

Wide shapes with resets and sell-outs still degraded for good. We suspected mispredicted footprints, because those were the only
refusals in the first seconds. Printing the life of each slow call showed otherwise.

1. A reset conflicted with the escrow of every branch in flight, failed ten times, and then committed alone under a reservation.
2. That refused some branches. Their retries reserved their other rows, as retries do.
3. Those reservations refused further branches, which could have shared the locks.

Now a retry's reservation belongs to its stream too. And the reset needs no conflict: the sequencer turns an exclusive
addition into a put, a put replaces every later snapshot, and so the next execution checks its bounds against the true value.

| p99 in ms, 60 simulated nodes | Seed 2 | Seed 6 | Seed 8 | Seed 11 | Seed 12 |
|---|---|---|---|---|---|
| Before | 3,090 | 2,361 | unanswered | 364 | 1,205 |
| After | 183 | 140 | 87 | 82 | 110 |

The second row also has shorter relay intervals, the 9-trip ordinary commit and one follower first.

## Pacing

The first version formed one batch for each Raft round trip. That is ten packets every 3 ms, most of a small machine. Batches now
form whenever submissions arrive, and only their log entries are paced, by the same rule as the timeline's other turns. Transactions
without branches wait for the pending batches and then commit directly. Otherwise a popular object that had been hot once would
have stayed in its stream for good.

## Results of `bench contention`

One run per seed. No run had a violation or a lasting collapse. With linked batches, 43 of 50 simulated seeds missed the p99.

| Setting | p99 in ms; target 150 | Commits in the burst, % of capacity; target 80 | Recovery; target 2 s |
|---|---|---|---|
| Simulator, seeds 1 to 12, near 06a1b2e | 107, 167, 70, 374, 99, 178, 75, 86, 94, 60, 147, 119 | 69, 15, 82, 68, 134, 59, 65, 110, 113, 125, 136, 37 | 1.1 to 3.8 s |
| 60 machines at 3ad314c, one hot object | 41 | 51 | 3.1 s |
| The same, seeds 1, 4, 7 and 9 | 146, 297, 121, 241 | | |

These seeds guided the work, so they are not fresh. [large-cluster.md](../performance/large-cluster.md#a-saturated-successor) has a collapse that
none of them showed.

## A key that changed during every fetch

Seed 109 committed 74 of 1,200 calls/s on 60 machines, and 46 in the simulator. Its hot object is the target, and the serial number
is a map key in the buyer's vat. We guessed that the key left the widened range until the call reached the highest refusal score. The
counts showed otherwise: `Uncovered` refusals ended within the first second, and the calls that committed alone had a low score.

1. **The root never completed its prediction.** It read the serial number from its own timeline, fetched that key's entry, and
   executed again. The stream had advanced meanwhile, so it needed another entry. After 8 rounds the call committed alone, which stopped
   the stream. A call now pins the hot rows of an incomplete execution. That is safe, because the sequencer executes it again,
   and every other commit validates its reads.
2. **Concurrent refusals each doubled the range.** The first 11 raised it to the maximum of 512 rows, where 8 were enough. It now
   grows from the width of the refused attempt.

| Commits per second, 60 simulated nodes | Seed 109, of 1,200 | Seed 202, of 1,200 | Seed 208, of 1,200 | Seed 238, of 685 |
|---|---|---|---|---|
| Before, at 87e7177 | 46 | 1,012 | 188 | 121 |
| Only pinned rows | 297 | 1,002 | 1,165 | 666 |
| Only the growth of ranges | 20 | 1,218 | 206 | 106 |
| Both, at 80e54ba | 935 | 1,218 | 1,164 | 666 |

Seed 109 is still overloaded: its root is also the sequencer, and saturates its core at 1,005/s. Seed 102 is unchanged, with a p99 of 823 ms.
Its target is a hot counter, whose root is saturated by ordinary commits.

### Seeds 201 to 250

`contention --seed 201 --count 50` at 80e54ba, on 60 simulated nodes, one run each. No run had a violation. We saw the steady load of these
seeds before the fix, when 9 had an infinite p99: 202, 208, 210, 213, 222, 227, 235, 238 and 239. None has now, but only 4 meet every target.

| Figure | Median | Worst | Worst seed | Seeds that miss the target |
|---|---|---|---|---|
| p50 of calls, ms | 49 | 295 | 210 | |
| p99 of calls, ms | 118 | 700 | 247 | 16 |
| p99 in the first second, ms | 224 | Infinite | 210, 244 | 19 |
| p99 of queries, ms | 89 | 423 | 204 | 11 |
| p99 of other turns in a hot timeline, ms | 27 | 116 | 204 | |
| The same, relative to a quiet timeline | 1.9 | 9.1 | 210 | 35 |
| Longest time without a commit, s | 0.1 | 0.3 | 206 | 0 |
| Frames per call | 41 | 300 | 219 | |
| Log entries per call | 6.1 | 42 | 219 | |
| Capacity, commits per second | 1,687 | 345 | 237 | |
| Commits in the burst, % of capacity | 95 | 60 | 249 | 6 |
| Return to the former p99, s | 1.4 | Not within the run | 224 | 7 |

Seed 224, a counter with resets and sell-outs, commits 99% of its capacity in the burst. We have not traced why its p99 does not return.
The next slowest recovery takes 3.7 s.

### Fresh seeds on 60 machines

One run each at 8b60785, before that fix. None had a violation.

| Seed | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 | 109 | 110 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 113 | 674 | 144 | 100 | 104 | 131 | 283 | 198 | Collapse | 98 |
| In the first second | 200 | 153 | 203 | 135 | 114 | 167 | 217 | 147 | | 55 |
| Other turns, relative | 1.6 | 3.5 | 1.5 | 4.1 | 1.1 | 2.2 | 1.4 | 0.9 | | 1.9 |
| Burst, % of capacity | 141 | 71 | 73 | 129 | 91 | 76 | 153 | 101 | | 137 |
| Recovery, s | 0.8 | None | 1.2 | 1.0 | 1.1 | 1.4 | 0.7 | 1.5 | | 1.3 |
