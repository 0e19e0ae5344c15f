# How the client finds a new leader

## Problem

A client must reach a new leader soon after an election, and must tell "this call started nothing" from "this call may
commit". Every copy of a call that goes to a node and is not answered takes away the first answer. At 50,000 calls/s, one
second without one node of nine leaves about 5,500 calls waiting on 1,300 timelines.

## Options

| Option | Cost | Status |
|---|---|---|
| Each waiting call tries the replicas in turn | Traffic grows with the number and the size of the waiting calls. A copy sent to a paused replica turns a refusal into a timeout | Rejected by reasoning; not built |
| One call per timeline goes ahead, and the others wait for its answer | A call that waits for a lock at the right leader holds up its whole timeline | Rejected by reasoning; not built |
| The waiting calls share a round of probes that propose nothing | One more round trip per failover | Chosen |

A probe is an acknowledgement without numbers, so the protocol needed no new request. A call is written only to a
connection that has finished its handshake and answers pings. A copy that is outstanding is still awaited after another
node has taken over, and is not sent to the same node again, so a false suspicion adds only probes.

## A wrong guess

The first version limited searches per timeline, to one in 40 ms, on the assumption that few timelines fail at once. In a
run during which other work starved the whole machine (load average above 300), the generator reached its limit of 250,000
outstanding requests and started them 1.4 s late at the median. That run cannot separate the causes, but the arithmetic
is enough: 12,000 leaderless timelines mean 900,000 probes per second, and every waiting call wakes at every round. The
client now starts at most 20,000 searches per second, and a slow request checks its route less often as it ages. The gain
of that change by itself was not measured.

## Measurements

A 32-core machine that other work kept at a load average of 60 to 80; one trial each unless stated.

| Case | Result |
|---|---|
| Hot leader paused, 5 nodes, 500 sales/s | Commits resumed after 0.85 to 1.05 s, including the election. The slowest other turn in that timeline took 0.85 s |
| Two of the hot timeline's three replicas killed | First refusals after at most 1.54 s; the median refusal took 0.6 ms. Commits resumed within 0.5 s of the restart command |
| All 9 nodes killed under 20,000 calls/s, restart command after 1 s | No call was lost or left without an answer. The slowest took 4.8 s |
| Client CPU against mock nodes over TLS: 4 threads, 500 calls in flight each, 12,000 timelines, 3 trials | 3.2 to 3.4 µs per call, so 300,000 calls/s need about one core. The trials reached 222,000 to 285,000 calls/s, with the threads waiting for a core or the mocks for about 75% of the time |
