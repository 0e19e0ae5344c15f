# An overloaded node refused the repeat of a call that committed

**Found** by a model, from the code, as the rest of [D23](../clients/key-refused-by-other-gateway.md). Script: `history/overloaded_repeat_is_refused_but_commits`.

**Symptom.** A keyed call got 504 through one gateway while it ran, and 429 through another. It committed. An earlier attempt to show this had failed
because one repeat alone does not fill the leader's queue. With 500 other calls it does.

**Cause.** The leader's queue looks only for a stored outcome before it refuses. A relay, and a gateway without room for the body, look for nothing.

**Options.** The leader could also look for running, queued and prepared copies. That misses a copy in transit, a deposed leader, relays and
gateways. Only a stored outcome proves anything about a key.

**Fix.** One rule in both clients: every temporary refusal of a caller's key is unresolved. It keeps its code, its hint and its promptness, and is a 504 with
the `id`, a `TimeoutError` or `Error::Unresolved`. The retry budget already answered most such calls in that way. A gateway that discards a body keeps its top-level
fields (`http/outline.rs`), so that it can name the `id`, and still gives 429 to a call without one. If those fields do not arrive within 60 s, the 504 has no `id`. A first version waited 2 s, which gave that 504 to slow uploads without an id.

**A 403** cannot follow that rule: a caller repeats a 504, and would do so forever with a replaced token. Looking up the key for an invalid token would tell
its holder which ids exist. A first copy can have been accepted only if the cluster has replaced a token or retired a key. On such a cluster the 403 of a call
now says that an earlier copy may have committed. Its status is unchanged, and [its error class changed later](../secrets/repeat-with-replaced-token.md).

**Tests.** `key_that_an_overloaded_node_refuses_is_unresolved`, `a_key_is_unresolved_if_the_gateway_has_no_room_for_its_body`,
`a_repeat_is_not_refused_after_its_token_was_replaced`, and "a key is not reported as without effect..." in `routing.test.ts`.
