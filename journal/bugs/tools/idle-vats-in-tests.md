# `vatline test` skipped timers and failed correct tests with 10,000 vats

**Found by** an independent tester, a model. Script: `open/tools/advance_time_skips_timers_of_idle_vats` and `open/tools/correct_test_with_many_vats_fails`.

**Symptom.** `advanceTime` did not fire the timer of an idle vat. The last check of a test waited 120 s of virtual time for a leader of each vat, and failed.

**Cause.** The runner reads timers, messages and dead letters from leaders, and an idle vat has none.

**Fix.** No vat becomes idle in `vatline test`. An application cannot observe idleness. The cost is the memory of an active replica for each vat.

**Test.** `many-vats.test.ts` in `test_api_works`.
