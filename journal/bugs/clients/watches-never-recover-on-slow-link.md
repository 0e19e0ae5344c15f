# After a change of the leader, watches on a slow link never recovered

**Found by** an independent tester, a model. **Script:** `watches_never_recover_on_slow_link`.

**Symptom.** With 20 s of results on the link, half of the watches kept an old value for good, and the link stayed saturated.

**Cause.** After a failure, each watch asked for its result with the timeout of a query. It discarded a later answer, which the node still sent, and asked again behind the whole queue.

**Fix.** In the Node.js and the Rust client, a watch that has had a value waits 35 s for any answer, as a held request did. Each expiry multiplies that time by 4, until a result arrives. So it
soon exceeds any queue. The first value of a watch that joins a waiting feed still fails by its own timeout.

**Cost.** If a relay loses such a request, the repeat follows after 35 s instead of the query's timeout.

**Tests.** `established_watch_takes_an_answer_that_arrives_after_its_timeout`, and its equivalent in `watch-paths.test.ts`.
