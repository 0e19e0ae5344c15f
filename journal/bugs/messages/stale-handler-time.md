# A handler that had waited kept its old time, so its timers fired early

Found by the `review` tester, a model (D25). Script: `review/timer_of_delayed_handler_fires_early`.

## Symptom

A handler waited 12 s for a lost timeline and then set a timer of 10 s, which fired at once.

## Cause

The time was read when the call or message arrived, and every later execution reused it.

## Fix

`update_wall_time` reads the agreed clock at the start of each execution: on the protocol thread, when a job gets its thread, and at the sequencer.

An execution that only repeats one on missing or predicted rows keeps a time of up to 100 ms ago, which is also how far two nodes' clocks may differ.
With a new time, `map.get(Date.now())` on another node would miss its row after every fetch, and a streamed call would never stay within its locks.

## Test

`timer_of_a_handler_that_waited_for_a_timeline_has_its_whole_delay` failed before the fix.
