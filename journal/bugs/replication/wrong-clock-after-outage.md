# A wrong clock counted again after an outage

**Found by** the `review` tester, a model: `review/wrong_clock_fires_timers_after_outage`.

**Symptom.** A node whose clock was two days ahead heard no peer for 2 s, won an election, and fired a timer a day early.

**Cause.** Each count of the votes replaced the agreed time, and a count without samples erased it. Writing the test showed two more
ways. The first heartbeat after an outage bounds a clock only to within the recipient's uptime, and a delayed one to within its
delay. A wrong clock inside such bounds passed as right, so counting the votes earlier would not have sufficed.

**Fix.** The agreed bounds move only as far as new bounds require, and stay without samples.

**Cost.** A node that hears no peer ignores a correction of its own clock until it hears one or restarts.

**Tests.** `wrong_clock_stays_outvoted_during_and_after_an_outage` and `wrong_clock_stays_outvoted_by_delayed_heartbeats` failed
before. `step_of_a_majority_is_adopted` guards the other side. The script passed three times.
