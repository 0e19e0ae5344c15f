# A step that recomputed a stale nested property aborted

- **Finder:** the `deploys4` tester, a model. It is a regression of [the marks](step-skips-write-into-stale-object.md#marks).
- **Script:** `applications/recomputed_property_aborts`, also with `--same-name`.

**Symptom:** `price.net = price.cents` aborted with "may be stale". So did any step if another property, or a key of a `Record`, had the stale property's name. Both worked in 0.2.0.

**Cause:** all values of the field had one mark, and a stale property was identified by its name alone.

**Fix:** a bit of the mark tells whether the value was stored in a stale property. The deploy records the holder of each such property, and the engine
follows the declared type to it (`script/src/stale_properties.rs`).

**Test:** `conversions::a_step_can_recompute_a_stale_property_from_any_other_property`. It failed without the fix. In each case a step that skips the write aborts.

**Cost:** the unreleased bundle format 3 gained the holders.
