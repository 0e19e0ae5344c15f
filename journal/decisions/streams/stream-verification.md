# Verifying streams

[Streams](streams.md) replaced linked members, whose model, scenarios and process faults went with them. They were then
checked by someone who had not written them, in four ways. Each way found something that the others had not.

## Defects

| Defect | Effect | Found by | Fix |
|---|---|---|---|
| A released closure expired after 300 s. A mirror that had missed it closed the stream again, with a batch that the sequencer had discarded. | A branch that was still prepared committed alone | Reading; the model reproduces it | The witness keeps the latest released stream of each sequencer, which stands for all older ones |
| A new leader shipped its outbox before the sequencer had locked its pending batches | Their messages were overtaken, and dropped as old | Random seed 148 | The first shipment follows the restore |
| A branch that created and destroyed an object covered an execution that only created one | An object of a class that a deploy drops | Reading | A raised class count needs a raised prepared count |
| A mirror fenced a stream after 10 to 20 idle seconds, while its sequencer kept it open | Without the directory, the next batch locked the hot object | Reading, then a scenario | The sequencer ends a stream after 5 idle seconds |
| On 7 nodes, three replicas of the directory included two of three mirrors | The same, at once | `lose-directory` on real processes: 83 violations | Six mirrors there |
| A second hot row joined the stream of a lost sequencer again, and nothing probed that sequencer | 3.2 s without progress, now at most 1.6 s | A scenario | A conflict on such a row probes the sequencer |
| Relays were announced before they had answered | 2.3 s for calls through one that could not reach the hub | The port of an aggregator scenario | Each relay announces itself once confirmed |
| A mirror whose peers had restarted could never close its stream | A leak, and a fence every 10 s | The model's progress check | The witness also asks the sequencer for its log |
| Mirrors were expected to have batches that had not committed | A stall of the sequencer's disks replaced the stream, and 6 of 60 calls ran twice | A scenario, once the window was bounded | Only committed batches count as lag |
| Roots learned the commits of a closure only by repeating their submissions | The loss of two mirrors cost 680 to 1,010 ms, now 360 ms | A scenario, once the window was bounded | The sequencer sends each root its decisions |
| Three paused nodes held the directory's majority and the sequencer's leader. The directory's leader had not noticed yet, and fenced the mirrors at the first inquiry. | The sequencer's next leader could not use them, so the hot object stayed locked until the directory returned. The scenarios had missed it, because they killed those nodes and spared the hot leader | `lose-directory` on real processes: 506 violations. That run had no trace, so the next defect may have been its cause | A fence waits for a commit of the directory |
| A mirror that had no other business with the sequencer kept answering its paused leader | The same. With a directory, its closure had hidden this | The scenario for the previous defect | A mirror answers the sender of the batch |

## Decisions

**How long a closure lives.** Any expiry is unsafe, because a mirror can be away for any time. One permanent row per stream
grows with every hot period. One row per sequencer needs streams to be released in order, which only delays a release.

**Mirrors of a small cluster.** The directory has five replicas, so its loss takes three nodes, and the sequencer's takes
two. Three mirrors survive both only if at most one is in each set, which 6 to 9 nodes often cannot offer. One mirror outside
both sets would do, but each failure of it stalls the stream for 680 ms. With six mirrors, three accept a batch and four are
fenced, wherever they are. That doubles the mirrors' messages, so it is used only where three rank lower. On 5 nodes no
choice exists: two replicas of the sequencer and the three other nodes are disjoint, and both would have to decide.

**Progress in every state.** The model of the ordinary commit checks progress at the end of walks. This one drops all
messages from every reachable state, removes each claimed set of roles, and runs the timers to a fixed point. The result depends
only on the nodes' states, so it is memoized.

**Searches, not walks, for injected bugs.** Random walks needed 35,902 seeds to find the expired closure. A breadth-first
search finds it within 183,000 states, every time.

**Hot seeds.** The simulator's entry keys were shorter than a collection's prefix, so no seed could lock a range for a branch,
and hot values chose only among registers. Now they choose among any steps in one seed of three. 6,000 seeds then commit
125,000 calls in 26,000 streams, and close 20,000 of those.

## Wrong guesses

- That two lost nodes could block a hot object on 5 to 7 nodes. Every pair that was tried recovers within 1.4 s, because the
  directory has five replicas there, not three. It takes three nodes.
- That a few calls which commit alone drive the others out of the stream, by raising their refusal scores. With 20 such calls
  among 1,000, none left it, whether those refusals counted or not.

## What remains

A hub sends through its own relays, and does not notice that one of them cannot reach one destination. A root that is a hub
then needs about 1 s for such a call.
