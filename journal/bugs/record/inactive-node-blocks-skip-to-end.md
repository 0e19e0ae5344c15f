# A stopped node that was draining or joining blocked `skip_to_end`

**Finder:** the `review3` reviewer, a model, by reading. **Script:** `clients/inactive_node_blocks_skip_to_end`, also with `--joining`.

**Symptom:** after an interrupted drain of a dead node, or `node add --no-start`, `skip_to_end` for all vats failed until the node ran or was removed.

**Cause:** it needed every node that was not `dead`, and the directory declares only `active` nodes dead.

**Fix:** it needs only the active nodes, and still asks the others. The end is as certain as beside a dead node: it comes from each vat's leader,
whose term a majority of the voters has confirmed.

**Test:** `stopped_nodes_that_are_draining_or_joining_do_not_hide_the_end`, which fails without the fix.
