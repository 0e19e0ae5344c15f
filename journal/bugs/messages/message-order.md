# A message overtook that of a transaction whose write its sender had read

Found by the `history` tester, a model (D17). Script: `history/message_overtakes_the_transaction_that_it_read`.

## Symptom

With no fault, two objects of one vat sent to one receiver. A sale that had read price N arrived before the message "price N".

## Cause

A message takes its position when its timeline votes. A lock kept that order equal to the serial one, but it was per sending object. A
streamed call votes first and is executed later, so another object's call could commit in between, precede it, and get the later position.

## Fix

The lock is now per channel (`send_message` in `cells/workspace.rs`). It lasts from the vote until the turn is applied, and a stream
already orders the positions of the branches that share it. So the order of delivery is that of the turns, the serial order and real time.
No stored position changes, and the messages that are pending at an upgrade keep their order.

Two designs without the lock were rejected on paper:

| Position | Why not |
|---|---|
| The leader's clock when the turn is applied | A call is acknowledged before its participants apply it. The client's next call can be applied first, and would overtake it |
| The commit timestamp | The same, on a node whose clock is behind. It is not the order of the turns either |

## Cost

Calls over several vats now conflict if they send from one vat to the same vat, and commit through a stream if they do so constantly.
Calls within one vat hold no lock. The throughput was not measured.

## Tests

The simulator's `check_messages` now compares the order of all senders of a channel with the serial order, in every scenario and seed.
`messages_of_two_objects_follow_the_serial_order_of_a_streamed_and_an_unstreamed_sender` failed with a cycle before the fix.
