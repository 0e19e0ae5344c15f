# Fault tests on real processes

## Problem

The simulator shares code and assumptions with the system. It has no real sockets, threads, disks, JavaScript or client.
`crates/faults` tests the binary from outside. It was written from the promises and the docs, without reading the
transaction and replication layers.

## Design

| Question | Choice | Alternative |
|---|---|---|
| How to find the serial order | Each account logs its transactions. The graph is then exact, also for calls whose result was lost, and checking is linear. | A search over register histories, which is exponential and needs short runs |
| Partitions | Loopback proxies that find a connection's source node in `/proc`. They need no privilege, and one direction can really be cut alone. | Network namespaces need root, and one-way packet loss soon stalls TCP both ways. The run on separate machines covers packet loss. |
| Disk faults | The bad disk returns beside a stale replica, while the intact one is down | With two healthy peers, a bad disk that votes would go unnoticed |
| Recovery times | Reported from the history | Asserting them would fail on a busy machine |

## Runs

All used the development profile, with assertions. The local machine has 32 cores and was shared, at a load average of 30
to 120, so its times are upper bounds. **No run has shown lost data, a wrong result or a panic.**

| Run | Commit | Load | Operations | Result |
|---|---|---|---|---|
| Local, all 18 faults | before 7cae541 | 400/s, 32 accounts (the default) | 59,078 | Collapse: `availability` 22, `liveness` 1 |
| Same | before 7cae541 | 300/s, 320 accounts | 56,628 | Collapse: `availability` 208, `liveness` 5 |
| Same | 7cae541 | the default | 55,143 | Collapse: `availability` 1 |
| Same | 7cae541 | 80/s, 96 accounts | 7,876 | Passed |
| CI, three clusters at once | 6377aaf | 80/s, 96 accounts | 8,684 | Passed in 48 s |
| 9 one-core machines | 7cae541 | 200/s, 216 accounts | 64,002 | Passed the checks, but collapsed twice |
| Same, without wide calls | 6377aaf | 200/s, 216 accounts | 14,402 | Passed |
| Local, seeds 1 to 3, 97 faults | 6377aaf | 80/s, 96 accounts | 47,016 | `availability` 4, from a defect of that check; otherwise passed |
| Local, all 18 faults | 7a6b4f2 | the default | 53,508 | Passed the checks, but collapsed |
| Same | dd00603 | the default | 46,653 | Collapse: `availability` 1 |
| Same | dd00603 | 200/s, 216 accounts | 22,618 | Collapse; `outcomes` 1, the refused query |
| Same | de17858 | the default | 46,391 | Collapse; `outcomes` 3, the refused query; `liveness` 1, SIGHUP |
| Same | de17858 | 200/s, 216 accounts | 23,550 | Collapse; `liveness` 1, SIGHUP |
| Local, 4 faults, load average 50 | de17858 | the default, and 200/s on 216 accounts | 13,730 | Passed, no collapse |
| Local, all 18 faults, load average 30 to 50 | de17858 | the default | 35,572 | Passed, no collapse |
| Local, 8 rolled-back disks | de17858 | 80/s, 96 accounts | 5,682 | Passed |
| Local, all 18 faults, ten cores, load average 12 to 16 | 190d543 | the default | 34,249 | Passed, no collapse, every target met |
| Same, two cores for all processes, load average 12 to 25 | 190d543 | the default | 39,613 | Passed, no lasting collapse; one-timeline writes missed their target in 4 faults |

CI was first written with 200/s on 15 accounts. It was set to the lighter load, before its first run, because the
collapse below was already known. Since the [second review](#second-review) it runs the default.

The 9 machines had a round trip of about 2 ms through tunnels that use their one core. The faults were: power loss of one
node, and three times of all nodes; a pause; an isolated node; a one-way partition; a 4 to 5 split; a disk capped at 10
operations per second; a full disk; clock steps of a year and an hour in both directions; a destroyed and replaced node;
moves and deploys. The node with the full disk exited with a clear message, and rejoined once there was space. The capped
disk never passed `disk_stall_timeout`, so the second run added competing writers until it did. That run's history was
not retrieved, so it has verdicts and no recovery times.

## Recovery times

Commit gaps in ms, at 80/s. The gap during a deploy, which pauses nothing, is already 170 to 640 ms at this rate, so the
200 ms target of a move cannot be resolved.

| Fault | Target | Local | CI | 9 machines, while collapsing |
|---|---|---|---|---|
| Leader killed, or its power lost | 1,000 | 424 | 581 | **1,699** |
| Leader paused | 1,500 | 1,318 | 959 | **3,443** |
| Leader isolated | 1,500 | 938 | 1,307 | **1,772** |
| Leader's output cut | 1,500 | 1,020 | 1,288 | 1,122 |
| Leader's input cut | 1,500 | 905 | 935 | |
| Full disk | 1,000 | | | 562, not collapsing |
| First `timeline_unavailable` after a lost majority | 2,000 | 1,298 | 1,243 | |
| Slowest one-timeline write in any of these | 2,000 | 1,312 | **5,356** | **9,658** |

## Failures seen

### Contention collapse

On the 9 machines the load ran at a p50 of 10 ms and a p90 of 25 ms for minutes. Twice, a fault of a few seconds tipped it
into a p50 of 1 to 5 s, with about a third of the calls timing out and nodes at 75 to 94% CPU. The second time it lasted
110 s, until the load ended. Locally, unrelated accounts had no commit during a whole outage, which breaks promise 5.

Removing parts of the load, after one burst of 600 operations at 200/s (one run each, on 6377aaf):

| Load | Back at a p50 of 10 ms after |
|---|---|
| Complete | Not within the remaining 15 s, and getting worse |
| Without the call that reads all 216 accounts, 0.4 per second | 9 s |
| Without that and the hot object | 3 s |

So the wide read-only call sustains the collapse. The same audit as a query does no harm.

**On de17858 it depends on the machine's load.** At a load average of about 90, where the load generator itself was starved
of CPU, calls still took up to 53 s, and the runs recovered only in their second half. At 30 to 50 the default load did
not collapse: commit gaps were 119 ms after a kill, 873 ms after a pause, at most 1,246 ms after a cut and 158 ms in a
move. One target was still missed: one-timeline writes took up to 4.0 s with one link cut, and 6.0 s in the backlog of
`mixed`. The test on separate machines was not repeated, so the collapse is not shown to be gone.

**On 190d543**, after the [changes against it](../admission/contention-collapse.md), the checks were repeated unchanged, by the author
of those changes. On ten cores, commit gaps were 121 ms after a kill, 986 ms after a pause, at most 1,401 ms after a cut and
90 ms in a move. One-timeline writes took 1.1 s with one link cut, and 2.8 s in `mixed`. On two cores, 14% of the first
answers were `overloaded`, and one-timeline writes took up to 5.6 s in faults with a target and 11.8 s in the others, but
the latency came back after each backlog. The test on separate machines has still not been repeated.

### A query's timeout is reported as a refusal

When a node gives up on a query, the Rust client returned `Error::Refused` with the code `timeout`. Its documentation
allows only `Error::Timeout` for that, so `outcomes` failed. Both clients report a timeout since d66d8c9.

### `timeline_unavailable` from a timeline that has a majority

- A call whose timeout of 1 to 5 ms expires before the client has a connection is refused with "has no reachable leader".
  Nothing started, so the answer is safe, but it blames the timeline.
- An HTTP request to a node that is cut off from the leader gets 503, although other nodes would succeed. The guarantees
  now state this.

### In the harness

The first runs began with seconds of `timeline_unavailable` before any fault. The first guess was the proxies' lookup in
`/proc`; making it lazy did not help. The load itself had gaps of seconds. Growing the table of file descriptors at the
start removed them, which fits Linux blocking a threaded process at each doubling of that table. The first two runs above
had this defect, but the collapse also occurred without proxies, and after the fix.

`availability` first required a commit on every account during an outage. At 80/s some accounts got no write, or only one
just before the end, which gave four false alarms. It now requires a write that stalled in the first half. With that
rule, the three histories pass, and the collapsed history of 7cae541 still fails.

`rolled-back-disk` first replaced two directories, so the node noticed a copy from their inodes, and the peers' check was
never needed. It now keeps the inodes, and the nodes log that peers refuted them. Only the runs on de17858 had this.

In two runs the paused node ended with SIGHUP, at about the time when the shell that had started the run in the
background exited. That fits the treatment of stopped processes in an orphaned process group. It was not confirmed.

## Sensitivity

One binary had three of the simulator's mutations at once.

| Mutation | Result |
|---|---|
| A query does not wait for prepared attempts | Missed in 1,322 operations on 96 accounts. On 32 accounts, with 12 faults: `atomicity` 8, `query snapshots` 22. |
| A message overtakes an undecided one | Missed in both runs |
| A node ignores the peers that refute its disk | Missed in both runs, which had the defective `rolled-back-disk`. With the corrected fault, the run had not ended after 100 s, and gave no verdict. |

So the light load of CI was a weak test of isolation.

## Second review

The lighter load and the correction of `availability` had been chosen by the tests' author. All runs here used the development
profile on three cores that were shared with builds, at a load average of 45 to 80.

**The load.** The default passed all 18 faults (42,220 operations), and then all 22 (66,989), so CI now uses it.

**`availability`.** The correction was right to require a write that stalled. But before and after it, one commit at any time
excused an account for the whole outage, counters and reads were ignored, and one refusal was enough for the lost timeline.
The correction also ignored stalls in the second half.

| Rule for a blocked account | Result |
|---|---|
| Any unserved read, write or addition needs a commit of its kind within half of the outage | Passed 12 outages. One violation in a CI run, whose history was lost. With three clusters on the three cores, 56 in 18 outages |
| The same, but a request that was shed needs one only within the outage | 16 on those histories. In the two that were examined, half or more of the answers were `overloaded`, in one of them before the outage too |
| The first rule, unless over 10% are shed; then a write needs a commit within the outage, as before | Chosen. None on those histories, and never weaker than the earlier rule |

`outcomes` allowed a final `overloaded`, which the interface does not; that is gone.

**Seeded bugs,** one at a time, with `crates/simulator/mutations/run --processes`:

| Mutation | Result | Change that it needed |
|---|---|---|
| `query-skips-prepared` | `atomicity`, `query snapshots` | The default load |
| `message-overtakes-undecided` | `messages`, `liveness` | The default load, with half of the messages to one account. The two were not tried separately |
| `old-disk-not-detected` | `liveness`. A run of the disk faults alone gave `durability` and nine other checks | See below |

The last one first looked caught, but that was the false alarm above; then it survived. The victim had replicas of other
timelines, and their live leaders noticed within 60 ms that it lacked acknowledged entries. That second defense hid the
missing first. The fault now kills every node, so the stale replica's witness is the only evidence. A run also stops waiting
once a node has crashed, and gives later steps 10 s after the first incident, so a broken cluster gets its verdict.

**Promises without a check** were found by listing those of the README and the docs: dead letters, timers that fire early,
phantoms, backups, planned operations that fail no request, repair, drains and a lost directory. The creation of vats stays
with the simulator: a new vat could land on the two nodes that `lose-majority` stops.

## Nine separate machines, at 16031f2

One run of `vatline-faults load` on 9 one-core machines, with a fault plan that the reviewer of this entry wrote: 168,002
operations, and no violation in any of the 14 checks. It included real power loss of one and of all nodes, partitions, empty,
old and rolled-back disks, a lost node, a slow disk, packet loss and a clock step.

| Fault of the hot leader | Commit gap, ms | Slowest write over several timelines, ms |
|---|---|---|
| Kill | 160 | 356 |
| Pause | 1,313 | 1,697 |
| Power loss | 1,020 | 1,964 |
| Isolation | 1,349 | 1,968 |

Nine nodes never use aggregators or linked members. Those are covered by the model, by Furlong's verification on 150 and
600 machines under faults, and by the simulator: seeds 700000 to 799999 passed on this commit, with 127,888 linked members.

## Third review, and 30 nodes

**Promises that had no check on real processes,** from a new list of those in the README and the docs:

| Promise | Why it was missed | Now |
|---|---|---|
| A value from the hot object is right in other timelines | Nothing flowed out of it but the result, so no amendment changed an object | Every entry and message of a sale has its serial number, and 1 sale in 199 depends on its parity |
| A counter's reads and refusals are true, and it is never overdrawn | Only totals and the final value were checked | Bounds from the additions that had begun or were acknowledged |
| Upgrades | The check passed if nothing ever migrated | Every entry has the version of its code |
| Scope and reuse of keys, assigned ids, retained results | The load used none of them | It does |

New vats, `destroy`, the retry of a dead letter and the archive are still not tested under faults on real processes.

**`availability`.** The earlier corrections were sound, and left three holes. A locked hot object makes the cluster shed over 10%,
which the check took for a lack of CPU, and then one commit per account passed. Calls that the loss had interrupted, and those of
the first half, could fail for a timeline that they did not use. Any number in a message, such as a node id, counted as naming
the timeline. Each now has a rule and a unit test.

This review then corrected three false alarms of its own, after seeing them: on 768 accounts, a call that was shed within 1.5 s of
the loss and then abandoned counted as a blocked account; so did an HTTP call that a paused node answered after the outage; and the
new rule on unrelated timelines also matched `overloaded`. **A second reader found that the third was no false alarm:** a saturated
node shed unrelated calls for a lost timeline's full queue throughout an outage. That is fixed in 9a10c48, and the rule is back for
all but the outage's first quarter. The first excuse now ends after 2 s. The second still covers HTTP calls to any node. The commit gap of a timeline means little while the hot one is lost,
because it then gets under 3 calls a second.

**What the hot load found,** on 30 processes that shared 8 cores:

| Symptom | Cause |
|---|---|
| After the first fault, 6% of all sales were linked, and their p50 stayed at 37 ms instead of 14 | A lower row was hot for a moment and its queue attracted the hot row. Each batch renewed that. Fixed in 20b869f |
| 400 mixed operations and 500 sales a second collapsed without a fault, with a p50 of seconds. 23 nodes had 4 to 19 ms | Wide calls were the first guess, and limiting them changed nothing. With that fix and 85639e5 the p50 was 19 to 134 ms, in one run |
| A hot object that appends to its own map was hardly ever linked | The row of the next key becomes hot too. Under `--hot-rate` the hot account therefore logs no sales, and its log is rebuilt from the serial numbers |

The runs under faults use 100 mixed operations a second instead of 400, because only that rate kept members linked when it was chosen.

`vatline-faults local` passed the seven new faults on 24 nodes, with 43,096 operations. A quarter of those were shed, and the run
used more system than user time, probably for the proxies' lookups in `/proc`. So its recovery times are of no use at that size.

**30 one-core machines, at 20b869f:** 303,001 operations, 163,655 linked members and 360,274 aggregated requests, with the faults of the
nine machines and those of the new roles. No wrong answer. `availability` reported 2 of the false alarms above, and none when the
history was judged again.

| Fault | Longest gap in the hot object's commits, ms | Notes |
|---|---|---|
| Hot leader killed, paused, cut off | 63; 1,271; 1,238 | |
| Aggregators paused | 424 | |
| A link acceptor's leader loses power; its majority is cut off | 363; 587 | |
| The hot leader and 7 others cut off | 1,191 | The heal cost 5 s with a p50 of up to 1.2 s |
| 14 against 16 | 7,037 | Two link acceptors were on the other side, which is a documented limit |
| 3% packet loss for 10 s | 1,018 | Hot commits fell from 480 a second to between 2 and 270 |

**The same plan at c21b605,** after the last change of behavior: 303,002 operations, 152,563 linked members, and no violation in any of
the 17 checks. The hot object's gap was 78 ms after a kill, 1,146 ms after a pause, and 953 and 1,355 ms after the two cuts. One move
paused it for 236 ms, against a target of 200.

**The simulated clients of the peak scenario** were compared with `crates/client` and the server. Both changes are faithful. The real
client never sends a second copy to a node that has one, and the server writes each connection once per flush. Up to 20 responses
the model charges more frames than 20 clients would cause, and it charges one for each request, which real clients share. It is
lenient in three ways: a saturated node always answers pings, responses beyond the twentieth cost no bytes, and all clients together
search for a leader 100 times a second, where 20 real ones send up to 1,500 probes. With 1,500 searches and a charge for those bytes,
the three tests of `peak.rs` still pass. The first was not tested.

## Streams and holders on 30 machines, at cb040b3

30 one-core machines, and a generator with 4 cores that ran `vatline-faults load --rate 100 --hot-rate 400 --vats 40
--accounts-per-vat 16 --faults deploy,backup`. The fault plan's author wrote none of the code under test. A is the hot timeline of
every sale, and B the other one. Machines differ in speed by up to a factor of 2, and each time is one sample.

The first run had 260 s, 130,002 operations, 85,986 sequenced calls and 424 closed streams. **None of the 17 checks had a violation,**
and no node crashed. With one committed entry deleted from that history, `durability` and five other checks of safety fail.

| Fault | Longest gap in A's commits, ms | Slowest write over several timelines, ms |
|---|---|---|
| The sequencer is killed; paused; loses power | 74; 943; 358 | 338; 2,053; 672 |
| B's leader loses power | 71 | 756 |
| A's leader is cut off for 4 s | 982 | 2,699 |
| The output, and later the input, of both preferred leaders is cut for 4 s | 131; 62 | 4,984; 5,010 |
| All mirrors are paused for 3 s, and with them the majority of 3 vats | 156 | 3,155 |
| 4 relays are killed for 2 s, and with them the majority of the directory | 43 | 2,480 |
| The sequencer and the witness are killed | 537 | 4,136 |
| The majority of A; of B; of the directory is lost for 10 s | not applicable; 57; 49 | 1,406; 378; 338 |
| 3% loss, 1% duplication and 2% reordering on all machines | 37 | 209 |
| 14 against 16 for 6 s | 1,556 | 7,109 |
| All nodes are paused and then lose power, for about 5 s | 5,726 | 8,417 |
| An empty disk in A; a damaged one in B. Each returns with a stale replica, 3 s before the intact one | 5,222; 51 | 1,851; 1,681 |
| The link between the preferred leaders is cut; the clock of A's is an hour ahead for 5 s | 92; 82 | 269; 241 |

Packet loss had cost the previous design a gap of 1,018 ms. Partitions are the weak spot: after each cut of 4 s, writes that took over
1 s continued until 5.5 to 6.9 s from its start. The one-way cuts hit no sequencer, so their short gaps say nothing of its failover.

**A mistake of the plan.** The damaged disk was meant to be an old one, but its copy had not been synced before the power loss. A second
run of 44 s and 22,002 operations restored a synced copy, and also had a deploy and a backup before any fault. It had no violation either.

| Not covered by these runs | Why |
|---|---|
| A commit on guessed rows | Every write uses a collection of its account, and no metric counts guesses |
| `availability` during partitions and power losses | It was applied to the three outages of 10 s, and in full only to the two that lost one timeline |
| `planned operations`, in the first run | A nearby fault excuses most failures |
| New vats, `destroy`, `tryCall`, the retry of a dead letter, the archive, the TypeScript client | The load uses none of them under faults |
| Fairness, the memory budget, saturation | 500 operations a second reach none of those limits |
| Slow, full and rolled-back disks, repair after a lasting loss, drains, an upgrade from 0.1.0 | They were not in the plan |

## The record, scenarios and rotation on 30 machines, at 59b2fb5

Most of the list above now has a check. Adding those features to the accounts' operations would have changed every existing check, and
the accounts' logs rule out guesses. So they are separate **scenarios**, whose objects live in six of the accounts' vats, the two
hot ones included. Their cost is that they are outside the graph of serializability, and may fail with `timeline_unavailable` at any time.

The load was as above, with `--scenario-workers 2`, and a deploy, a rotation, a backup or an overload 9 s after the end of the previous one.
In 150 s it met the faults of the previous plan, except for the cut input, the cut link, the clock step and the 10 s without the
directory. The old disk was a synced copy.

| Commit | Operations | Followed turns | Result of the 24 checks |
|---|---|---|---|
| 5abe4fe | 75,002 | 191,709 | `liveness` and `turn order`: `timeline turns --node` failed at the gap that a snapshot leaves in a node's record. That also skipped the token probes. 53f07c5 fixes it |
| 59b2fb5 | 75,002 | 203,231 | No violation |

The second run committed 2,658 payments, 737 calls with `tryCall`, 341 creations, 238 destructions and 69 large writes, resolved
179 dead letters, and made 300 token probes. With one value changed for each, all seven new checks fail on its history.

**Latency is the weak spot.** Without faults, in one run of 8 to 10 s each:

| Load | p50, p99 of commits, ms | First answers that were `overloaded` |
|---|---|---|
| 500 operations a second | 46, 151 | 0 |
| The same with scenarios | 269, 2,979 | 20% |
| 3,100 a second, without scenarios | 192, 3,039 | 82%; about 390 a second committed at once |

A write of 2,500 rows and 1.2 MB per vat took a median of 0.7 s and up to 3 s there. The slow periods coincide with those writes, but
the scenarios were not run separately. After the power loss of all nodes, calls were shed until the load ended 20 s later.
The last two rows reused the cluster of the first, which was a mistake: transaction numbers repeat, so `record` failed and gives no verdict.

Still not covered: the archive and salvage; the TypeScript client, the HTTP follower and searches of the record; `replaceRef`, the operator's
credential, and `cluster-key --finish` during a fault; fairness and the memory budget; slow and full disks; an upgrade from 0.1.0.

### Second reading of changed tests

| Change | As strict? | Now |
|---|---|---|
| `failed_relay_is_replaced` gave some calls 3 s | No | 1.5 s for all; the worst takes 1.43 s |
| Unreachable relay candidates cost up to 1,500 ms under contention | No, it could not tell them from a failed relay | 200 ms; it takes 16 |
| Trips of a hot purchase on 30 nodes, from 20 to 22 | No | 20; it takes 18 |
| With streams, its frames on 9 nodes from 13.5 to 18, entries from 2.4 to 3.4, and executions of a hot call from 2.5 to 3.5 | No | Unchanged, because it takes 17.0, 3.2 and 3.0. Trips fell from a bound of 18 to 12 |
| A simulated client resends a request that was sent into a partition | Yes: the model had dropped it without breaking the connection | |
| The commit model omitted the acknowledged timestamp, and that only a prepared participant applies. Ballot 0 had 2 leader changes instead of 3 | No | All three are restored |
| A recovery together with a leader change left the exhaustive search of CI | No: it is ignored, and has no holders | Unchanged. The walks sample it, and check progress under more faults than before |

## A dead letter that was listed and then handled

We repeated the plan of 59b2fb5 on 30 machines, after the later fixes. Of the 24 checks on 75,003 operations, `dead letters` failed
once: a letter that the operator had listed and then tried to discard had taken effect, once.

Its message was sent as the cluster was split in halves. The list read the leader's rows without waiting for their commit. That explains
the history: a leader without a majority listed the letter, its successor ran the handler again, and by then the handler could succeed.
We found this by reading, and have not reproduced it. The list of one timeline now waits for the commit, as `retry` and `discard` did.

The list of all timelines and the count were [fixed later](../../bugs/messages/dead-letter-answers.md).

## A live vat that was marked as abandoned

Three of the seeds 2,000,000 to 2,049,999 failed `Progress`: 2012978, 2013955 and 2047125. We traced the second. The directory marked a
spare as abandoned while two of its hosts were unreachable, which suspends its moves. The next directory leader checked it only after
60 s, and asked only the preferred leader. A new leader now asks all hosts of an abandoned spare at once, and the three seeds pass.

Until that check was answered, status and a deploy's check of stored classes left the vat out. The mark itself was [fixed later](../../bugs/directory/abandoned-live-vat.md).

## Changed tests and their second reader

A second reader checked ten changes to existing tests. Two are weaker, both because the acknowledgement delay is 40 ms until a node has
seen a loss. The first loss on a link may take 50 ms instead of 16, and an established link that loses UDP 160 ms instead of 100.
A link without UDP from its start has its bound of 100 ms again.

`failed_relay_is_replaced` took 893 ms instead of at most 100 at 8b60785, when its client drew a stale route to the paused node. That
cause was [removed later](../../bugs/network/relay-with-cut-link.md).

## The repeat at 07a9d7e: one blocked account

After the fixes above, the same plan on 30 machines passed 23 of the 24 checks on 75,003 operations, `dead letters` included.
**`availability` failed once, and we have not traced it:**

```text
account=419 was blocked for access=Balance from operation=16691; lost=[5]
```

No answer was wrong. `promises_hold_under_process_faults` had blocked cells at 8b60785, for which 5e0f1be and 9fd4497 removed two causes.

The simulator passed the 100,000 fresh seeds from 3,000,000 at 7eaadf7.

## Faults that the checkers had passed

| Fault | Already caught | Added |
|---|---|---|
| Send order | One sending object or sequential calls, with one receiving object | Any two handled messages between two timelines, by the record's turns |
| A failure that no committed state explains | A balance that is stale or never committed, a counter's bounds, an error that the method cannot cause | A revoked call, after which another operation sees the state before the revocation |
| Real time within a query | The last writer of each account that it shows | Earlier writers, the senders of handled messages, and additions to counters |
| Real time within a backup | Every call in it | Nothing |

Six of the new unit tests fail with the earlier checkers. The send order of a 30-node history had 650 consecutive pairs and no violation, and one
after two indexes were swapped.

The accounts have no method that fails only on a fractured read of two of them, so `--comparison-workers` adds one. Pairs of cursors advance together, and a
comparison throws, claims too many vats or allocates too much if they differ. The check `failures` allows no error but `timeline_unavailable`.
The workers are off by default and have a test of their own, `no_failure_follows_from_part_of_a_transaction`, so the other loads are unchanged.
With its options, the binary of 0.2.0 failed 24 of 1,101 comparisons; the five that the report shows had `limit_exceeded`. The current build failed none of 942.

## Strict forms

`--strict` judges availability without the rule for 10% of shed calls, the excuse for the first 2 s, and both excuses for late HTTP calls. The
history now has each HTTP request's node, so only a request to a stopped node is excused. `history/strict_fault_tests` ran each form
with seeds 0 to 2, on a release build of 771a566 at a load average of 47 to 97 on 32 cores.

| Form | Passed | Failure |
|---|---|---|
| The default load | 3 of 3 | |
| Calls that read 216 accounts | 3 of 3 | |
| 400 mixed operations and 400 sales a second | 2 of 3 | Only `strict availability`: a read was shed 1.7 s after the loss, and then abandoned |

Three runs do not show that a test is stable, so they are an intermittent known issue and no Rust tests.

## The plan on 30 local nodes

`history/k1_thirty_node_plan` repeats the plan of 59b2fb5 in network namespaces. Its first two complete runs were on a saturated machine. Both
failed `availability` and passed the other 23 checks.

| Commit | Outages | Load average | Shed first answers | `availability` | Its strict form |
|---|---|---|---|---|---|
| 771a566 | Kill, pause | 90 to 127 | 59% | 18. The five printed are calls that did not use the lost timeline, and were shed for the window of its stream | 217 |
| f6f9d62 | Power loss, partition | 42 to 47 | 30% | 3 accounts `blocked for access=Balance`, as at 07a9d7e | 111 |

Those three accounts show shedding, and no direct evidence of a lock. They got 1, 5 and 6 writes without the lost timeline in the whole outage. One was
aborted by an outcome request. The others were shed and abandoned, all but one within 4 s of the loss. With 640 accounts, often no later
write follows. That could explain the failure at 07a9d7e, which was not traced.

Five runs at 82d46c2, with no other work on the machine and up to three at a time, had no violation in any check.

| Seed | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|
| Operations | 75,005 | 75,003 | 75,394 | 75,003 | 75,002 |
| Committed at the first answer | 53,121 | 51,595 | 55,811 | 54,070 | 53,328 |

## A refusal after an outage, at 9eb6dac

`promises_hold_under_process_faults` failed `availability` once at a load average of 90, with 54% of its calls shed. A download that does not use the
lost timeline 2 was refused for the window of that timeline's stream. It was sent 9.6 s into the outage of 10 s, and was answered at 14.7 s, after 1.4 s in the window.
No such refusal arrived between 1.4 s and the end of the outage. So the call probably joined the stream after its sequencer had returned. The check judges an
exchange by its start, and cannot tell that from a call which the lost timeline held. It is unchanged, since an exemption would weaken it.

## The loads of disks, backups and secrets, at 90da3a3

They ran side by side at a load average near 90, each once, and found no violation.

| Load | Seed | Checked |
|---|---|---|
| `replication/storage_faults_load.py`, faults of processes, copies and links | 3101 | 1,471 writes and 1,484 reads |
| The same, on loop devices | 3102 | 1,221 writes and 1,233 reads |
| `backup/backup_load.py` | Random | 9 restores of 17,297 calls |
| `access/rotation_load.py`, with and without `--faults` | 3101 | 6,428 calls, 102 interrupted rotations, 1,445 uses of old secrets |
| `access/revocation_load.py --faults` | 3101 | 5,170 calls and 7,390 refusals in 49 epochs |

## Two failures on a saturated machine, at e267176

At a load average of about 50 on 32 cores, with half of all requests refused as `overloaded`, `promises_hold_under_process_faults` and
`promises_hold_without_any_one_role_of_a_stream` failed `availability`. No safety check failed, and neither test was changed.

All three reported calls have one shape. Each began in the last second of an outage, did not use the lost timeline, and was refused about 4 s after the outage had ended,
for the queue of that timeline's stream. The checker judges a refusal by the start of its request, so it takes that for a dependence on a lost timeline. The histories do not show
whether the calls waited for it during the outage too. The wait itself is [the backlog after a fault](../../bugs/admission/backlog-after-fault.md). The second test also failed `coverage`: its fault missed the sequencer.
