# Idle vats

## The problem

An operator's review ran three nodes with a vat for each user. A replica took 3.9 KB of heap whether or not it was used.

| Vats | Result in 0.3.0 |
|---|---|
| 46,100, with a budget of 256 MiB | Every call got `overloaded`, also after a restart |
| 150,000 | No backup: each `Seal` listed every replica, and all rounds had to fit in 20 s |
| 250,000 | No leader 189 s after a restart of all nodes. All replicas campaigned at once, and retries cancelled the votes |

## Options

Only the last was built. The sizes of the others are estimates from reading the code.

| Option | For | Against |
|---|---|---|
| One Raft group for each copyset and leading shard, with vats as key ranges | No Raft state for an idle vat. A profile put one group per vat at 15 to 22% of the CPU time | Only 12 points of that are Raft, and the rest is the locality of per-vat state. A vat's log index is also its epoch, its place in the record and the archive, its digest chain and its cut in a backup. Moving one vat or its leadership needs a new handover protocol between two groups, and stored data needs an online migration. About 6,000 lines in the code that has had the most wrong answers |
| The leader keeps its role while it is unloaded | No election at the first call | A failure still leaves a third of all vats without a leader, so the leaderless state is needed anyway. Every loop over the led vats would load all of them in one step. The transaction layer would restart within an epoch, which nothing tests |
| An idle vat has no leader | To Raft it is a late election, and to the upper layers a change of leader. A restart and a failure need no further state. The led vats stay few, so existing loops stay bounded | One election for each activation. Work that needs every leader must activate pages |

So the CPU time of one group per vat remains.

## Decisions

- **A cache, not a timeout.** A node with few replicas deactivates none, so small clusters keep their latency. The price is that ordinary tests never see an
  idle vat, so half of the simulator's random scenarios deactivate after 200 ms.
- **Idleness is a fact about a log position,** so it needs no entry and no sync. The leader sends it with its resignation, and the next checkpoint stores it.
  A replica that misses it campaigns, which is harmless.
- **A majority of idle replicas answers for the leader.** It has every committed entry, so the vat has no prepared attempt or dead letter. `status`, the list
  of dead letters, the record's followers and backups use that.
- **A backup needs no fence.** The first design logged a clock for each node above which idle vats would resume. But if a majority is still idle after the
  hold's release, the next entry commits after it. Whatever depends on that entry is above the cut or already counts as late.
- **Peers compare idle logs** after each start and each return. Waiting for all followers before a deactivation is simpler, but then a node that is down
  keeps every used vat in memory. A check only at the next activation would leave a lost disk unrepaired.
- **Campaigns are bounded too,** because tens of thousands of vats can be active at a failure.

## What went wrong

- The simulator found that a query over several vats never ended in 10 of about 350 seeds. It took longer than the delay, its first vats became idle, and
  their next leaders had no row history for its snapshot. A read now keeps its vat active for the retention of that history, or for 30 s if the query is long.
- By reading: after a restart, a voter dropped a pre-vote that overtook the answers to its own survey, which would add a backoff of 240 ms to first calls.
  It now answers when the survey ends.
- A backup of 150,000 vats had not ended after 4 minutes. A profile showed that the check of the operator's credential visited every replica, once for each
  vat that the backup read. It now visits one for each set of nodes.
- The repair of an empty disk overloaded one leader. Both healthy nodes activated every vat, and a follower took a repair for finished at its change of
  membership. The slower node had 65,000 active replicas and a saturated protocol thread. Each node now activates the vats that it will lead, and counts
  its waiting snapshots. It then had 12,000. The rate hardly changed.
- 512 instead of 64 concurrent snapshots of small vats showed no gain, in one run that shared its cores with tests, and were reverted. The recipient's
  compaction thread used the most CPU time, so one checkpoint job for every 128 snapshots was the next suspect. See [below](#rebuilding-a-disk).

### A deactivation skipped a repair

When a node returns with an empty or old disk, each leader queues a step of its membership change for the next flush, and the idle replicas are compared with that node's.
A vat that became idle between the heartbeat and that flush got neither: the comparison had begun without it, and its queued step found no leader. It kept two replicas until
its next activation, or the next change in that node's health. This took [3 of 100,000 seeds](../testing/final-checks.md#a-sweep-of-70e1a935).

A leader with a queued step is no longer quiescent. Comparing each vat at its deactivation would also work, but costs a round trip for each. `Change::is_idle` is unchanged, because
the steady state and the status of a move read it.

## Measurements with a debug build

Each ran once or twice, on a debug build, with 3 nodes and the client on 4 cores of a machine whose load average was 20 to 75. They are indications only.

| Case | Result |
|---|---|
| Restart of all nodes with 250,000 vats | 40 of 40 calls committed at the first try, after 7 s. 412 to 478 MiB resident |
| 100,000 vats with a budget of 256 MiB | All calls committed. 172 to 197 MiB resident, and 120 to 139 MiB after a restart |
| Backup of 150,000 vats of 1 KB | 66 s. The command sends one request for each vat |
| `bench idle-vats --vats 150000 --active-fraction 0.13 --rate 3000 --duration 15 --pause 15` | No violation. First calls had a p99 of 198 and 148 ms, and later calls of 106 and 58 ms |
| Empty disk with 150,000 vats | About 900 vats a second at first, and 300 after two thirds |

## Two million vats

[The manual](../../../docs/idle-vats.md#measurements) has the figures and their conditions: an optimized build without LTO, on 4 shared cores. Creating the vats took 18 minutes.
Memory and the restart met their targets. The first call missed its 50 ms with 75, but later calls had a p99 of 42 ms and the generator itself one of 9, so the machine's load is most of that.
Two earlier probes, a kill and a pause just after a restart, ended after 3.1 and 2.1 s. They did not record which node led the directory.

### Rebuilding a disk

Every checkpoint job writes the key of the log's start, so its run overlaps all others, and every sixth job rewrites up to 256 MiB. A sender had 64 sessions, and each waited for a job.

| Option | Verdict |
|---|---|
| Log a small snapshot, and let ordinary checkpoints store it | No extra job, but a new record in the log. Not built |
| More sessions | Each flush visits all of them, and jobs still follow each other at once |
| Sessions that have sent their last chunk wait outside the limit, and the recipient paces its jobs | Chosen. Up to 4,096 wait, and a job that completes many delays the next by up to 500 ms. A single move does not wait |

| Build | Load average | Result |
|---|---|---|
| That change alone | 45 to 120 | 13.5 minutes. About 1,400 vats/s for 40 s while [the directory's leader changed](#the-directory-stalls-its-node), then 3,700, falling to 1,900 |
| With the three fixes below | 115 to 140, with tests on the same cores | 14.5 minutes. 3,800 vats/s for the first 2.5 minutes, until the tests started |

The earlier code was not run with an optimized build, so the gain of the first change alone is unknown. The three fixes were measured only together:

- The recovering node checked twice a second whether it had all replicas, by looking up each from the first. That took 300 ms near the end. It now subtracts two bitmaps.
- Each change of membership made the next tick collect the peers of all 50,000 active replicas: 25 ms, and a tenth of the protocol threads' time. The search now ends once it has found every watched peer.
- Each new leader of the directory checked the failure domains of every vat. It now checks each distinct assignment.

The run also showed `/ready` at 200 with 27,000 of the vats rebuilt, so a rollout could have taken a second node. A node only checked the replicas that it had. A new disk now also
needs each replica that the map gives it, unless the other nodes have no majority for it.

A third of the remaining protocol time is range scans of the store, when a leader starts and before it steps down. One read of a small vat's whole range would replace them.

### The directory stalls its node

This is open. Two steps of the directory's leader visit every vat on the protocol thread:

| Step | CPU time with 2 million vats |
|---|---|
| `plan_moves`, at a new disk, the end of its recovery, a death or a drain | 1 to 3.2 s, from the log of long steps |
| `Leader::load` | 1.0 s, and 0.7 to 0.9 s without the check of failure domains. Half decodes the map, and half scans rows, probably the tombstones of granted spares |

A peer is suspected after 1 s. So a plan deposes the leader, and each successor can be deposed while it loads. That lasted about 35 s at both ends of the first rebuild, and 40 s after a pause of the leader, with further faults meanwhile.

Next steps: plan for each distinct assignment, and visit only the vats of those that change. Load only the pages that are newer than the node's cached map. That trusts equal versions to have
equal contents, which needs a check against accepted rollbacks first. Store the lowest id of a spare, and scan from there.
