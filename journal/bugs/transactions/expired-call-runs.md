# A call started after its timeout, when a partition ended

**Found by** the `audit` tester, a model. Script: `history/expired_call_runs_after_partition`.

**Symptom.** Calls with a timeout of 200 ms started over 1 s after they were sent, and committed.

**Cause.** A call carried a duration, which the leader started on arrival. Time in a send buffer, at a relay or in the socket of a paused node
did not count. Both clients also gave each further copy the whole timeout again.

**Fix.** A call states its deadline in the monotonic clock of the node that it goes to. The client reads that clock from the welcome, every 10 s,
and with each ping of a detour. A reading bounds the offset from both sides, and the estimate moves only as far as those bounds require, so a delayed
response does not spoil it. The estimate is a lower bound: a deadline is early by the time of one response, and late only by rounding and drift.

No safety property depends on this. A wrong estimate either lets a call run late, which its timeout error has always allowed, or has it refused without effect. After such a
refusal the client reads the clock and sends the call again, so only its own clock ends a call. That covers a client whose machine was suspended.

| Not chosen | Why |
|---|---|
| A deadline in wall time | A client with a wrong clock could commit nothing |
| The client stamps each request, and the node tracks the smallest offset | The node cannot tell a long delay from a paused client, so it would have to give way after some time |
| The client resets a connection that has an expired request | It misses what a relay holds and a client that has died, and adds handshakes to an overloaded node |

**Cost.** About 4 more bytes in a call, and in the Rust client one more lock and a copy of the method's name. It was not measured. The client protocol
is still version 2: the clock in the welcome offers the new requests, and clients of 0.2.0 send durations as before. A query has no effect, and keeps its duration.

**Tests.** `a_call_that_its_node_reads_after_the_timeout_does_not_run` and "a call that reaches its leader after its timeout does not run" fail when
the clients send durations. `call_commits_after_the_clock_of_the_client_has_paused`, "a call is sent again if a node takes it as expired..." and the unit test of `NodeClock` cover wrong estimates.
