# A browser's watch of an unavailable vat delayed its new watches

**Finder:** an independent tester, a model. **Script:** `reproductions/watch_of_lost_vat_delays_new_browser_watches`. It was a regression of
[the fix for changing watches](changing-watches-starve.md), and was never released.

**Symptom:** about every 14 s of an outage, a new watch of a healthy vat waited for up to 4 s, or timed out.

**Cause:** a request was replaced only after 4 s without the answer of the lost watch, whenever its grace period had ended.

**Fix:** while a new watch waits, an established one is awaited for 500 ms beyond twice its last latency, from the response's headers or latest first answer on. No silence
lasts longer than half of the new watch's timeout. If the request has answered nothing, the next goes to another URL.

**Test:** "a watch without answers does not make new watches time out" in `browser-links.test.ts`.

**Cost and limits:** while a page starts watches without a pause, a query that suddenly takes much longer can miss its answers.
