# `vatline test` omitted dead letters during a handover, and ignored a nested test

- **Finder:** the `test-clients` tester, a model.
- **Script:** `clients/test_runner_omits_dead_letters_in_handover`.

**Symptom:** `listDeadLetters` gave 9 of 12 letters while a restarted node took back its leaderships. A `test()` within a test never ran, and the file passed.

**Cause:** the runner checked once that every vat had a leader, and then asked the nodes in turn while virtual time ran. It reads the list of
tests before the first one starts.

**Fix:** each answer names the vats that it covers, and the runner repeats until those are all vats. A nested `test()` throws, since each test owns a cluster.

**Tests:** "all dead letters are listed while ..." and "a nested test" in `cli/tests/fixtures/test_api`. The first failed with 5 nodes before the fix.
