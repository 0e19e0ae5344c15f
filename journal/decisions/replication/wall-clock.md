# The wall clock

## Problem

A leader's clock was 2 days behind during one call. Within 12 s of its correction a 24 h timer fired, and a repeat of the call
got `result_expired`. Due times and the ages of results were read from one machine's clock.

## Options

| Option | Verdict |
|---|---|
| The hybrid logical clock | It follows the fastest clock, so one node that is a year ahead would fire every timer |
| Count delays on the leader's monotonic clock | Each change of leader would restart a 30-day timer, or the remaining time would have to be logged again and again |
| The median of the times in the peers' heartbeats | A delayed heartbeat looks like a slow clock. A node that resumes after a pause would move its right clock back by the pause. Not built |
| The median of bounds from round trips | Chosen. A delay only widens the bounds, and a node keeps its own clock while it is within 100 ms of them |

The bounds are relative to the monotonic clock, so the very first call after a step gets the right time. The hybrid clock still
reads the raw wall clock: its safety needs no agreement, and the simulator's clock steps keep testing that.

## Limits

A cluster of one node has no second opinion. Of two running nodes the one whose clock steps loses, but if they disagree from
their start, each keeps its own time until a third joins. Meanwhile both fire timers by the [earlier clock](../../bugs/replication/unconfirmed-clock-fires-timers.md).
