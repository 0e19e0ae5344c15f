# An edited initializer of an overwritten field changed another field

**Finder:** the `deploys8` tester, a model. **Script:** `applications/overwritten_initializer_changes_reader`.

**Symptom:** a deploy changed a computed initializer and overwrote its field in a step, while another pending initializer read that field. A called object had 102, and an idle one 107.

**Cause:** `compare_computed_initializers` asked only whether a step or the final object uses the initial value.

**Fix:** a pending initializer that reads the field counts too, so the deploy is refused.

**Test:** `an_overwritten_field_keeps_its_initializer_while_a_pending_one_reads_it` fails without the fix, and applies the remedy.
