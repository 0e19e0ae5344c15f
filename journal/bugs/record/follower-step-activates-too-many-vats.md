# One step of a follower activated several sets of idle vats

**Finder:** an independent tester, a model. **Script:** `reproductions/follower_of_idle_vats_refuses_calls`. It was a regression of
[the fix for followers of idle vats](followers-miss-idle-vats.md), and was never released.

**Symptom:** an HTTP follower of 90,000 idle vats took a node to three times its maximum of active replicas, and calls got `overloaded`.

**Cause:** while the Rust client's step waited for the leaders of 4,096 vats, each poll activated the next 4,096.

**Fix:** a step activates only the vats that it waits for.

**Test:** `step_of_a_follower_activates_a_bounded_number_of_vats`.
