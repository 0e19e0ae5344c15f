# Followers of the record never got the turns of idle vats

**Found by** an independent tester, a model.

| Script in `open/clients/` | Cause | Fix |
|---|---|---|
| `typescript_follower_omits_idle_vats` | The Node.js client ignored the reports of idle replicas, and activated nothing. Only the Rust client had been changed for idle vats | It compares them with its cursor, in the same way, and activates those that differ |
| `periodic_follower_never_reads_idle_vats` | A step activated the unread vats, but returned at once if a busy vat had turns. They were idle again at the next step | In both clients, a step waits up to 2 s for the leaders of the vats that it has activated |

The client decodes the nodes' bitmaps itself, so it also works with nodes of 0.4.0, and the package keeps no dependency. A Rust test and a TypeScript test share the samples.

**Cost.** A step that finds an unread idle vat waits for one election.

**Tests.** `idle-vats.test.ts`, and `periodic_follower_gets_the_turns_of_idle_vats_beside_a_busy_one`.
