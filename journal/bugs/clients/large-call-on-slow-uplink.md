# On a slow uplink, the TypeScript client repeated a large call until its timeout

**Finder:** the `clients3` tester, a model. **Script:** `clients/large_call_is_repeated_on_slow_uplink`.

**Symptom:** a call of 2 MB at 2 Mbit/s took 26 s instead of 9, or timed out.

**Cause:** as in [the Rust client](deploy-on-slow-uplink.md), the ping waited behind the bytes that the kernel had taken. After 4.4 s the client dropped the connection.

**Fix:** Node.js does not expose `TCP_NOTSENT_LOWAT`. So every 2 s a node sends an empty notification to each client whose unfinished request has grown.

**Test:** `acknowledges_the_progress_of_a_slow_upload`, which failed before. The transport tests' client skips these notifications, as real clients do.

**Limit:** between two notifications the client suspects the node, and sends it no new request.
