# Why the hot object stopped at 5,000 purchases/s

## Problem

On 36 machines, Furlong's hot catalog committed 4,800 purchases/s at an offered 200,000/s, 3,260 at 400,000/s and 2,020 at 600,000/s. Alone, a hot object
carried 15,000/s on the same machines. A batch had 2 to 8 members, where release 0.1.0 had 77.

## The search

All runs are simulations of 36 hosts, one run each.

| Guess | Test | Result |
|---|---|---|
| Participants report late, so the retained batches exceed 6 MiB and the stream is replaced | Furlong's code, 4,000 vats, 3 shards, 14,400 hot purchases/s, no CPU costs | **Wrong.** 0.8 MB were retained, and one stream carried all, at 40 / 65 ms |
| The roots' permits, or the round trips, bound the rate | The same | Wrong, by the same run |
| Relays | `--peak 36 --shard-count 3 --core-slowdown 1 --round-trip-ms 3`, 14,400 hot and 12,000 other purchases/s | No ceiling, but ordinary purchases took 64 ms at the median. Most shards were hubs |
| The sequencer's thread is full of other work | `--peak 36 --core-slowdown 8`, with one-timeline calls, at three loads | **Reproduced.** Of 1,200, 2,400 and 3,600 offered, it commits 1,200, 1,900 and 1,850/s in batches of 5, while its thread is at 100% |

So the protocol has no ceiling there. The sequencer gets what its shard's other vats leave, and they grow with the offered load. Three things kept it so:

1. A shard passed on a tenth of its leaderships each second, which took as long as a run. It kept its followers, because a node with shards was never dedicated.
2. A batch formed in every iteration. Each costs two rows, a lock grant, two messages of the mirror and a pass over all pending batches, of which there were 50 to 87.
3. A hub's intervals follow its round trip, which grows with its saturation. The overloaded sequencer waited longest: 16 ms between entries.

## Decisions

**Submissions wait while their entry would.** A timeline under load has one entry in flight, so an earlier execution commits no earlier. They now wait until that entry
commits, or until 32 have arrived. One batch per round trip, as in 0.1.0, would put all its executions between two entries. With 32, at most 31 are.

**No relays below 40 hosts,** nor above 250 messages a second per host, where a quarter of all hosts would have to relay. The count of messages per contact would be a more direct test.
But a saturated node reads its backlog at once, and would then seem to have full packets exactly when it needs relays.

| The last simulation; p50 / p99 in ms | Before | After |
|---|---|---|
| 1,200 offered: hot purchases; others; queries | 50 / 76; 33 / 61; 50 / 134 | 45 / 59; 32 / 39; 45 / 68 |
| 2,400 offered: hot purchases committed per second | 1,900 | 1,240 |

The second row is the price. A frame costs that simulated thread 112 µs, as on a machine of one slow core, and there relays help a saturated node even among 36.
With shards another thread pays for packets, and on 12 real machines relays only added latency.

**A dominant timeline gets its shard.** From 60,000 weighted writes a second, the shard passes on its leaderships in two steps instead of ten. After 15 s it is dedicated, and the
other shards of its host take its followers.

| Option | Assessment (reasoning) |
|---|---|
| A spare shard on each host, to which the hot timeline moves | Moves the least data. But every host pays for an idle engine, log and store, and a failover would need the spare on all three hosts |
| Dedicate the whole host | Exists for hosts without shards. It idles 5 of 6 shards, and needs 20 hosts |
| **Leaderships go to other hosts, and followers to other shards** | Chosen. It works from 3 hosts, and changes no copyset. The host still sends a displaced vat's requests to the dedicated shard, which passes them on |

**Scans skip what the stream has emptied.** The sequencer remembers the range that a scan has passed before its first row, for as long as a pending batch locks it. The next scan and its lock
check start behind it. Scans of other timelines merge lazily, and their index has no deleted rows.

**Confirmations come early** once 3 MiB are retained. The first guess was wrong at 14,400/s, but a node's failure loses the reports of half a second, which stayed for 8 to 13 s.

## Result

On 12 machines, with these and the other changes of this release, the mix committed all of 300,000 calls/s, with 7,134 hot purchases/s and the busiest shard at 0.57 cores. At 200,000/s
a batch had 12.5 members instead of 7 to 8, and a hot purchase took 56 / 117 ms instead of 110 / 791. Each is one run. The 36 machines were not repeated for this entry.
The [cost per call](sequencer-cost.md) is the next limit.
