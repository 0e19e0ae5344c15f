# A repeat of an acknowledged call read `undefined`

- **Finder:** a review of the code. An independent tester, a model, showed it.
- **Script:** `open/access/repeat_after_acknowledgement_reads_undefined`.

## Symptom

A call returned 7, and its client acknowledged that. A repeat with the kind `Acknowledging`, which only a hand-written client sends, got `undefined`.

## Cause

To save a row, the root stored no result of `undefined`. So it could not tell one from a result that an acknowledgement had deleted. Such a call also had no digest, so a repeat with other arguments got no `id_reused`.

## Fix

That saving is deleted: every call of a client stores its result until the acknowledgement. From cluster version 2 on, a missing result is reported as expired.
Before that, a leader of 0.4.0 may have committed the call, and its owner must still get `undefined`. No message or format has changed, since every client acknowledges what a response marks as retained.

| Rejected | Reason |
|---|---|
| A mark in each outcome | Calls with and without a result would split the runs of their session for ever |
| The highest acknowledged number of each session | The owner's repeat of an earlier call without a result would get "expired" |
| A new kind of call | It leaves the bug to the existing kind |

## Test

`a_repeat_gets_undefined_only_from_a_call_that_returned_it` (simulator) failed without the fix.

## Cost

A call that returns nothing now costs as much as one that returns a value. In `one_timeline_call_has_bounded_work` it logs 1,306 bytes and sends 895, where the limits were 1,100 and 770,
and allocates 39 times and 22 kB, where they were 36 and 16.5 kB. Those limits were raised. Purchases, HTTP calls and keyed calls have not changed.
A call without a result that 0.4.0 committed, and that is still being repeated after `upgrade finalize`, is reported as committed with an expired result.
