# A paused leader committed a call with earlier code after `deploy` had returned

- **Finder:** an independent tester of the core, a model.
- **Script:** `paused_leader_commits_earlier_code`.

## Symptom

A vat's leader was paused, and the link between its followers was cut. A deploy returned and named only that leader as unreachable. A later call committed with the earlier code.

## Cause

[A node confirmed a deploy](earlier-code-follows-later-code.md) at once for a vat without a quorum, and after 2 s for one that was still electing. The leader kept its term, executed the call when it continued,
and its followers acknowledged the entry.

## Fix

Followers cannot tell such an entry from one that is committed, so the leader must not propose it.

1. A heartbeat already bounds its own creation time on the recipient's monotonic clock. It grants a lease from that time, unless its frame announces a deploy that the recipient has not stored.
2. A leader executes a call, a message or an upgrade only if that arrived before the end of the leases of a majority. Otherwise it waits for the next heartbeats. The arrival counts, not the execution, so any round trip permits progress.
3. A node confirms a deploy when each peer has announced it, or when the leases have ended. That replaces the wait for each active vat.

Queries need no lease, because a majority confirms the leader, in frames that announce the deploy.

## Options

| Option | Verdict |
|---|---|
| The follower raises its term | The old leader has the longest log, so it is elected again and commits the entry |
| The follower holds entries until the leader announces the deploy | It only delays the commit |
| A leader that knows of a later deploy executes nothing | The call can precede the first frame that announces it |
| A round trip before each execution | It needs no clock, but doubles the latency of every call |

## Test

`paused_leader_whose_followers_lack_a_quorum_commits_no_later_call_with_earlier_code` in `crates/simulator/tests/scenarios/earlier_code.rs` has 12 seeds and pauses. It failed without the fix, and with steps 1 and 2 alone.

## Costs

- No new message or format. Each execution of a call looks up its vat's replica and peers.
- `deploy` takes at least 2 s while a node is unreachable. A leader whose majority has been silent for 1.75 s holds new calls until their next heartbeats.
- The promise now assumes monotonic clocks that keep running, at rates within an eighth of each other, and one `heartbeat_interval` for all nodes. A wrong assumption only lets earlier code run later than promised.
