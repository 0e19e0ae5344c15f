# With a full spool and a small memory budget, calls and outcome requests got no answer

**Found by** an independent tester, a model: `open/stress/full_spool_leaves_calls_unanswered`.

**Symptom.** On nodes of 256 MiB whose archive had gone, every call timed out instead of being refused, and so did its outcome request.

**Cause.** While checkpoints wait, a leader still commits small turns on a reserve, which was 4 MiB for any budget. The margin in which followers accept entries shrinks with the budget.
So they dropped entries that leaders had admitted, and each later entry of the vat waited behind those.

**Fix.** The reserve is at most 1/512 of the shard's memory, so it keeps about the ratio to that margin that it has at full size. In three runs of the script the nodes refused calls with `overloaded`,
and each of the 7 calls that timed out had an outcome.

**Cost.** A shard below 2 GiB commits fewer turns while its log is behind.

**Limit.** The reserve does not follow a `checkpoint_bytes` that is configured below its share. Restarts are in [another entry](../memory/restarts-with-full-spool.md).

**Test.** `reserve_for_a_backlog_of_the_log_shrinks_with_the_memory_budget`, which failed before.
