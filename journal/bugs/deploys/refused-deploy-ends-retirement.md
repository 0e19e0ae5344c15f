# A refused deploy let a concurrent one remove a class that has objects

- **Finder:** the `leads` tester, a model.
- **Script:** `leads/refused_deploy_ends_other_retirement`. It passed three times running after the fix. It had also passed once just before it.
  In all four runs the creation committed and the deploy was refused, so the script may no longer hit the window, and the test is the evidence.
- **Symptom:** a `Payout` was created while a deploy dropped its class, and was then unreadable.
- **Cause:** a refused deploy reinstated every retired class, whichever deploy had retired it.
- **Fix:** a node records which deploys retire each class. A refused one reinstates only its own classes, and only those that no other retires.
- **Test:** `a_refused_deploy_ends_only_its_own_retirement` in `crates/directory/tests/cluster/deploys.rs`, seen to fail before the fix.
