# A step that only used a stale object counted as recomputing it

The `review3` reviewer, a model, found it among the limits of [an earlier fix](step-reads-stale-field.md). Script: `applications/step_only_uses_stale_object`,
also with `--conditional`, `--counter` and `--map`.

**Symptom.** After a rollback, the returning code read a total of 50 instead of 60.

**Cause.** The compiler counted any use that could change an object, such as passing it to a function. The engine counted any read of a mutable value.

**Fix.** The compiler also recognizes a write into the field, such as `this.totals.sum = 0` or `this.totals.set(key, 0)` (`NameUse::NestedWrite`). A stale field needs
that in a statement which its version is known to reach, or else an assignment. The engine verifies that the assignment has run.

**Rejected.** Comparing the value before and after would abort a correct step for each object that was not stale. Requiring a write at run time would abort a
correct loop over no sales. So a write into the field under a condition on the data was trusted, until [a later fix](step-skips-write-into-stale-object.md).

**Cost.** A correct step that writes only through a variable, a function or `Object.assign`, or under a condition on `fromVersion` that the compiler cannot
evaluate, is refused or aborts until it has `this.totals = this.totals`. So does one statement that both writes into the field and skips an assignment of it.

**Test.** `conversions::a_step_that_only_uses_a_stale_object_does_not_recompute_it` failed before the fix. It also runs the remedy.
