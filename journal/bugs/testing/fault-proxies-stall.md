# The fault tests stalled their own proxies

**Found by** runs of `crates/cli/tests/faults.rs` on a saturated machine.

**Symptom.** `planned operations` reported `timeline_unavailable` during a rolling restart, and during the deploy and backup after `kill-all`.

**Wrong guess.** Recent changes to starting nodes, probes and windows were suspected. But in one history all eight vats were unavailable before the first fault,
and in another the load generator started 10 requests in a half second instead of at least 250. The test process itself had stalled.

**Cause.** All traffic between nodes passes through proxies in the test process. To learn a connection's source, each read `/proc/net/tcp` on a thread of
its own. The start of the load and `kill-all` each open dozens of connections. On 7 shared cores the process then had 53 to 100 threads, whose scans took 5 to 7
CPU seconds within 3 s, and the two workers waited for a core or for the process's memory map. A timeline counts as unavailable after 1.5 s.

**Fix.** One scan runs at a time, and answers for all connections that preceded it (`nemesis/socket_owners.rs`). The process now has 5 threads, and a start takes
about 0.15 CPU seconds of scans. The product is unchanged, and so are the tests' limits, timing, workload and seeds.

**Test.** `one_scan_answers_for_all_earlier_connections_and_for_no_later_one`, which fails if every lookup scans.

Debug builds, each on 2 cores shared with compilers, two runs each:

| Version | `under_cluster_management` | Its first answers of `timeline_unavailable` | `while_a_stream_is_interrupted` | Its share of `overloaded` |
|---|---|---|---|---|
| 0.2.0 | failed, failed | 1,055 and 587 | passed, passed | 73% and 64% |
| Before the fix | passed, failed | 1,109 and 871 | passed, passed | 70% and 70% |
| With it | passed, passed | 0 and 0 | passed, passed | 65% and 68% |

**Not shown.** The stream test's failure did not repeat; only the stall after its `kill-all` did. Two earlier histories have refusals 12 to 28 s after the burst of
connections, with calls that took seconds on every node. They have the stall too, but a lack of CPU alone may have caused those refusals, and can still fail these tests.
