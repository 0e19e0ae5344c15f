# A returning node catches up in the background, and leads afterwards

## Problem

On 12 machines at 150,000/s, the return of a zone after 20 s cost as much as its loss: the slowest purchase took 5.3 s to over 10 s, and eight calls ended with
`timeline_unavailable`. Six local processes at 32,000/s showed the same, with 8.6 s, from the first second after the return.

- Every leader probed the returning node at once, and sent it a window of up to 16 MiB. One step of a leader's thread took 191 ms, and the links were full for seconds.
- A leadership returned 2 s after the first heartbeat, as soon as that one timeline had caught up, and all 2,000 within 3 s. The node was still storing the others.

## Options

| Option | Verdict |
|---|---|
| Delay the probes | The returning replicas would not know their leaders, and would campaign meanwhile. Not built |
| Only a window per node | It bounds the queues, but a leader at 80% load would still spend all its spare time and more. It is kept as a second limit |
| A fixed rate | It must exceed the write rate or the follower never catches up, and is too slow for an idle cluster |
| Pause the follower at its first acknowledgement, and send it one message per step at an adaptive rate | Chosen |

A follower that a majority needs is never paced, and is probed at once when another fails. A rejection gets one entry instead of 256 KiB, since it only locates the end of the log.

**The rate** grows by a quarter per tick and halves when the mean wait for followers exceeds its baseline by a quarter, on the sender or on a recipient that leads. The baseline is frozen while
the rate is above its minimum; otherwise a long transfer would raise it step by step. In the first measurement the rate reached its maximum on a saturated leader, because bounded iterations bound the commit latency too.
So a thread that is 92% busy also counts as delayed.

**Leaderships** wait until the node's heartbeat says that no peer has entries for it, that it receives no snapshot, that its checkpoints are not behind and that no link has returned in the last 1.5 s. Links are dialed again
up to 2.5 s apart. Under load each timeline then returns at its own phase of a period of 8 s. No rows are sent ahead: the node leads an eighth of its share in the first second, so it has time for its cache misses.

## Measurements

`bench furlong --scale 0.3 --rate 20000` on three processes with a core each, on tmpfs. One was cut off by packet filters for 15 s, during which the others were 80 to 100% busy, with a purchase p99 of 86 to 508 ms per second.
At the loss the slowest purchase took 4.3 s. After the return the slowest purchase took 214 ms, and no call was refused. The catch-up took 4 s, and the leaderships 8 s more.

**A wrong test.** With six processes on four shared cores the return still cost 7.8 s. There the returning nodes take the others' cores, which no leader can pace.

## On 12 machines

At 150,000/s a zone was cut off twice for 15 s. The slowest purchase took 2.17 and 2.13 s at the losses. At the returns it took 0.46 and 0.57 s, apart from one purchase of 1.89 s.
Every call was answered, none with `timeline_unavailable`.

- A returning node reported `cut_links`, because one of its links was dialed later than the others. Cut links now do not count for 3 s after a suspicion ends. That has not been measured there again.
- The slowest calls waited 1.85 s for votes, which is the attempt's timeout. The cause is unknown. One hypothesis: a follower forwards the prepare to the failed leader and then wins the election,
  so that the route looks intact. A patch that counted a route as broken after any failover of its timeline was dropped, because the simulator showed no gain. With a paused zone of 12 nodes,
  the slowest purchase of 32 seeds took 0.92 to 2.09 s without it and 0.94 to 2.53 s with it. A scenario that aimed at that order of events took at most 1.02 s either way, so it did not reproduce the wait.
