# After a quick restart, the record's `clock` reversed sequential calls

- **Finder:** an independent tester of histories, a model.
- **Script:** `open/history/record_clock_reverses_sequential_calls`.

## Symptom

One client called three vats in turn while nodes restarted. Up to 246 of 2,700 calls had a lower `clock` than their predecessor, by up to 462 ms.

## Cause

A restarted node takes its stored ceiling, which is up to 500 ms ahead, for the fence of each replica. Its votes moved a new leader's hybrid clock there, and calls within one vat tell no other node.

## Fix

A node takes part only when its wall clock has passed the stored ceiling, or 500 ms after its start. Either way the clocks of the cluster have then passed the ceiling.

With that alone, two of three runs still had 15 and 18 reversals, of up to 6 ms. A query's fence is 25 ms ahead, and the successor of a killed leader was elected sooner. So a candidate also counts a vote only
when its wall clock has passed the fence, or after 25 ms.

## Test

`clocks_of_sequential_calls_ascend_after_a_quick_restart` in `crates/simulator/tests/scenarios/record.rs` failed without the fix.

## Cost, and what remains

A node that restarts within 500 ms of a query becomes ready up to 500 ms and one heartbeat later. An election or a transfer within 25 ms of a query takes up to 25 ms longer.

Calls that share no node can still be reversed if they are closer together than their nodes' clocks agree: the tester stepped one clock by 30 ms, and 10 of 30 calls were. Preventing that takes a wait for
the greatest possible difference before each answer, which is 100 ms or more against a commit of a few milliseconds, and makes the order depend on a bound of the clocks. That wait was not built or measured.
