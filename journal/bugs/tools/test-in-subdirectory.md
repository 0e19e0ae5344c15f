# `vatline test` missed the application above the working directory

**Found by** an independent tester, a model. Script: `open/tools/test_in_subdirectory_misses_application`.

**Symptom.** Every test failed in `tests/`, and a test in `../other` could get the `app.ts` of the working directory.

**Cause.** The search took the ancestors of a relative path.

**Fix.** It takes those of the absolute path. Symbolic links are not resolved, so a linked test file keeps the application beside its link.

**Test.** `a_test_finds_the_application_above_the_working_directory`.
