# A follower accepted timelines that do not exist

**Finder:** the `breakdir3` tester, a model, from a lead of `clients3`. **Script:** `clients/follower_accepts_unknown_timelines`.

**Symptom:** `/v1/record` refused one unknown timeline, but reported no turns for 70. The TypeScript follower waited forever for any number. An empty list got 503.

**Cause:** the refusal was a side effect of locating the replicas of a short list, and an empty list gave no node to ask.

**Fix:** both followers locate the highest listed id if no surveyed map has it. An empty list has no turns, as in 0.2.0.

**Tests:** `a_follower_refuses_unknown_timelines_in_a_list_of_any_length`, and "a follower refuses a timeline that does not exist". Both failed before.

## Two further leads

- The Rust client kept only the last of the notifications that its writer had not yet applied, so the [acknowledgement of an upload](../clients/large-call-on-slow-uplink.md)
  could replace a new node's address. It now keeps all. `upload_acknowledgement_does_not_replace_an_announced_address` failed before. It was not shown on real nodes.
- A repeated id that meets `max_client_connections` is unresolved since [this fix](../admission/overloaded-repeat-refused.md): `clients/connection_limit_refuses_repeat` passes.
  A relay's backlog gives the same code, and was only read.
