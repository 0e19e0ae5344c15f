# Containers and readiness

## Problem

A rolling restart that waited for `/ready` stopped a vat of 400 MB for 14 s, because a node was ready before it had the vat's rows. There was no image or chart.

## Options

| Readiness | Verdict |
|---|---|
| Ask for the cluster's status at each probe | Every node answers each probe, and a lost majority elsewhere blocks a rollout |
| The local set of lagging timelines, as in `status` | It includes led timelines whose follower is down |
| The survey that each restarted replica already makes, and the comparison of idle replicas, in timelines with a majority | Chosen. It adds no message and wakes no vat. Each shard latches the result |

| Read-only configuration | Verdict |
|---|---|
| Edit `known_members_file` and `founding_permit_file` in each `node.toml` | The node would not find the mounted secrets and members, which are looked up beside the former |
| Copy the directory once | A changed `node.toml` would have no effect |
| The entry point links the fixed files, and copies the three that a node changes once | Chosen |

## Still open

- The image and the chart have not run. The chart does not map zones to failure domains, and keeps the log's witness on the data volume.
- The founding permits must be removed from the Secrets by hand.
- Each shard uploads its own archive objects. One series per host needs a capture that merges the shards' fences.
- The cost of uploads and the speed of a large recovery are not measured, and no test uses a real S3 server.
