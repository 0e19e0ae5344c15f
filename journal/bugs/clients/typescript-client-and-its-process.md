# The TypeScript client kept its process alive, or ended it

**Finder:** the `clients` tester, a model. Both tests are in `client.test.ts`, and failed before the fix.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `clients/idle_client_keeps_process_alive` | A pending TCP connect keeps the event loop alive, and the attempts to reconnect overlapped | The next attempt starts after the previous one and an unreferenced delay | "an idle client makes one attempt to connect at a time..." |
| `clients/seed_with_invalid_port_crashes_process` | `tls.connect` threw inside a promise without a handler | The configuration's ports are checked, and an exception counts as a failed attempt | "a seed with an invalid port is refused" |

An attempt in progress still delays the exit: in the script's partition, the process ended after 9.5 s.

## Acknowledgements kept it alive again

A rerun of that script failed once, and passed once. By reading, the cause is an unacknowledged result, which every call has since [those of `undefined` are stored](repeat-after-acknowledgement.md).
Its acknowledgement searched for the leader every 10 s, and those connects overlapped the ones above. A failed acknowledgement now waits until its leader's connection is ready, or for the next call or `close`.
So an idle client that outlives an outage can leave its last results stored for 24 hours. The test "an idle client repeats a failed acknowledgement only on a ready connection..." failed before the fix.
