# `vatline test` gave false passes and false failures

- **Finder:** the `connectors` tester, a model.
- **Scripts:** each passed three times running after the fix.

| Script in `clients/` | Symptom | Cause | Fix |
|---|---|---|---|
| `test_runner_ignores_unhandled_rejections` | A failed assertion without `await` passed | The runner tracked no rejections | A rejection without a handler fails its test |
| `test_runner_hides_dead_letters_after_crash` | `listDeadLetters` was empty after a crash, and ended at 1,000 | Only a leader lists letters, and it read one page | It waits for every leader or fails, and reads all pages |
| `test_runner_loses_calls_at_restart` | A committed call got `timeline_unavailable` | A lost request was noticed only if its node was down during a step | The crash itself makes those requests repeat |

## Test

Three new cases in `crates/cli/tests/fixtures/test_api`, which `test_api_works` and `failing_tests_are_reported_with_their_positions` run. Each had the
wrong verdict with the binary from before the fix.
