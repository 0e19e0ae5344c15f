# `/ready` became true for good before a node had its data

Independent testers (models) found it in 0.4.0, with `open/upgrade/empty_node_is_ready_before_it_has_replicas` and
`open/reports/isolated_restart_is_ready_before_catch_up`.

## Symptom

A node on an empty volume answered 200 after 0.2 s, and a rollout that replaced one pod at a time destroyed a vat. A restarted node that
could not reach its peers for 3 s answered 200 after 1.1 s, and the rollout stopped a vat for 11 s.

## Cause

The check looked for a lagging replica among those that existed and whose majority it had heard. With no replica or no peer it found none, and
the server latched that result.

## Fix

What is unknown now counts as missing (`crates/directory/src/hosting/readiness.rs`). The node waits for an answer of the directory and for the end
of its disk's recovery, lists its timelines from that map, and removes each when its replica has caught up. An idle replica counts when a majority
has the same log, so no vat is activated. The 503 names the cause.

| Option | Verdict |
|---|---|
| Wait for the end of the recovery alone, or for peers alone | Each leaves the other report |
| Accept a map from any peer | That peer can have missed the same new vats |
| One latch for the node | An exempt timeline would stay exempt after its majority returns. Under load, some replica is always being activated |
| A latch for each timeline | Chosen |

## Cost

Each start of a shard writes one entry to the directory. A node that restarts while the directory has no majority stays unready, although its vats
may serve. So does one with a replica of a lost timeline.

## Tests

`crates/simulator/tests/scenarios/readiness.rs`. Its seeded rollout probes after every event, and stops the next node at the first success, with empty
disks, isolation, idle vats and shards.
