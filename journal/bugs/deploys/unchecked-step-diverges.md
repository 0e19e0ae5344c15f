# A step that a deploy cannot analyze gives an idle object another value

**Finder:** a fixer and a tester, both models. **Script:** `applications/unchecked_step_diverges`.

**Symptom:** under `if (fromVersion < NAMED_CONSTANT)`, a conditional `return` skips a later step, or an edited constant changes an older one. An edit of a method whose name a step takes from stored data is accepted too. An idle object commits 7 or 35, and a called one 700.

**Cause:** the compiler evaluates only comparisons with number literals. Any other step counts as reachable from every version, so the paths of an idle and a called object look equal. A callee counts only if the code names it.

**Fix:** no object skips a deploy any more, so no step is analyzed. Evaluating module constants would have covered only the first two cases. See [the upgrade of one object](../../decisions/deploys/object-conversion.md).

**Test:** `an_old_step_cannot_affect_a_later_one`, which also has a caught exception in an old `case`.
