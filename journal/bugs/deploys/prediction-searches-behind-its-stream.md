# After a deploy, predictions searched behind their stream, and their calls committed alone

- **Finder:** a tester of the core, a model. Release 0.4.0 has the collapse after a simultaneous start of many clients, and a deploy as its trigger is a regression.
- **Script:** `hot_object_collapses_when_call_skips_sold_items`.

**Symptom.** A hot event sold its next seat, and would have skipped a sold one. After a deploy, sales fell from about 2,700 to at most 330 a second. One call made 9,938 rounds of fetches.

**Cause.** A root that does not guess rows predicts on a stale copy of the hot row and on fresh seats. It finds each seat sold, and fetches the next. After 8 rounds the call moved to
the background lane, continued that search, and committed alone, which made the copies of the other calls stale.

**Fix.** A call that would leave its stream for a fetch from the vat of that stream's sequencer submits its incomplete prediction instead. The sequencer executes it on current rows.
If the locks are insufficient, its refusal has those rows, and the root predicts on them. A call that needs over 8 rounds on those too moves to the background lane as before.

**Test.** `call_whose_prediction_searches_the_vat_of_its_sequencer_stays_in_its_stream` in the simulator's `deploys.rs`. It failed before the fix.

**Cost and remainder.** Such a call still makes its 8 rounds and is usually submitted twice: the script had 2,254 sales a second before its deploy, and 1,049 after it, on busy cores.
A call whose true execution needs over 8 rounds of scans there has one more refused submission. By reading, a search among objects of other vats still leaves the stream.
