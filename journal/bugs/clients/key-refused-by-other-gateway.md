# A key that another gateway had sent was refused, and committed

**Finder:** the `remainders` tester, a model. **Script:** `clients/repeat_through_other_gateway_is_refused_but_commits`.

**Symptom:** a keyed call timed out through one gateway, got 503 through another, and committed when the vat's majority returned.

**Cause:** a client knows only the keys that it has sent itself.

**Options.** No reachable node can tell a new key from a repeat: the only copy may be in the log of a replica that is down. Waiting for the timeout
would end the prompt refusal of new work. So the promptness stays, and the claim goes.

**Fix:** if no leader has looked up a caller's key, the error keeps its code and message and says that the call may commit: 504 with the `id`,
`TimeoutError`, or `Error::Unresolved`. That covers `timeline_unavailable` and the client's own retry budget. Calls with default ids are refused as before.
The fault harness records such an answer as it did the refusal, so its checks are unchanged.

**Tests:** `key_that_no_leader_has_looked_up_is_unresolved`, `a_lost_majority_is_never_answered_as_final`, and "a key is not reported as without
effect..." in `routing.test.ts`.

**Cost:** a new variant of a public enum. The first request with a key is unresolved too.

**Not changed:** a 429 of a leader, a 429 of a gateway that has not read the body, and a 403 still describe only their own request. Making them
unresolved would leave no keyed call with any refusal, also for a mistyped token.

An attempt to show such a 429 failed: with one running slot, the repeat of a call of 2 s through another gateway got the first answer in three of three runs.
[A later attempt](../admission/overloaded-repeat-refused.md) showed it, and changed those answers.
