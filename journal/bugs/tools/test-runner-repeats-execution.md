# `vatline test` repeated a long turn for each lookup

- **Finder:** the `connectors` tester, a model.
- **Script:** `clients/test_runner_repeats_execution_per_lookup`.

**Symptom:** 20,000 dependent lookups, which a cluster answers in 2 s, had no result in 3 minutes.

**Cause:** the runner had one thread, so a background job could not wait for a row. It ended and started again, which takes quadratic time.

**Fix:** a job runs on a thread, and only while the test's thread waits for it, so runs stay deterministic (`testing/src/jobs.rs`). Rows of the
job's own node arrive within the same step, or else 20,000 steps of 1 ms would approach the virtual timeout of 30 s.

**Test:** "a long turn waits for each row instead of starting again" in `cli/tests/fixtures/test_api`.
