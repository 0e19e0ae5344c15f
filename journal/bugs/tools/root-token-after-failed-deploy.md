# The deploy that created the root printed no token

**Found by** an independent tester, a model. Script: `open/tools/first_successful_deploy_prints_no_token`.

**Symptom.** After a first deploy whose constructor threw, `root=$(vatline deploy app.ts)` was empty.

**Cause.** The command tested for version 1.

**Fix.** The call that creates the root returns `true` if it has done so. Testing for a missing `root.token` was rejected: a pipeline with a new directory for each run would print the token in every log.

**Test.** `only_the_deploy_that_creates_the_root_prints_its_token`.
