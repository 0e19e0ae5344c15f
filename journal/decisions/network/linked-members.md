# Linked members

## Problem

A batch of [group commit](../disks/group-commit.md) is one attempt over the participants of all its members, and the next batch
waits for its decision. On 600 machines at 1,200 hot purchases a second, a batch had 78 members and about 200
participants, and took 65 ms. Every hot purchase waited for the slowest of 200 nodes, twice. In the simulator's
[peak scenario](../performance/large-cluster.md#a-simulator-that-can-collapse), removing all other load from the hot leader lowered
its utilization from 96 to 51% and left the median at 71 ms. So the width of the batch was the cause, not only the leader.

## Options

| Option | Estimate or result | Verdict |
|---|---|---|
| Pipeline batches, and let the hot timeline hold back only its vote | Estimated p50 / p99 of 50 / 85 ms in the simulator. The protocol is unchanged, but the slowest node of any outstanding batch still stops all later ones | Not built |
| Run the queue on another node than the hot leader | Relieves that machine and leaves the width | Not built |
| Let the hot timeline decide alone | One round less, but its loss leaves every member in doubt, which breaks promise 5 | Not built |
| A Paxos instance for each member, accepted in order | A recovery can abort one member and commit a later one whose serial number depends on it | Unsafe |
| A growing stream of batches as one instance | Pipelines for free, but it holds the hot row for good, so no ordinary batch could run between | Not built |
| Members prepare first, and a batch links them | Below | Chosen |

## Design

Serial numbers have no gaps, so whoever takes one must commit, or take all later ones with it. A member therefore takes
its number last, when every other participant has voted.

1. The root executes on a copy of the hot row, and prepares every timeline but the hot one. They vote to the root.
2. The root sends the member to the hot leader, with two digests for each prepared timeline: of all its work, and of
   everything but the written values.
3. The hot leader executes again. If a second digest differs, it refuses the member, whose next try is ordinary. If
   only a first one differs, the new work becomes an amendment. That is how the serial number reaches the license.
4. It prepares one batch, whose descriptor lists the members and their amendments. Three fixed timelines accept it.
5. Each root passes the decision and the amendments to its participants.

A participant does not know which batch its member will join, so it recovers under the member's name. The acceptors treat
a batch and its members as one instance; `crates/commit/src/lib.rs` has the rules.

It takes 19 one-way trips instead of 17, and only 6 of them, among fixed nodes, are serial.

## Measurements

`vatline-simulator --peak 600`, seeds 0 to 2, with temporary switches in one binary:

| Variant | Hot purchase p50 / p99 ms | Other turns of the hot timeline |
|---|---|---|
| Neither aggregators nor links | collapse, 100 / 405, 97 / 477 | collapse, 39 / 191, 32 / 280 |
| Aggregators | 72 / 125, 71 / 116, 69 / 117 | 13 / 45, 11 / 26, 10 / 30 |
| Aggregators and links | 48 / 91, 45 / 83, 44 / 83 | 11 / 42, 10 / 23, 9 / 26 |

A purchase without the hot cell took 15 / 38 ms in all of them.

| Real machines with one core, p50 / p99 ms | Ordinary batches | Linked |
|---|---|---|
| 600 nodes, Furlong at 50,000/s | 113 / 270 (60 s, f018ecd) | 67 / 251 (600 s, 2d529ca) |
| 150 nodes, 12,500/s with 1,000 hot purchases/s | Not measured | 34 / 87, 36 / 90 |
| 150 nodes, `bench hot-object`, 1,200/s | Not measured | 32 / 49, 31 / 56, 29 / 47 |
| The same, 4,000/s | Not measured | 86 / 687, 29 / 62, 35 / 98 |
| 30 nodes, `bench hot-object` | 69 / 158 at 4,000/s | 30 / 57, 27 / 53 at 1,200/s |

The first row also includes the other changes in [large-cluster.md](../performance/large-cluster.md). Each run of `bench hot-object`
has a new hot timeline on another machine; we did not examine the one with 687 ms. **On 600 machines the p99 barely
moved,** although the simulator had promised a third less. The hot leader was saturated there, by bytes that linking added.

## Costs

- **Frames.** Members no longer share prepares. With 60 simulated nodes at 4,000/s, linking saturated every node
  (767 / 1,786 ms against 90 / 159). So a timeline links only below 50 requests a second per node, and from 24 nodes.
- **Bytes.** An amendment is the root's whole work, about 540 bytes, and the hot leader sends it five times.
- **Locks.** A member holds durable locks while it queues. When the hot timeline is lost, each needs a recovery.
- **Promise 5.** The acceptors are not participants, so the loss of any two of them locks the hot row.

## What went wrong

| Mistake | Found by | Fix |
|---|---|---|
| We argued that an acceptor need not check whether it has forgotten a member. It then accepted the delayed vote of an aborted batch, and a client would have been told of a commit | The [model](../transactions/commit-model.md), within 15 minutes. 2,000 simulator seeds had passed | It refuses ballot 0 if any member is closed there |
| A deposed linker could name a batch whose vote was never committed, while its successor linked the same members again | Reasoning, before the first run | Its recovery waits for its log |
| A participant's new leader recovered its members at once, which aborted their batches | The transfer scenario: 1.05 s instead of at most 0.2 | It waits 200 ms, and a linker repeats a rejected ballot at once |
| After a failover, hundreds of members recovered one batch, each with its whole descriptor. One acceptor was 100 times overloaded | The peak scenario | An acceptor names a batch to one member per 100 ms, and old members are refused instead of linked |
| To cover a lost reply, roots repeated late members every 400 ms, and batches timed out after 200 ms | The peak scenario: a paused leader's successor never caught up | Both were removed |
| A queue reserved a row that its own linked member had locked | The majority-loss scenario | Such members are ejected at once |

## What to try next

Amendments have since become patches, and timeouts follow the queue; see [backlogs.md](../admission/backlogs.md).

- Let aggregators take turns by the hybrid clock, so that one holds a member for 2 ms instead of 5.
- Let acceptors accept batches in order, so that the next need not wait for a decision. That saves about half a period.
