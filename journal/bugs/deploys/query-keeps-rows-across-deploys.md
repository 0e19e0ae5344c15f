# A query that spanned two deploys got a false `method_not_allowed`

**Found by** an independent tester, a model, with `open/recent/query_across_deploys_reports_forgotten_generation`. It was a regression of [executing again after a deploy](earlier-code-follows-later-code.md).

**Symptom.** A slow query had read an object of another vat, which one deploy then migrated. After a second deploy, the query failed with the advice to convert that object, and a watch ended.

**Cause.** The query executed again on the rows of its first snapshot, for whose generation the latest code has no conversion. The validation of a call would have caught that.

**Fix.** An execution on a snapshot discards its rows if the node's code has changed since the last one. That costs one more round of reads for each query that spans a deploy.

**Test.** `query_that_spans_deploys_reads_a_new_snapshot`, which failed before the fix.
