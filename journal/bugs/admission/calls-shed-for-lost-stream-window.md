# Calls on healthy vats were refused for a window that a lost timeline had filled

**Found by** the strict forms of the fault tests, and by the plan on 30 local nodes. Script: `history/strict_fault_tests`.

**Symptom.** After a hot vat lost its majority, calls that did not use it got `overloaded`. We had blamed a lack of CPU. The simulator shows it
without CPU costs: of 2,500 calls on a second hot object, up to 363 were refused, in 4 of 8 runs.

**Causes.** A leader that has lost both followers answers probes for another second, so its timeline is suspected only after 1.2 to 1.5 s. A window refuses from 0.6 s on.

1. The hot rows of a healthy vat can belong to the stream of the lost one. Their calls waited behind attempts that could not end, also after the sequencer was suspected.
2. Attempts that waited for the vote of a lost branch filled the window of a healthy sequencer, and shrank it to one call.
3. Calls that did use the lost sequencer got `overloaded` too. By reading, a client's retry budget then repeats that refusal to other calls of the same vat and method.

**Fix.**

- A queued call leaves the window of a suspected sequencer whose timeline it does not use. All leave when it is unavailable.
- While the attempts in flight wait for a timeline that the queued calls may not use, a time without any commit is no waiting time, for up to 1.6 s.
- When a call then leaves because of a failed timeline, the window returns to its size before that stall.

Such calls still wait until the loss is detected: up to 0.9 s if the leader is lost, and 1.6 s otherwise. A queue that was already too long before the loss still refuses.

**Tests.** `scenarios/windows.rs`. In the same 8 runs no call is refused, also with CPU costs and with further calls on the lost vat.

**The script still fails in some runs.** Its form `mixed-rate` ran on a release build:

| Load average on 32 cores | Seeds | Shed first answers | Result |
|---|---|---|---|
| 120 | 0 to 2 | 55 to 67% | 21 to 57 violations of `strict availability`. In the one that we examined, no refusal named the lost timeline's window later than 2 s into its outage |
| 30 to 55 | 0, 1, 2, 4 | 0 to 11% | Passed |
| 32 | 3 | 12% | One read was shed for contention that had begun before the loss. 40% of the calls were shed before it, and none for a window in or near the outage |

One more run is void: the end of its shell resumed the paused nodes early.

## Failed attempts

| Attempt | Result |
|---|---|
| No window counts any stall | A burst also looks like one. `bursts.rs` had 22 recoveries instead of 0 |
| A call uses the sequencer if it has read or lacks one of its rows | A prefetched row with a hint's copy is neither. On 600 nodes such calls left the window during a failover, and the slowest took 2.3 to 2.8 s instead of 2.0 to 2.75 s over five seeds |
| No call waits for the window of a vat that it has only prefetched | Calls that do use it then fetch before their refusal, and wait a second time. 3 of 8 seeds of `bursts.rs` missed a limit, against 1 |

## Related fixes

- A call waited for the window of a vat that it only prefetched. A method is now exempt from that once it has returned without using such a vat on this node.
- A stream's window refused handlers, which then slept and began again at the end of the queue. They now take turns with calls, as in other windows.
- `Contention::record_conflict` was quadratic in the destinations of a channel's lock. Its test checks the result, not the time.

Closures did not accumulate in these runs: there was at most one in the 4 to 7 s after a branch was lost. We did not try longer outages.
