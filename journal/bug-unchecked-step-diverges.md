# A step that a deploy cannot analyze gives an idle object another value

**Finder:** a fixer and a tester, both models. **Script:** `applications/unchecked_step_diverges`.

**Symptom:** under `if (fromVersion < NAMED_CONSTANT)`, a conditional `return` skips a later step, or an edited constant changes an older one. An edit of a method whose name a step takes from stored data is accepted too. An idle object commits 7 or 35, and a called one 700.

**Cause:** the compiler evaluates only comparisons with number literals. Any other step counts as reachable from every version, so the paths of an idle and a called object look equal. A callee counts only if the code names it.

**Open:** no fix was attempted. Evaluating module constants in `version_conditions.rs` would cover the first two cases, but may refuse the unchanged source after an upgrade. Counting every method for a computed callee would cover the third, but refuse most edits while such a step is pending.

**Workaround:** compare `fromVersion` with literals, and name the methods that a step calls.

**Unconfirmed:** with `--removed-call`, a deploy removes a step that only calls, of a version that 0.1.0 or 0.2.0 deployed. That is refused, because the first deploy has the unchanged source and records its statements.

The `engine10` tester, a model, found that a caught exception in a `switch (fromVersion)` within a `try` still skips the later cases: `applications/exception_in_old_case_skips_new_case`.
Recording each case as a branch, as for an `if`, did not refuse that deploy.
