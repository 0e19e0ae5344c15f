# A conditional return in an old step skips the later steps

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/return_in_old_step_skips_new_step`.

## Symptom

`if (fromVersion < 2) { if (!this.email) return; ... }` is followed, in version 3, by `if (fromVersion < 3) this.price *= 100`. With `--variable`, both steps use a `const { price } = this` that precedes them.
The deploy is accepted. An idle object commits version 3 with a price of 7, and a called one has 700.

## Cause

`bundle/src/schema/skipped_versions.rs` counts a reachable statement as run. It ignores conditional jumps and local variables that only the path of the idle object has.

## Fix

Each statement records its inputs: the conditions and jumps that can skip it, and the writers of its variables. A deploy is refused if they differ between an idle and a called object, or if an older step changes what an input of a later one has read.

## Test

`a_jump_condition_or_variable_that_links_two_steps_is_refused` in `crates/script/tests/engine/step_interactions.rs`, with the remedies.

## Costs and limits

Some correct programs need separate variables for each step, or a self-assignment. The inputs are stored as one more used name, so that the layout of
bundle format 3 stays. [An exception within one `try`](exception-in-old-step-skips-new-step.md) was fixed later. A jump under
[a condition on `fromVersion` that the compiler cannot evaluate](unchecked-step-diverges.md) is not seen.
