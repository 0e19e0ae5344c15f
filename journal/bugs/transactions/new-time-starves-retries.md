# A call that scanned up to `Date.now()` never committed

Found by the `ordering` tester, a model. Script: `history/scan_until_now_starves`. The fix of [stale times](../messages/stale-handler-time.md) had caused it.

**Symptom.** Sales added entries under `Date.now()`. A call that scanned the entries before `Date.now()` timed out every time. On 0.2.0 it took 0.12 s.

**Cause.** A retry reserves what the last execution used. With a new time it scanned a later range, in which other calls were again committing.

**Fix.** From its second consecutive round of reservations on, a transaction keeps its time (`Transaction::begin_execution`). Its timers still count
from the start of the execution, so they keep their delay. A wait for a lost timeline releases the reservations, and gives a new time.

**Cost.** `Date.now()` of such a call is that of an earlier execution. On 0.2.0 it was the time of arrival. [A later fix](conflicting-call-keeps-old-time.md) replaced this one.

**Test.** `retries::call_that_scans_until_its_time_commits_while_entries_arrive_and_keeps_the_delay_of_its_timer` failed before the fix.
