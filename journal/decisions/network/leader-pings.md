# A follower pings its leader when a waiting node probes it

## Problem

After the leader of a hot object was paused, the slowest purchase took over 1 s, which is the target. Heartbeats took 0.75 to 1 s of that.

## Options

| Option | Result |
|---|---|
| Fewer missed heartbeats | Not built. A healthy peer can be silent for 1.5 ticks, so a timeout of 500 ms would tolerate a stall of only 125 ms |
| A shorter tick | Not built. Every node pays for it in packets, all the time |
| Six pings, with a timeout that follows each peer's round trips and stalls | Not built. It needs a second estimator, and a stall of 400 ms after a calm period would move every leadership of a node |
| Pings after any request that reaches a follower | Built first. Old leader hints then cause pings in a healthy cluster. A client asks the followers only after 350 ms, so it would gain nothing |
| Pings after a probe, for half the suspicion timeout | Chosen |

## Design

A node that has waited too long for a leader probes the followers. Each then pings the leader's node every 50 ms, and suspects it after ten
intervals. Any message ends the pings, and the first waits for one interval, so a busy leader gets none. A leader that stalls for less than 450 ms is never suspected, and an election
still needs the suspicion of both followers. The round trip does not matter, because heartbeats keep arriving.

**The pings alone were not enough.** On seed 1 the two followers suspected the leader 4 ms apart, and the election took another 270 ms. The first follower's pre-vote had arrived while
the second still had a live leader, and was dropped. The second campaigned 120 ms later and did not win, so the election waited for the first one's backoff. Simulated nodes tick in
phase, which had hidden that race. Real ones do not. A follower now keeps the last pre-vote and answers it when it suspects the leader, as a restarted replica already did after its survey.

## Measurements

The slowest purchase, in simulated time, on seeds 1 to 4:
`vatline-simulator --peak 90 --hot-rate 150 --cold-rate 350 --extra-rate 60 --single-rate 1000 --seconds 5 --real-client-timeouts --fault FAULT`.

| Fault | Before | Pings after any request | And deferred pre-votes | Pings only after a probe (final) |
|---|---|---|---|---|
| `pause-hot-leader` | 1.05 to 1.18 s | 0.81 to 1.20 s | 0.81 to 0.84 s | 0.83 to 0.85 s |
| `pause-mirror-leader` | 0.80 to 1.31 s | 0.72 to 0.77 s | 0.72 to 0.77 s | 0.65 to 0.76 s |
| `pause-hot-zone` | 1.24 to 1.44 s | 1.17 to 1.35 s | 1.15 to 1.22 s | 1.08 to 1.13 s |

On 100 seeds of `pause-hot-leader` with 9 nodes and 160 purchases a second, it fell from between 0.98 and 1.51 s to between 0.75 and 0.94 s.

Without a fault, four seeds each had the same number of suspicions with and without pings after any request: on 24 nodes as they are, with round trips of 150 ms, with syncs of 60 ms and with 5% packet
loss, and on 9 nodes at five times their capacity. The number of elections, which includes the founding, was equal too, except for 137 against 136 with the long round trips, where nobody was suspected.

### Real processes

`bench furlong --scale 0.1 --rate 2000` ran on 9 nodes that shared 3 cores, with their data on tmpfs. The machine's load average was 33 to 125 on 32 cores. 47dcc6f5 and 3d1454cd alternated three times,
and each run paused the hot leader three times for 3 s and killed it twice. The table has the slowest request around each fault.

| | 47dcc6f5 | 3d1454cd |
|---|---|---|
| Pause, hot purchases | 0.98 to 1.40 s, median 1.13 | 0.73 to 1.03 s, and once 2.84; median 0.88 |
| Pause, one-timeline calls | 1.24 to 1.40 s | 0.72 to 0.91 s |
| Kill, hot purchases | 25 to 503 ms | 11 to 124 ms |
| Kill, one-timeline calls | 162 to 509 ms | 47 to 100 ms |

A kill needs no pings, so that gain is probably the deferred pre-vote's. The two commits also differ in other changes. No run had a violation.

In 18 further pauses of 3d1454cd, at a load average of about 130, the slowest hot purchase took 0.73 to 1.15 s, and over 1 s five times. So the target is met in the median, and not always.

On 45 nodes without a fault, at a load average of 130 to 150, neither commit suspected a node in 45 s of traffic, and both had 51 elections. Their starts and the benchmark's setup had 33 and 61 suspicions, in one run each.

**Cost.** A leader that stalls for 0.45 to 0.75 s while requests wait can now lose its leaderships, where it always kept them.

## Still open

- **The pause of 2.84 s was not traced.** One-timeline calls resumed after 0.83 s, so the election was not late. For over 2 s afterwards no batch was logged, 122 attempts were prepared and some calls were
  refused, which suggests that the new leader served the hot row with locks and opened no stream. Neither the 18 further pauses nor 100 seeds repeated it.
- `known_issue_failed_relay_is_replaced_for_a_client_that_avoids_no_silent_node` still fails, with 1.57 s against 1.5 s and a late call of 625 ms. A client that avoids silent nodes takes 0.89 s and 16 ms in
  the same run, so the difference is in that client's timeouts. From its code: any timeout erases the timeline's hint, even one that names the new leader, and the next request then goes to a random replica.
- An earlier variant of the pings failed seed 52 of `two_old_copies_keep_every_promise_under_random_faults` for lack of progress. A move had put both nodes with old copies among a timeline's four voters, and
  the scenario then replaced both disks at once. That exceeds what the timeline tolerates, so the scenario can raise this false alarm on other seeds.

## On top of 0.5.0

The measurements above are those of 49b502cf, from which the pings and the deferred pre-votes were ported.

The port failed `hot_leader_and_its_successor_survive_the_packets_of_600_nodes`. I guessed that pings had deposed the saturated successor, and suspended them for 5 s after
any suspicion. That changed nothing, and was removed. The cause was [an older bug](../../bugs/network/new-leader-reports-directly.md).

A follower now pings only a leader that the other voters could replace. While a zone is down, an earlier suspicion could only cost a timeline its majority.
