# A read through a shared function gets the sequential value (open)

**Found by** the `clients5` tester, a model. Script: `applications/shared_read_gets_sequential_value`.

**Symptom.** Functions under `Promise.all` push `100 * amount + getFee()` out of order, and one of them then assigns the local variable `fee`.
The call commits 600, where JavaScript and 0.2.0 give 610. A getter, a method and a conditional each show it, in 3 of 3 runs.

**Cause,** by reading. It is a regression of 0abd88f; 1ac9751 aborts the call. `JS_MayTestResult` takes any read that is returned or tested for the guard of the
later write. `races/locals.rs` then ignores every reader at that instruction.

No fix was attempted. Reverting 0abd88f would [abort correct programs](bug-local-cache-aborts-reordered-writes.md) again.
