# The hot shard on 36 machines

## Question

Why does the hot object stop scaling on 36 machines? At an offered 400,000 calls/s, its shard committed 5,358 of 9,600 hot purchases/s at 0.98 cores, and 4,366/s at 600,000/s.
On 12 machines it had committed 7,134/s at 0.57 cores, and [a sale alone costs 22 µs](sequencer-cost.md). So its cost seemed to grow with the number of roots.

## Answer

**It does not. One thread executes every hot purchase whole, at 84 to 119 µs each, so it saturates at 8,000 to 12,000/s on these machines.** The 12 machines were never offered that much.
Beyond that rate, goodput falls to about half. **The ceiling is not removed, and no code has changed.**

## Runs

`bench furlong` on one cluster of 36 virtual machines with 8 cores and 5 shards each, and 8 generators, without LTO. Each row is one run of 10 to 20 s, after 20 to 30 s of warm-up, with no violation.
2.4% of the calls are hot purchases. Traffic passes through tunnels, and `processor_speed` ranged from under 2,000 to 4,600, between machines and over time.
Build A is that of the question. Build B is a few commits later, and has the change that is rejected below.

| Run | Build | Machines | Scale | Offered | Hot purchases/s | Their p50 / p99 in ms | Busiest shard, cores | Members per batch | Elections | Degradations of the hot shard |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | A | 36 | 1 | 300,000 | 7,047 | 62 / 127 | 0.59 | 11.2 | 76 | not counted |
| 2 | A | 12 of the same | 1 | 300,000 | 7,076 | 86 / 868 | 0.72 | 8.5 | 333 | not counted |
| 3 | A | 36 | 3 | 400,000 | 7,769 | 947 / unanswered | 0.99 | 10.5 | 143 | not counted |
| 4 | A | 36 | 3 | 400,000 | 5,134 | 4,964 / unanswered | 0.49 | 10.9 | 35 | 3 |
| 5: 4, moved to three fast machines | A | 36 | 3 | 400,000 | 4,074 | 5,779 / unanswered | 0.49 | 9.9 | 226 | 4 |
| 6 | B | 36 | 3 | 400,000 | 9,538 | 406 / unanswered | 0.99 | 12.6 | 170 | 0 |
| 7: the data of 6 | B | 36 | 3 | 600,000 | 4,262 | 6,828 / unanswered | 0.97 | 6.8 | 221 | 0 |
| 8: the same, after a restart | A | 36 | 3 | 600,000 | 4,752 | 5,792 / unanswered | 0.65 | 7.1 | 2 | 2 |

## The profile

`perf record` of the hot shard's thread for 5 s, with 2,500 to 3,900 samples. The shares are scaled to the thread's CPU time per member of a batch.

| µs per hot purchase | Run 1: 36 machines | Run 2: 12 machines | Run 3: 36 machines, saturated |
|---|---|---|---|
| The execution of the whole purchase, with its reads | 38.3 | 48.9 | 52.3 |
| Amendments, the verdict, lock checks and the overlay | 16.3 | 21.3 | 25.0 |
| Decoding the submission, and appending the batch | 6.2 | 10.1 | 11.2 |
| Receiving submissions and reports, and applying batches | 3.5 | 3.1 | 5.0 |
| Fetches, mostly snapshot reads that are repeated after a wait | 1.6 | 3.6 | 6.4 |
| Plain calls, and the shard's work as a root | 6.3 | 5.8 | 7.0 |
| Frames and replication | 5.7 | 7.3 | 7.5 |
| The rest | 6.5 | 6.8 | 4.9 |
| **Sum** | **84** | **107** | **119** |
| Members per second; cores | 7,267; 0.61 | 7,417; 0.79 | 8,116; 0.97 |
| `processor_speed` | 4,200 | 4,100 | 2,900 |

The first three rows are 72 to 75% in every run. No function has over 4% of run 3's samples. The 22 µs are those of `bench hot-object`, on another machine. A purchase also calls the buyer and every
payee, revokes a license, creates one and sends a message, and the sequencer repeats all of that.

The machine matters as much as the load. In run 7, the host's steal time rose to 37% and its speed fell to 1,950, and a member cost up to 232 µs. When the other load ended and only the backlog remained,
the shard sequenced 11,754 members/s at 80 µs (run 7) and 13,691 at 72 µs (run 8). Those two are intervals of 4 s.

## Two defects beyond the capacity

**A saturated sequencer can be judged degraded, and its leadership then circulates.** The detector excuses the queue of a busy node: a hub, a relay, or one with 1.5 times its peers' row reads and log records.
A sequencer gets the rows of other timelines in its submissions, and reported only 13,000 to 25,000 operations a second in run 4. In build A it is no hub below 40 hosts. Its steps of 20 to 60 ms then count as stalls, a slow network
or a slow disk. In run 5 the leadership went through all three replicas in 20 s, so no shard averaged half a core. `saturated_hot_leader_is_not_degraded` misses this, because its load is plain calls.

**A dedicated timeline stays on a machine that becomes slow.** `find_faster_follower` ignores dedicated timelines, and considers only the two followers before that. In run 7 the leader was among the four slowest of 36.

## Wrong guesses

| Guess | Finding |
|---|---|
| The cost grows with the number of roots | Run 1 has three times the roots of run 2, and is cheaper |
| Frames to and from 180 shards | 6 to 7% of the thread, at both sizes |
| Roots fetch the hot row; queries and plain calls in the hot timeline | Together 9 to 11% |
| Isolation never settles | In runs 1, 3 and 6 the shard was dedicated about 15 s after its isolation began. Only the degradations prevented that, in 4 and 5 |
| The elections | Run 8 has 2 and collapses too |
| The cost is inversely proportional to `processor_speed` | True for runs 1 and 3 within 2%, but run 2 is 25% above that, and run 8 up to 190% |
| The fastest machines carry 9,600/s | Not shown: run 5 ended in degradations |

## Rejected for now

A node whose sequencer had a backlog in the last 500 ms counts as busy, like a hub. That is about 15 lines in the router. The hot shard was not degraded in runs 6 and 7, and was twice in run 8, on the same data.
But run 7 committed less than run 8, and run 3 was stable without the change, so run 6 proves no gain. It also has no regression test, and would hide real stalls of a sequencer.

## Open

1. 14,400 hot purchases/s leave 69 µs each, on any machine that may lead. Removing all work but the batches gives 61 to 89 µs. So the sequencer must stop executing the whole call, as
   [its roofline](sequencer-cost.md#open) concludes too.
2. At 600,000/s a member costs 125 to 270 µs, and a batch has 7. That state was not profiled, so refusals and retries are not excluded as its cause.
3. A simulation of a saturated sequencer among busy peers, and then the change above.

9f3a3dac, in the history of the main branch, keeps a sequencer with a backlog from counting as degraded.
