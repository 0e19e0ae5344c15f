# Work that waited for a new vat held a channel or a thread

**Found by** the `history4` tester, a model. Scripts: `history/timer_awaiting_vat_blocks_timers` and `history/calls_awaiting_vats_hold_threads`.

**Symptom.** The directory had no majority. Behind six timers that create a vat, an unrelated timer of 100 ms took 58 s.
With one call a second that needs a background thread and a new vat, 6 of 20 queries of another vat timed out, and 10 took over 2 s.

**Cause.** A transaction waits 10 s for a spare vat, whatever is known of the directory. A timer held its channel for that time, and a job its thread.

**Fix.** That wait probes the directory. Once it is unavailable, a handler that lacks a spare is deferred, as for any lost timeline. A job ends as incomplete,
and its call waits without a thread.

**Rejected.** Failing calls at once too would abort those that commit after a short outage, or on an [expired spare](../directory/new-vats-without-directory.md).

**Cost.** Such a job executes once more.

**Tests.** `timer_that_waits_for_a_new_vat_delays_no_other_timer` and `call_waits_for_a_new_vat_without_a_background_thread` fail without the fix.
