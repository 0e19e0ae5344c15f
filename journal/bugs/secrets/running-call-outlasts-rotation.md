# Calls with a replaced token committed for seconds after the rotation

**Finder:** an independent tester, a model. **Script:** `open/access/call_commits_after_token_rotation`.

**Symptom:** six conflicting calls that had arrived before `rotate token` committed up to 8.6 s after it had ended.

**Cause:** a node verified tokens only on arrival. Later executions had only the references.

**Fix:** each request has the id of its oldest key. When that id has ended, the executor checks before each execution and each commit whether an accepted key issues the same tokens for the
target and the arguments. If not, it answers `not_leader`, and the repeat is verified like any request. A node reports the commits that had begun, and the command waits for 0.
Queries and outcome requests follow the same rule. A key gets a new id when a newer key is removed, because a request can have used both.

**Rejected:** interrupting every request of a removed key. `rotate token` replaces the whole key, so each long call of the cluster would have started again, and could have timed out.

**Tests:** `no_running_call_commits_with_a_replaced_token_and_the_others_succeed` (end to end), which failed before, and `an_id_ends_with_a_newer_key_that_its_request_has_used`.
No test holds a commit across vats open during the command.

**Cost:** two or three lookups in a map of one entry for each call. A node of release 0.4.0 reports no commits and ends no call.
