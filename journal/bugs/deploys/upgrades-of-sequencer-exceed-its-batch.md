# A sequencer ran all upgrades of one call in one batch

- **Finder:** a tester of the core, a model. It is a regression of [upgrades-starve-their-requesters.md](upgrades-starve-their-requesters.md).
- **Script:** `upgrades_of_sequencer_exceed_memory`, also with `--cpu`.

**Symptom.** A call of a hot object passed 500 outdated objects of its vat to `getRefStatus`. With upgrades of 100 KB, a node with a budget of 256 MiB
had a peak of 929 MiB. With upgrades of 2 ms, its peers suspected it.

**Cause.** The limits of a batch were checked only between submissions, and the upgrades of one submission were a loop without a limit.

**Fix.** `FormingBatch` checks its length, bytes and time before each upgrade too. The time limit for upgrades is 5 ms later, the budget of one inline execution,
so that a call with a few upgrades does not depend on its position in the batch. The sequencer refuses the call with `Uncovered`, and its root commits the remaining upgrades,
as it does those that need another timeline. There they take their share of memory and of the protocol thread.

**Test.** `upgrades_of_a_streamed_call_stay_within_the_length_of_a_batch` and `upgrades_of_a_streamed_call_stay_within_the_time_of_a_batch` in the simulator's `deploys.rs`.
Both failed before the fix. Only the script reaches the limit of bytes.

**Cost and rejected option.** A call with more upgrades than fit is submitted once more. Continuing it in the next batch would execute it again for each batch, and would not wait for memory.
