# A due timer never fired while calls kept cancelling it and aborting

An independent tester, a model, found it. Script: `open/history/due_timer_starves_under_failing_cancellations`.

**Symptom.** 128 clients repeated a call that cancels a timer and then throws in another vat. The timer had not fired 20 s after its due time.

**Cause.** Each aborting call prepares a shared lock on the timer's handle. The leader skipped a timer with a locked handle and polled, so overlapping readers always won.

**Fix.** The leader reserves the handles of the due timers that it has to skip, with a priority above that of every transaction. Later calls wait, the earlier locks end,
and the next poll fires the timer. A handle that has been locked for longer than the recovery timeout is not reserved, so that its callers still learn of a lost timeline.

**Test.** `due_timer_fires_while_aborting_calls_keep_cancelling_it` (simulator) failed without the fix.

**Cost.** A call that uses the handle of such a timer waits for the next poll, 50 ms by default.

**Not fixed.** By reading, 1,024 due timers whose handles are all locked by attempts in doubt delay the later timers of their vat until one is decided.
