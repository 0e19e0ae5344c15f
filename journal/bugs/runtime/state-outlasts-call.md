# State outlasted a transaction or a failed `tryCall`

- **Finder:** the `applications` tester, a model.
- **Script:** `applications/k24_sandbox_gaps`. It passed three times running after the fix.

## Symptoms and causes

1. A counter in a closure survived transactions. The compiler allows operators and array patterns at the top level, and those call `valueOf` or an iterator.
2. A library's setting kept the value that a failed `tryCall` had given it. Only fields were undone.
3. `Object.defineProperty(this, ...)` ignored the attributes.
4. A library that read the clock while it loaded got `NaN`, because nodes load at different times.

## Fix

1. The deep freeze notices what it cannot protect: a captured variable, or an object that is not of a plain class. The engine then loads the application
   into the [resettable heap](../../decisions/runtime/libraries.md). A refusal would have stopped applications that are already deployed.
2. A write barrier in QuickJS saves each object and captured variable that is older than the tried call, at its first change (`patches/write-barrier.patch`).
   An iterator, a pending promise and the size of a buffer cannot be restored, so a failed call that has changed one aborts the transaction.
3. Attributes other than those of an assignment throw.
4. The command stores its time in the bundle, as one more module. A bundle of 0.2.0 keeps `NaN` until it is deployed again. A constant would have given the year 1970.

| Rejected for 2, and not built | Reason |
|---|---|
| Abort if a library has changed | zod fills its caches in the `parse` that fails |
| Copy pages back, as after a transaction | The caller's objects and reference counts are on them |
| Execute again without the failed call | Quadratic in the number of failures |
| Save everything reachable before each call | The seven libraries have 9 MB |

## Tests

`a_failed_tried_call_leaves_no_change_in_a_library` and `a_library_loads_at_the_time_of_its_deploy` in `crates/script/tests/engine/library_state.rs`, and the last two tests of `sandbox.rs` beside it, seen to fail without
the fix. The seven libraries give the results of Node.js after an undone call of the same code. A separate C driver under AddressSanitizer undid 6,000 random nested
sequences of changes to 16 objects of different kinds, without a difference, an error or a leak.

## Costs and limits

Every write of a property or a captured variable has one more comparison. With a stateful library, a tried call copies each older object that it changes, so
a large cache is copied once per such call.
