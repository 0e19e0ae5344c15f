# A step left a stale key whose value it had emptied

- **Finder:** the `deploys4` tester, a model.
- **Script:** `applications/step_leaves_stale_key`.

**Symptom:** after a rollback, a step emptied the arrays of a `Map` in place, and the newer code saw an obsolete key.

**Cause:** only scalars had [marks](step-skips-write-into-stale-object.md#marks), and an empty array has none.

**Fix:** a stored container has a mark too. The step aborts if one remains with nothing written in it, unless the type requires its key, as for a declared property or an element of a tuple.

**Test:** `conversions::a_stale_key_does_not_remain_with_an_emptied_value` failed without the fix, and runs both remedies. `a_step_can_empty_a_value_whose_key_is_declared_or_written` covers the steps that commit.

**Cost:** a step that keeps such a key on purpose performs the same writes, so it must say so: with `set(key, [])`, or with the self-assignment.
