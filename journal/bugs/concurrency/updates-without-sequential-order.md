# Sums aborted if their functions could not run in sequence

- **Finder:** the model that fixed [a late constant](late-constant-aborts-updates.md).
- **Script:** `applications/updates_without_sequential_order_abort`.

**Symptom:** functions that add to one field on both sides of a barrier aborted as a race. So did `then` callbacks that add a late constant. 0.2.0 committed both.

**Cause:** each reordered update needed a serial execution, since `this.total += n` has the accesses of `if (this.stage++ < 2) sell()`. These programs have none.

**Fix:** the bytecode tells the two apart. A replay follows each value that is read through the operand stack (`JS_FindSumStore`). If it only enters additions whose result is only
stored back, as a number, the location is a sum (`script/src/execution/races/sums.rs`). No other value depends on the order of a sum, so it needs no serial execution.

**Tests:** `reordered_writes::sums_without_a_sequential_order_commit` failed without the fix. `updates_without_a_sequential_order_abort_if_their_values_are_used` has twelve
similar forms that must still abort.

**Costs and limits:** a reordered sum takes two executions instead of three, and rounds its fractions as Node.js and 0.2.0 do. Other commuting forms, such as
`Math.max(this.peak, n)` or an arrow function that returns `this.total += n`, still need a serial execution, and abort around a barrier.
