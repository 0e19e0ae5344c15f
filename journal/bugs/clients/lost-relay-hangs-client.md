# The Rust client hung when its relay was lost

The `operator4` tester, a model, found it. The script is `backup/lost_relay_hangs_command`.

**Symptom.** `timeline turns --follow` behind a cut link used a whole core and printed nothing more, once its relay had restarted. The lead was a
`node add` in `operator_load.py` that was still running 150 s after a rotation had closed its connections. That hang was not repeated.

**Cause.** An open detour counts as ready and has no error, but sends nothing without its relay. In that state no await of `send_to_node` was pending.
On a runtime with one thread, neither the timeout nor the task that closes the detour could run.

**Fix.** Every iteration that sends nothing sleeps for 10 ms. By reading, `Delivery` and the TypeScript client's `connectToNode` have no such loop.

**Test.** `request_continues_after_the_loss_of_its_relay` failed before the fix.
