# Paused relays cut a healthy node off

**Found by** the `history` and `streams` testers, both models (D77). Scripts: `history/busy_leader_is_unreachable_while_its_relays_are_silent`
and `streams/paused_relay_blocks_former_hub`.

| Symptom | Cause | Fix |
|---|---|---|
| With all relays of a hub paused, 132 of 143 calls to it got `timeline_unavailable` | A hub dropped a relay only when another one answered. Its own probes kept it a hub | It also drops a relay after 5 renewals without any answer, or when the failure detector gives it up. It sends directly until new relays have answered |
| With one former relay paused, a former hub got no answers from a third of the nodes for 7 s | Its peers kept their paths for 10 s, and only a node that probes checks its path | A direct or detoured message that a hub would have relayed ends the path to its sender |

The same mistake had a third form, found by reading and not reproduced. Two hubs send through each other's relays, so neither renews its path
to the other. A probe that does not come through a relay of its sender now ends that path too.

The hub counts renewals and not time. A stall of its own process is one renewal, so it does not drop the relays when it needs them most.

Not built: checking the relay whenever a path is used. On 600 nodes each peer sends a few messages a second, so that would about double the packets of a relay.

**Tests.** `stream_faults::hub_stays_reachable_when_all_its_relays_pause` and `stream_faults::former_hub_gets_its_answers_when_a_former_relay_pauses`.
Both fail without the fix, with queries that have no answer.
