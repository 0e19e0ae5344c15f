# A new hot leader told 600 nodes directly

**Effect.** After the hot leader of 600 simulated nodes was paused, no hot purchase succeeded again on 1 of 4 seeds
(`--peak 600 --seconds 4 --fault pause-hot-leader --packet-loss-percent 0 --cold-rate 0`). Unrelated changes had several times failed
`hot_leader_and_its_successor_survive_the_packets_of_600_nodes` in this way.

**Cause.** A node decides at the end of the transaction layer's run whether it needs relays. A leadership that begins in the later flush of replication
was announced without that decision. So all watchers got a direct report and answered directly: 4,000 frames a second, for which the leader was silent for over 1 s.

**Fix.** The announcement itself updates the hub.
