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

## Still open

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

So with many vats and cheap calls, the aim of 80% of capacity at 10 times the load is missed.
