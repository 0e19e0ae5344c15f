# A caught exception in an old step skipped a later step

**Finder:** a fixer, a model, by reading. **Script:** `applications/exception_in_old_step_skips_new_step`.

**Symptom:** two steps shared one `try`, and the older one threw. An idle object committed 7 instead of 700.

**Cause:** the inputs of a statement included jumps, but no exceptions.

**Fix:** in a `try` with a `catch`, each reachable `if` that precedes another is an input. A deploy is refused if the inputs differ between an idle and a called object.

**Test:** `two_steps_cannot_share_an_exception_handler` fails without the fix, and applies the remedy.

**Cost:** steps that never throw, or whose `catch` throws again, also need a `try` each, or a self-assignment.
