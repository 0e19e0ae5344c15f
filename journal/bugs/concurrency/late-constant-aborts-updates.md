# A correct program aborted because of a late constant

- **Finder:** a tester of the race detector's fixes, a model.
- **Script:** `applications/late_constant_aborts_updates`. It passed three times running after the fix.

**Symptom:** functions that add to one field before and after an `await` aborted as a race if they read a `const` that their caller declares after starting
them. 0.2.0 committed.

**Cause:** interleaved updates need a serial execution. Both serial schedules ran the first function to its end before the declaration, where it threw.

**Fix:** under [another schedule](reordered-writes.md), an async function starts only when nothing else can run. Its caller has then assigned its variables,
also after an `await` of its own. A patch lets the host defer that start.

**Test:** `reordered_writes::serial_execution_sees_variables_that_are_assigned_after_its_functions_start`. Seen to fail without the fix.

## What remained

Functions that have no sequential order at all still abort if their updates interleave: those that wait for each other, and plain functions whose `then`
callbacks read a later constant, since only an async function can be deferred (`applications/updates_without_sequential_order_abort`). Committing them
would commit a double sale with the same accesses. Recognizing `this.total += n` in the bytecode was considered, and not built: it is one form among many. [A later fix](updates-without-sequential-order.md) built it.
