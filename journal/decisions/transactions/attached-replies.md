# A follower sends the replies that wait for a commit

## Problem

A vote, an acceptance and a receipt each waited for two trips, to a follower and back, before the trip to the executor. The follower knows of the commit one trip earlier.

## Decision

With three voters, an entry of the leader's term is committed once the leader and one follower have synced it. The leader already sends its follower a notice after its own sync.
The replies of the entry now travel with that notice as opaque **attachments**, and the follower sends them after its own sync. The leader still sends its own copy after the commit.

| Risk | Rule |
|---|---|
| The leader's sync is lost | Attachments leave after that sync, so neither side keeps state for them before |
| Four or five voters, or a membership change | Only during a steady-state stream of three voters |
| The entry is of an earlier term | The follower's term, the entry's and the leader's must be equal |
| A transaction is acknowledged before a participant's leader knows that its vote has committed | The horizon of queries includes the clock of every attached vote |
| A backup's cut has an effect without its cause | The follower's clock observes the entry's before it sends |
| A leader returns with an older disk | Its survey of the peers precedes any vote, as for every other acknowledgement |
| A reply overtakes its explanation | Only `Prepared`, `Accepted` and receipts are attached |
| A hub has no packets to spare | No copy to or from a hub, and none to the leader's own host |

`crates/replication/tests/model` explores the protocol exhaustively (268,286 states), and finds a counterexample for each rule that it removes.

## Results

Simulated, from `tests/costs`. The runs are deterministic.

| | Trips before | After | Frames, bound before | After |
|---|---|---|---|---|
| Ordinary purchase on 30 idle nodes | 12 | 10.1 | 65 | 71.9 |
| Hot purchase on 9 nodes | 15 (bound) | 12.0 | 18 | 19.3 |

An ordinary purchase sends about 500 more bytes. Under load the copies share frames with other messages.

| Rejected | Why |
|---|---|
| The leader sends its copy only if the executor asks | A failed follower would delay calls by up to 3 s |
| Followers also forward a sequencer's batches to the mirrors | One more trip saved, but mirrors would need deduplication, and the horizon of hot queries would rise |
