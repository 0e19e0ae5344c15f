# Execution by repetition, and prepares that never wait

## Suspending or repeating

A method can await an object in another timeline. The executor can keep the JavaScript promise chain alive while it
fetches, or drop the execution and repeat it when the rows are there.

Suspension keeps thousands of live object graphs in one QuickJS heap, with collection pauses in proportion, and a killed
turn takes the runtime and all suspended turns with it. Repetition makes the engine a function of the invocation and the
rows. The simulator can then replace it, and group commit needs nothing new: a member is executed once more, elsewhere.

Repetition costs the square of the number of fetch rounds. Two things bound that. The engine prefetches the references
that it has seen, so a purchase needs one round and a loop over 40 payees too. After 8 rounds, or 5 ms of CPU, the turn
moves to a background thread where a fetch blocks. The same move keeps a runaway loop away from replication. `Date.now()`,
`Math.random()` and new ids are fixed per transaction, because a repeat must ask for the same rows.

## Wound-wait, or refusal and reservation

The starting design let a prepare wait for locks, with wound-wait. Under optimistic execution a prepare that waits behind
a writer of something it read always fails validation afterwards, so the wait buys nothing, and it needs a wound protocol
across timelines to avoid deadlock.

Here a prepare never waits: it is refused. The retry reserves, in memory, the cells of its last execution. A reservation
waits for prepared attempts, which wait for no lock, and for older reservations. No cycle is possible, the oldest
transaction wins, and nothing is ever wounded. The cost is one aborted attempt where a blind write could have waited.

## Group commit

- Each member executes in its own workspace on top of the batch's and is then merged, so a failed member has nothing to
  undo. An undo log in one shared workspace was the alternative; it also has to keep a failed member's reads and drop an
  ejected member's.
- Members are optimistic. The starting design had each lock its other cells first, which costs a round trip. With 2
  million rights a batch is rarely refused, so members reserve only while batches are being refused.
- The first version had the hot leader answer `overloaded` when its queue was full. That answer promises that nothing
  started, and the network may have delivered a second copy of the member that was queued. Now the leader always queues,
  and tells the root to refuse *new* transactions for a time. This also sheds load before anything is fetched.
- The participant list is in every prepare and prepared row, which is quadratic in the batch size. It is stored as
  deltas, about one byte per participant, is not decoded by participants, and only one vote carries it.

## Restarts of queries

With first contact recorded per timeline, an audit of 12,000 timelines under load would restart at almost every timeline
that it reaches late. First contact is therefore per node, on one clock per node, and is kept across restarts.
