# After a deploy, predictions search behind their stream, and their calls commit alone

- **Finder:** a tester of the core, a model. Release 0.4.0 has the collapse after a simultaneous start of many clients, and a deploy as its trigger is a regression.
- **Script:** `hot_object_collapses_when_call_skips_sold_items`.
- **Status:** open. The attempt below is reverted.

**Symptom.** A hot event sold its next seat, and would have skipped a sold one. After a deploy, sales fell from about 2,700 to at most 330 a second. One call made 9,938 rounds of fetches.

**Cause.** A root that does not guess rows predicts on a stale copy of the hot row and on fresh seats. It finds each seat sold, and fetches the next. After 8 rounds the call moved to
the background lane, continued that search, and committed alone, which made the copies of the other calls stale.

**Test.** `call_whose_prediction_searches_the_vat_of_its_sequencer_stays_in_its_stream` in the simulator's `deploys.rs`.

**Failed attempt (827ea310).** A call that would leave its stream for a fetch from the vat of that stream's sequencer submitted its incomplete prediction instead. The sequencer executed it on
current rows, and if the locks were insufficient, the root predicted again on the rows of its refusal. The script passed, with 2,254 sales a second before its deploy and 1,049 after it, on busy cores.

But a call whose true execution follows many references then ran on the sequencer's protocol thread. A tester, which is a model, found two regressions that need no fault and no deploy:

| Script | Effect |
|---|---|
| `large_refusal_of_incomplete_prediction` | `Refusal::Uncovered` returned every row that the execution had read, 100 MB a call. A node with a budget of 512 MiB reached 781 MiB and was suspected, and calls got a false `timeline_unavailable`. A refusal above the frame limit was dropped, so its call kept timing out |
| `sequencer_reads_cold_list` | The sequencer read uncached objects on its protocol thread: 29 to 35 blocking reads instead of 0 to 2. With reads of 5 ms, other calls took up to 0.7 s instead of 0.1 to 0.2 s |

The inline read budget in `SubmissionSource` would bound only the first. The second needs a sequencer that refuses or defers a submission at an uncached row, which changes every stream. Neither was tried.
A fix that submits such predictions needs both. By reading, both gaps are older, but without the attempt they need a hot value that selects other rows than a complete prediction did.

**Second attempt.** After four rounds of fetches, the root now asks its sequencer for a [prediction](../../decisions/streams/positions.md), whose reads have both bounds. The simulator's test passes.
The script still failed 1 of 2 runs: 186 sales a second after the deploy instead of 5,447, and in the other run 1,634 instead of 4,672. By reading, the sequencer predicts nothing for a call that needs an upgrade, so that one still searches.
