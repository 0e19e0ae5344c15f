# A long query restarted until its timeout

**Found by** a second `history` tester, a model. Script: `history/long_query_outlives_row_history`.

**Symptom.** An audit of 16 s ended with a constant field of another node, on which an unrelated object was written. Every execution restarted.

**Cause.** A node keeps its row history for 2 s, and longer only within 10 s of a long query's fetch. Each execution reached that node after its snapshot had expired there.

**Fix.** While a query that is older than the retention is executed again, its root asks all nodes every 3 s to keep their history. The same holds for a call that confirms a
failure on a snapshot. Asking only the nodes of earlier executions was rejected: each restart would learn one more node, so an audit of 600 nodes would never end.

**Cost.** One small message for each node every 3 s, and history within its existing memory bound, while such a query runs. A node that reaches that bound still discards history.

**Test.** `query_that_reaches_busy_nodes_after_their_history_has_expired_restarts_only_once` needed a third execution before the fix.
