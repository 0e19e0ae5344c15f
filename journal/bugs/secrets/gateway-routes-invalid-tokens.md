# The HTTP gateway routed tokens before anything had verified them

- **Finder:** the `access` tester, a model.
- **Scripts:** `open/access/abandoned_invalid_tokens_leak_memory` and `open/access/forged_watches_delay_other_callers`.

## Symptom

Made-up tokens filled a node's memory for good, and made it answer `timeline_unavailable` to valid calls.

## Cause

The gateway's client created a route and fetched a page of the topology for each claimed timeline. Only a request that waited for its refusal removed the route.

## Fix

The gateway verifies a token with the node's keys. If that fails, it confirms its secrets, as a shard does, and verifies again. So an invalid token reaches no client.
For a backend that passes its users' tokens on, each client keeps at most 4,096 routes without placement.

## Test

`the_gateway_routes_no_invalid_token` in `cli/tests/end_to_end/access.rs`, and the test of `client/src/router.rs`.

## Costs

One keyed hash for each HTTP request. A gateway that cannot confirm its secrets answers an unknown token with `timeline_unavailable`.
The repeat of a call whose token has been replaced always gets 403 with its `id`. It used to get 504 after its timeout, if the same gateway had sent the first copy.
