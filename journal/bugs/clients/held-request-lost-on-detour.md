# A watch waited for the timeout of a request that was lost on a detour

**Finder:** an independent tester, a model. **Script:** `open/partitions/node_client_load.py`, in 2 of 7 runs.

**Symptom:** after partitions had healed, a Node.js watch stayed stale for up to 30 s.

**Cause:** two paths were found by reading, and each is reproduced by a test; which one those runs took is unknown.

1. The leader can lose a response with its connection to the relay, and replace that connection before the relay sees it fail. The relay interrupted its forwarded
   requests only after a failure.
2. Both clients kept a held request while its node was ready on any path, although they no longer probed the path that the request had taken.

**Fix:** a relay also interrupts them when a new connection to the destination is established. A client repeats a held request when the first hop to its node changes.

**Test:** `forwards_requests_within_a_limit_and_leaves_the_credential_to_the_destination`, and `watch-paths.test.ts`.
