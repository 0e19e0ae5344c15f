# Group commit

After a hit release one catalog is in 30% of the purchases. A lock that is held across a commit allows a few hundred
commits per second, and the goal is 12,000 through one plain object. [execution-and-conflicts.md](../transactions/execution-and-conflicts.md)
has the design of a batch; this entry has its measurements.

Unless a section says otherwise, figures are from 9 nodes on 12 cores and one disk, with the generator on 4 more, built
without LTO. The 32-core machine was shared, at a load average of 13 to 40, and that caused some of the worst runs.
Variants ran alternately, three times each, from one binary with temporary switches. Each cell lists all three runs.
No run had a verification failure.

## The alternatives

`bench furlong --scale 0.05 --hot-fraction 1 --duration 4 --timeout 2`. The lock queue is the same system with no row ever
marked hot. Frames are all those of the hot leader, including its share of the other traffic, per hot purchase.

| Mechanism | Hot purchases/s offered | Committed | p50, ms | p99, ms | Frames |
|---|---|---|---|---|---|
| Lock queue | 120 | 118 | 3.5, 4.2, 4.1 | 10, 12, 15 | 31 to 32 |
| Lock queue | 240 | 226 | 5.9, 6.8, 5.8 | 24, 35, 24 | 34 to 36 |
| Lock queue, with or without the one-round commit | 1,200 | under 1 | timeout | timeout | |
| Group commit | 1,200 | 1,186 | 10.5, 8.8, 10.2 | 18, 15, 16 | 11 to 13 |
| Group commit with the one-round commit | 1,200 | 1,186 | 8.2, 9.6, 7.5 | 15, 17, 13 | 10 to 12 |
| `Counter` | 1,200 | 1,186 | 4.6, 7.7, 7.3 | 8, 22, 24 | 14 to 18 |
| Group commit | 4,000 | 3,755, 3,454, 3,876 | 33, 42, 28 | 209, 682, 82 | 3.3 to 3.5 |
| Group commit with the one-round commit | 4,000 | 3,841, 3,844, 3,889 | 24, 63, 18 | 128, 244, 58 | 3.0 to 4.1 |
| `Counter` | 4,000 | **168**, 3,869, 3,856 | timeout, 14, 12 | timeout, 60, 105 | 4.6 to 5.1 |

- **The lock queue** does not level off at its capacity. It collapses: the hot leader's thread is saturated, a commit takes
  thousands of attempts, and unrelated turns of that node time out too.
- **`Counter`** has the lowest median, since no purchase waits for another, but it has no limit check and no serial number.
  Each purchase is its own attempt at the hot timeline. One run at 4,000/s collapsed, with 26 attempts per commit and 558
  `timeline_unavailable` aborts. Its cause was not found; the machine's load average was 31. Four later runs, at
  6069ac0, had a p99 of 21 to 43 ms.
- **Group commit** costs about 3 ms more than `Counter` at 1,200/s and needs no change to the application, so it is the
  default, and `Counter` remains for code that commutes.
- **The one-round commit** makes each timeline its own acceptor: the executor decides when every vote is durable. It saves
  one replication round, which is about 1.5 ms of the median, and does not rescue the lock queue. Its price is promise 5.
  A vote that exists only in a timeline without a majority may be `Prepared`, so nobody may abort, and the other
  participants keep their locks until that timeline returns. One lost payee would thus stop every purchase of the hot
  catalog. That follows from the protocol and was not measured. Commit 8ab48b8 has the patch and db589b8 reverts it. It
  leaves recovery as it is, so under a lost majority the simulator reports an acknowledged commit that was lost.

## From collapse to 1,200 per second

These steps were measured on 30 one-core machines, about 80% busy, at 15,000 transactions/s with 1,200 hot purchases/s.

| Symptom | Cause | Change |
|---|---|---|
| The first version collapsed: 2.7 to 4.4 attempts per commit, most purchases unanswered | Members that had not caused their batch's abort were sent to the plain lock after three ejections. A member's reservation ended at its prepare, so writes and repeated calls came in before the retry. Each repeat of a call became its own member | All three were fixed: 1.08 attempts per commit |
| Only about 950/s | A batch was capped at 8 ms of execution | Members execute in slices during the previous commit |
| 32 contended accounts formed a convoy | Each row had its own queue | Queues of rows that are used together merge |
| With the hot object as the target, 1,400/s at 12,000/s offered | Refused calls left gaps in the outcome runs, and each lookup scanned all archive rows | A lookup reads one row: 5,800/s |

At 600 nodes on 150 machines, probes from every root and of every participant of a batch made the hot timeline
unavailable: 2,239 aborts and 1,557 unanswered calls in 20 s at 10,000/s. There were none after large batches and
recently queued members stopped probing.

## From 12,000 per second to a p99 below 100 ms

On a quiet 8-core machine with 7 nodes, `bench hot-object` had a p99 of 36 ms at 6,000/s and 118 ms at 10,000/s. It
committed 12,000/s, with a p99 of 270 ms to 2 s. The median was about 10 ms, and the hot leader's thread is 80% busy at
that rate, so a stall of 60 ms takes several times as long to drain. The work was to remove stalls.

| Change | Load | Figure | Without | With |
|---|---|---|---|---|
| All of those below | 12,000/s for 12 s | p99, ms | 58, 1,561, 292 | 26, 73, 24 |
| Leadership transfers spare the attempts in progress | the same | p99, ms | 272, 149, 6,754 | the same runs |
| Checkpoints have jitter | the same | p99, ms | 29, 23, 1,413 | the same runs |
| Early execution with a second hot row | 12,000/s, `--second-hot-object --opposite-orders` | p50, ms | 21, 13, 26 | 13, 10, 17 |
| | | p99, ms | 45, 21, 51 | 23, 18, 36 |
| A call on the hot object joins after its first fetch | 10,000/s, `--target hot` | commits/s | 8,742, 7,870, 8,693 | 9,745, 10,019, 5,429 |
| Early slices of 0.5 ms instead of 2 ms | a burst of 100,000/s | p99 of `other_field`, ms | 54, 54, 54 | 41, 40, 38 |
| | | commits/s in the burst | 15,103, 17,735, 15,511 | 14,808, 20,736, 18,471 |
| Refusal before execution (two runs each) | the burst, `--target hot` | p99 of `other_field`, ms | refused, refused | 82, 208 |
| | | p99 of refusals, ms | 1,477, 542 | 58, 163 |

In the runs with 6,754, 5,429 and 1,477 the generator itself was 200 to 450 ms late.

**Transfers.** The hot leader sheds about 200 leaderships, and each is a participant of some batch. The first guess was
that it is enough to transfer a timeline only while it has no locks. The stalls remained (p99 715 ms in one run), because
prepares also arrive while the old leader drains. It dropped those, and their batch waited for its 450 ms timeout. Now
it returns them to the executor, which asks the other replicas as soon as the presumed leader says that it does not
serve. In the simulator's transfer scenario the slowest call takes 39 ms; without the returned prepares 722 ms; without
the wait for an idle moment still 39 ms. The wait is kept because a new leader recovers every prepare that it inherits.

**Checkpoints.** The largest spike of the first profiles was not at the transfers but at the first checkpoint, which all
nodes began within 100 ms of each other, also on tmpfs. The profile of the hot leader showed first touches of huge pages,
7 to 9 ms each on this virtual machine, and 67 ms when the buffer of the hot timeline's entries doubled. Jitter arrived
together with 4cad189, which manages the heap on another thread, and after that its own gain is within the noise.

**Early execution with a second hot row** raises the hot leader's utilization, and `other_field` does not gain from it
(p99 8, 6, 12 ms against 12, 7, 5 ms).

**Refusal before execution** gains nothing when the buyer is the target, because the roots are not saturated. A first
version refused only when the root's window was full. With the hot object as the target it never was: the calls waited
in the admission queue instead, until the node refused every kind of call.

## What the scenarios found

| Scenario | Fault | Fix |
|---|---|---|
| A participant loses its majority | 2.4 s later a call still took 520 ms. Another participant sent its vote to an acceptor's failed leader, and nothing waits for an answer to a vote | A prepare names the acceptors' leaders: 21 ms |
| The same | Every participant of an interrupted batch started its own recovery ballot | Only the hot timeline does. The slowest call of that variant fell from 2.06 s to 1.56 s |
| A queue outgrows the timeout of its members | Each expired member cost a round of reservations, so all members expired and nothing committed | They are ejected before the reservation |

In simulated time, at 1,000 calls/s on 41 nodes, the slowest call takes 22 ms while group commit turns on, 22 ms among
readers that a writer interrupts, and 37 ms among small transactions that one on 40 timelines interrupts.

## Where it stands

At 45f02c7, with 12,000/s offered:

| Target | Committed per second | p99, ms | p99 of `other_field` | p99 of `quiet_timeline` | Frames per sale |
|---|---|---|---|---|---|
| Buyer | 12,030, 12,028, 12,030 | 16, 24, 16 | 6.8, 9.7, 6.1 | 2.8, 6.4, 3.3 | 1.2 to 1.3 |
| Hot object | 11,899, 10,648, 11,822 | 82, 2,365, 70 | 43, 51, 35 | 20, 5.6, 3.7 | 0.4 to 1.1 |

Two goals are missed. Other turns of the hot timeline have 1.5 to 2.4 times the p99 of a quiet one instead of at most
1.5, because they share a thread that is 80% busy. With the hot object as the target, 12,000/s saturates its leader. It
still executes each call once only to learn which rows to fetch; fetching the objects in the arguments first would save that.
