# A relay's cut link lost a share of a hub's messages, and a failed relay closed a healthy stream

## The cut link

**Found by** the `streams` tester, a model (D85). Script: `streams/cut_relay_link_loses_hub_messages`.

**Symptom.** Sales to one node took 360 to 490 ms instead of 30, for as long as its link to one relay was cut.

**Cause.** A hub rotates over its relays for every destination, and checked only its own links to them.

**Fix.** A probe between the hub and a peer shows that one of them has waited too long. The next renewal has each relay check its link to that peer, and its answers list the peers
that do not respond. The hub avoids the relay for those, and sends directly if none is left. A renewal names at most four peers, because every node probes a saturated hub.
Checking every link in use would double a relay's packets. The calls whose messages were lost before the check still wait for their timeouts.

**Test.** `stream_faults::hub_avoids_a_relay_that_cannot_reach_the_destination` took 2.7 s against 100 ms without the fix.

## The limits of `failed_relay_is_replaced`

That test passed or failed with the simulator's random stream, and [had been weakened](../../decisions/testing/changed-tests.md). It failed on 3 of 16 other seeds even after the first fix below.

| Cause | Fix |
|---|---|
| The simulated client sent a call to the paused node again, because followers still named it or by a random draw, and waited a second timeout | In this test it avoids a node that has timed out until it would answer a ping, as [the real client](../../decisions/clients/client-failover.md) does |
| A root's new leader had an old path to the hub through the failed relay. Its probe was lost there, and was repeated only after the timeline counted as suspected. So it had the directory close a healthy stream, and calls took up to 2.3 s | A probe is repeated as soon as the path through its failed relay has ended |
| An isolated root kept a streamed call until its timeout of 2.4 s, although it was deposed | It gives up the attempt once it also suspects the sequencer |

With its original limits, the test now passes on its own seed and on 48 others.
