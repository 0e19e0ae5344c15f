# A later initializer preceded an older step

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/late_initializer_precedes_old_step`.

## Symptom

Version 2 has `plan?: string` and the step `this.plan ??= "unlimited"`. A later deploy declares `plan: string = "trial"`. Idle objects commit
`"trial"`, and called ones `"unlimited"`. An older initializer such as `fee = this.rate ?? 3` likewise saw a later initializer of `rate`.

## Cause

`crates/bundle/src/schema/initializers.rs` compared only the initializers that a deploy changes or removes, and not those that a field gains.

## Fix

| The field that gains an initializer | Result |
|---|---|
| Stays optional | `undefined` is recorded as its earlier initializer, so an idle object gets the value of a called one (`keep_undefined`) |
| Is read or deleted by a pending step, or read by a pending initializer | The deploy is refused (`compare_earlier_readers`) |
| Is only overwritten by a pending step | The deploy is accepted, and the upgrade aborts if the step leaves `undefined` (`require_defined_result`) |

The engine cannot run the initializer between two steps, because they are one call of `migrate`.

## Tests

Five tests in `crates/script/tests/engine/initializers.rs`, from `an_initializer_that_would_precede_an_older_step_is_refused` on, with both
remedies. Each was seen to fail without the fix.

## Costs and limits

A harmless initializer, such as `count = 0` before `this.count = (this.count ?? 0) + 1`, needs a self-assignment. An initializer that a field
gained under 0.1.0 or 0.2.0 is not compared.
