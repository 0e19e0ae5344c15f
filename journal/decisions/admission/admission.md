# One admission rule

## Problem

Nine separate checks refused work: the oldest request's age, the running count, argument bytes, replication backlog, three
for hot rows, the contention backlog and a full outbox. The first looked backwards. At 10 times capacity, 1.5 s of work
was queued by the time that the oldest request was 150 ms old, and then everything was refused, also outcome requests and
other vats. Messages and background jobs passed no check at all.

## Decision

`AdmissionRule` refuses work whose expected delay exceeds a limit, and every queue applies it. A shortage of another
resource pauses a queue, so it needs no rule of its own and also holds back messages. Not built:

- **Dropping from the head after a fixed wait** needs no estimate. But every refusal then takes the whole limit, so the
  limit cannot be both under 100 ms and long enough for a burst. It remains as the fallback for a wrong estimate.
- **Automatic retries in the client.** A request that is refused twice would report it after more than 100 ms.
- **A field for the retry hint.** `Failure` is stored and released clients decode it, so the hint ends the message.
- **Slowing handlers that send.** A cycle of vats would throttle itself to a halt.

## Measurements

Three local nodes and the TypeScript client, on 32 cores with a load average of 5 to 75. Each figure is one run, and
capacities differ between runs for that reason.

| Case | 0.1.0 | Now |
|---|---|---|
| A 2 ms method at 10 times capacity: p50 of commits | 730 ms | 76 ms |
| The same: outcome requests and repeats refused | 85% | 0 |
| The same: commits as a share of capacity; slowest refusal | 109%; 14 ms | 104%; 91 ms |
| At 3 times capacity: commits; slowest refusal | 126%; 17 ms | 85%; 87 ms |
| At twice capacity with retries: p50; other vats' p99 | 970 ms; 718 ms | 165 ms; 29 ms |
| 200 endless calls with a timeout of 1 s: later long queries of other vats that time out | 12 of 36 | 0 |
| 300 vats send 20,000 messages/s, of which 2,000 can be handled: unrelated calls refused | 90% | 0 |

The first five rows use the client of 0.1.0, so they show the node's rule by itself. The p50 was 5 ms again 2 s after each
burst. After 10 s of the last case, a ring of vats drained in 3.7 s. With random destinations it took over 15 s, because each
pair of a node and a destination keeps a few calls' worth of messages.

`bench furlong --scale 0.05 --rate 12000 --burst-rate 24000` doubles the load at once, and refused nothing in three runs.
The queue's functions take 1.7% of a saturated protocol thread by `perf`, a third of it for reviewing waiting entries.

## Wrong guesses

| Guess | What showed it | Now |
|---|---|---|
| Order flows by start time, and forget an empty flow | In virtual time, 300 heavy vats moved in lockstep and kept returning as new flows. A light vat lost 108 of 150 requests | Order by finish time, and keep costs until the backlog ends |
| A flow that has not run is cheap | With 2,000 vats, the burst allowance admitted seconds of work | It costs what recent first turns did |
| Equal shares are enough | Beside 100 backlogged flows, 25% of occasional calls were refused | An idle flow keeps 5 ms of credit: none is |
| 500 ms without an acknowledgement is an outage; a call pays only while there is credit | Senders ran at 6 times their handlers' rate. Raising the timeout to 3 s gained nothing by itself | Credit can become debt: 1,549 calls/s became 255 |
| An admitted request may still be refused after 2 s | Refusal p99 of 1,843 ms in `furlong` | Only if its queue is paused: 100 ms |

## Cheap calls on many vats

A refusal is not much cheaper than one of Furlong's single writes. With three nodes on three shared cores, which commit
about 35,000/s, bursts of 60,000, 120,000 and 400,000/s committed 34,000, 24,000 and 11,000/s. The last also saturated the
generator, and an earlier run of it with 32 initial tokens and no backoff committed 19,000/s. Other processes took up to half
of those cores, so the two are not comparable. By profile, refusals took about 20% of the protocol threads.

Those runs kept a retry budget for each vat and method. It rarely engaged for a thinly spread method, so the mix shifted to
purchases, which cost several times as much. A refusal that does not depend on the method now limits the whole vat. Bursts of
400,000/s, in two alternating rounds at a load average of 100 to 150, where a burst of 45,000/s committed 25,000 and 28,000/s:

| Retry budget | Commits/s | Median refusal, with the generator's delay |
|---|---|---|
| None | 14,200; 10,800 | 2.0 s; 2.8 s |
| For each method | 11,800; 9,200 | 1.1 s; 0.47 s |
| For each vat | 13,300; 17,100 | 0.24 s; 0.15 s |

So with many vats and cheap calls, a budget for each vat missed the aim of 80% of capacity. A client sends a few requests
a second to each of thousands of vats, and never uses up 8 tokens.

### A budget for the node

A refusal now names its scope: method, vat or node. An answer earns 9/8 of a token instead of 2, which makes the budget a
congestion window. Not built:

- **Cheaper refusals alone.** Their profile is flat. At 10 times capacity, 80% needs a refusal that costs 3% of a commit.
- **Dropping with a probability from the accepted share.** It needs a rate estimate, which lags at both ends of a burst.
- **One budget per node and no other.** One slow vat would then throttle all others through a shared client.
- **Equal shares in the client.** Popular vats hold the cheapest work. Equal shares raised purchases from 8% to 11.5% of
  the commits; they are 10% now, because the node still refuses the popular vats first.

Furlong at scale 0.3, three nodes on 5 cores, bursts of 3 s, at a load average of 50 to 70. The second build also has
unrelated changes. We did not find out whether they or this one lowered the first column.

| Thousand commits/s (refusal p99, ms) | Offered 65,000/s | 180,000/s | 600,000/s |
|---|---|---|---|
| Budget for each vat | 45, 48, 52 (99, 94, 119) | 34, 38, 37 (131, 109, 115) | 35, 35, 34 (1,358, 394, 679) |
| With the changes below | 44, 36, 41 (84, 85, 86) | 37, 34, 46 (77, 78, 76) | 41, 44, 42 (198, 34, 228) |

The two slow runs at 600,000/s include a generator delay of 145 and 101 ms. Each row below is one run before and one after.

| Change | Evidence | Its own gain |
|---|---|---|
| The node scope | Above | 36,600 to 42,500/s, at an offered 800,000 and 600,000/s; median refusal 605 to 1 ms |
| New turns per run grow with the square root of the wait, instead of in proportion | With three nodes on one core, a run's own turns lengthened the next wait. Purchases fell to 1.6% of the commits, and took 2.2 s at p50 2 s after the burst | 9.3% and 22 ms. A fixed limit did as well, but a leader that is busy with its sockets needs the growth |
| New idempotency keys need a token when refusals are costly | Keyed cheap calls at 3 times capacity on one core waited 4.4 s in sockets, also after the burst | With the row above: commits from 36% to 63%, and 10 ms after the burst |
| A review visits each flow's ends, not every entry | 2.4% of the profile in a burst | 1.3%, under another load |
| A burst is limited to 10,000 entries, and its first refusal ends the allowance | The first second committed a quarter less than the rest | **None shown.** The first half second is still the worst |
| The limit is 60 ms instead of 75 | The slowest refusals took 100 to 110 ms | p99 from 89 to 74 ms |
| A refused call returns its session number | Gaps made outcome lookups scan the archive | Only tested, not measured |
| An expired job leaves the queue without a free thread | After 200 endless calls, expired jobs still refused 7 of 39 later queries | None is refused |

The price is paid by quiet vats while the cheap calls of many others overload their node. Beside 1,000 such vats, with 3% of
the rate of each, they committed 74 to 84% of their calls at 4 times capacity, against 99% before. At 12 times, where they
ask for nearly half of an equal share, it was 33 to 36% against 43%.

We first gave the node scope to every refusal of a cheap, small vat. When slow message handlers filled the queue, a few such
refusals then limited unrelated vats. The scope now also requires that the queued work is cheap. On cores shared with builds,
refusals of unrelated calls fell from 114 to 13 of 900.

### A load that doubles

From 22,000 to 44,000/s, three of four runs (two of each build) refused nothing; in the fourth, 44,000/s was above the capacity of that minute.
The first half second was never the slowest, nor in a step from 55,000 to 110,000/s on six nodes. In `simulate --peak 150`,
the hot p99 is steady 0.5 s after the load starts, without any leader moving. Neither shows that 600 machines need no warm-up.

One cost of a rise remains. When a heap first passes 128 MiB, the heap thread faults in huge pages. With three nodes on one
core that took 25 to 45% of the core for 5 s, and calls took up to 1.6 s.
