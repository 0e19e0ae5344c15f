# The TypeScript client kept its process alive, or ended it

**Finder:** the `clients` tester, a model. Both tests are in `client.test.ts`, and failed before the fix.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `clients/idle_client_keeps_process_alive` | A pending TCP connect keeps the event loop alive, and the attempts to reconnect overlapped | The next attempt starts after the previous one and an unreferenced delay | "an idle client makes one attempt to connect at a time..." |
| `clients/seed_with_invalid_port_crashes_process` | `tls.connect` threw inside a promise without a handler | The configuration's ports are checked, and an exception counts as a failed attempt | "a seed with an invalid port is refused" |

An attempt in progress still delays the exit: in the script's partition, the process ended after 9.5 s.
