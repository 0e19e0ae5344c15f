# An interrupted `node add` applied after the drain of its node

**Finder:** the `breakdir4` tester, a model. **Script:** `clients/interrupted_add_applies_after_drain`.

**Symptom:** `node drain 4` reported the node of an [interrupted addition](../secrets/interrupted-add-blocks-rotation.md) as removed. A paused node then delivered the
announcement. Node 4 became a joining member, so the end of the record could not be found.

**Cause:** that drain only read the members, and left nothing in the directory. Additions had no [ordered id](interrupted-command-applies-late.md).

**Fix:** `node add` takes an id before it lists its node. The drain is sent to the directory, which stores its id with the refusal, and then refuses an addition with a lower one.

**Test:** `an_announcement_that_arrives_after_the_drain_of_its_node_is_refused`, which failed with the comparison disabled. Only the script checks that the command sends the drain.

**Cost:** one more request for each addition. The command of 0.2.0 sends no id, so its requests stay unordered.
