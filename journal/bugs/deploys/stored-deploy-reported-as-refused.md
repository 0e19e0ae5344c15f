# A stored deploy that a node could not install was reported as refused

- **Finder:** the `review3` reviewer, a model, by reading.
- **Script:** none. The command line loads the code first, so only the Rust client shows it without a fault.

**Symptom:** `Client::deploy` returned `Error::Refused` for code that fails to load, although the directory had stored it as the next version.

**Cause:** the directory answered with the node's failure, which a client cannot tell from a refusal.

**Fix:** the reply of the stored deploy has the error, and the client returns `Error::Unresolved` with the version and the node.

**Test:** `a_stored_deploy_that_a_node_cannot_install_is_not_reported_as_refused`. It failed without the fix. It also deploys again, which is the remedy.

**Cost:** a client of 0.2.0 ignores the new field, so it does not report that error. The node logs it.
