# The availability check blamed an outage for a refusal after it

**Found by** runs of `promises_hold_without_any_one_role_of_a_stream` on a saturated machine.

**Symptom.** Two calls that did not use the lost timeline were refused as `overloaded` for "a hot object" in it.

**Cause.** The check was wrong. Both were HTTP requests that started 6 to 7 s into a pause of 10 s and were answered at 11.2 s, as requests to a paused gateway are.
The timeline was a busy sequencer again by then. No refusal named it between 2 s and the end of the outage. The check considered only when a request had started.

**Fix.** It skips an `overloaded` answer to an HTTP request that spans the end of the outage. The checks of blocked accounts and of the service level already skip such requests.
The recorded history now passes.

**Test.** `accepts_overload_of_a_recovered_timeline_only_from_a_paused_gateway`. It also requires a violation for an HTTP answer within the outage, and for a native request that spans its end.
