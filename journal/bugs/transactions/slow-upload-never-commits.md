# A transaction whose parts take over 20 s to arrive never commits

Open. A developer, which is a model, found it by reading.

**Symptom.** In the simulator, with a round trip of 400 ms, a call that inserts 20,000 rows into another vat commits after 10 s. One with 100,000 rows has no answer after 300 s.

**Cause.** A leader discards the parts of an attempt `UPLOAD_TIMEOUT` after the first, although more keep arriving (`leader/large_footprints.rs`).

**Failed attempt.** With a timeout that each part restarts, all 98 parts were validated, and the call still did not commit. Only one of the two participants prepared, and a recovery aborted the attempt about 40 s later.
By reading, the root's small footprint travels in its prepare, which follows all parts and is then below the root's horizon. Only a participant that has received a part holds its horizon back. So a fix must also announce the attempt to the others. That change was not kept.

**Test.** `known_issue_call_whose_upload_takes_over_20_s_does_not_commit` (simulator).
