# Connections that sent nothing escaped the memory budget

A lead of a tester, reproduced by the `review3` reviewer. Both are models. Script: `access/silent_sockets_exceed_memory_budget`.

**Symptom.** 9,900 such connections took 36 MiB, where all clients may take 32. Only half of the file descriptor limit bounded their number, which was 20,000 in that run.

**Cause.** [An unfinished handshake counted](requests-exceed-memory-budget.md) by the bytes that had arrived.

**Fix.** Each counts as 4 KiB, and the oldest are closed above half of `max_client_buffer_bytes`. The script then measured 21, 20 and 21 MiB.

**Rejected.** Accepting no more would lock out peers. The existing rule, which closes the largest connection, would close every real client first.

**Test.** `silent_connections_count_toward_the_client_buffer_limit` fails without the fix.
