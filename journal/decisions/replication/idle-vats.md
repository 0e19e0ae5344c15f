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
  compaction thread used the most CPU time, so one checkpoint job for every 128 snapshots is the next suspect.

## Measurements

Each ran once or twice, on a debug build, with 3 nodes and the client on 4 cores of a machine whose load average was 20 to 75. They are indications only.
Nothing ran with 2 million vats.

| Case | Result |
|---|---|
| Restart of all nodes with 250,000 vats | 40 of 40 calls committed at the first try, after 7 s. 412 to 478 MiB resident |
| 100,000 vats with a budget of 256 MiB | All calls committed. 172 to 197 MiB resident, and 120 to 139 MiB after a restart |
| Backup of 150,000 vats of 1 KB | 66 s. The command sends one request for each vat |
| `bench idle-vats --vats 150000 --active-fraction 0.13 --rate 3000 --duration 15 --pause 15` | No violation. First calls had a p99 of 198 and 148 ms, and later calls of 106 and 58 ms |
| Empty disk with 150,000 vats | About 900 vats a second at first, and 300 after two thirds |

## Rebuilding a disk

Every checkpoint job writes the key of the log's start, so its run overlaps all others, and every sixth job rewrites up to 256 MiB. A sender had 64 sessions, and each waited for a job.

| Option | Verdict |
|---|---|
| Log a small snapshot, and let ordinary checkpoints store it | No extra job, but a new record in the log. Not built |
| More sessions | Each flush visits all of them, and jobs still follow each other at once |
| Sessions that have sent their last chunk wait outside the limit, and the recipient paces its jobs | Chosen. Up to 4,096 wait, and a job that completes many delays the next by up to 500 ms. A single move does not wait |

| Build | Load average | Result |
|---|---|---|
| That change alone | 45 to 120 | 13.5 minutes. About 1,400 vats/s for 40 s while the leader of the directory changed, then 3,700, falling to 1,900 |
| With three further fixes | 115 to 140, with tests on the same cores | 14.5 minutes. 3,800 vats/s for the first 2.5 minutes, until the tests started |

The earlier code was not run with an optimized build, so the gain of the first change alone is unknown. The fixes were measured only together. Two of them:

- The recovering node checked twice a second whether it had all replicas, by looking up each from the first. That took 300 ms near the end. It now subtracts two bitmaps.
- Each change of membership made the next tick collect the peers of all 50,000 active replicas: 25 ms, and a tenth of the protocol threads' time. The search now ends once it has found every watched peer.

A third of the remaining protocol time is range scans of the store, when a leader starts and before it steps down. One read of a small vat's whole range would replace them.

Those runs had 2 million vats, on 49b502cf. On 0.5.0, the same change and the first two fixes repaired 200,000 vats of 1 KB in 64 s, against 88% of them in 240 s.
