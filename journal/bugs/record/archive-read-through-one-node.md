# One node's fault hid the archive from all readers

**Found by** the `connectors` tester, a model: `clients/archive_is_read_through_one_node`.

**Symptom.** While node 1 could not read the archive, followers got 503 for archived turns, although two nodes could.

**Cause.** Both clients asked only the lowest node that has an archive.

**Fix.** They ask the next node after an error. In the same way, the TypeScript client now asks another node for the members, so that
`findRecordEnd` succeeds with a dead seed (`clients/find_record_end_fails_with_one_dead_seed`, by the `clients` tester).

**Tests.** `the_archive_is_read_through_another_node_after_an_error`, and two in `record-follower.test.ts`. Both scripts passed three times.
