# CI checked few examples of the manual

**Found by** a review of the promises, by a model. It has no script.

**Symptom.** [Three examples](../tools/stale-examples.md) had gone stale unnoticed. `openapi.json` lacked status 431, and 413 for `/v1/record`.

**Cause.** Tests read only the tutorial and two other examples.

**Fix.** Every fenced block of the README and `docs/` [has a check](../../../docs/testing.md#the-manual) or a listed exemption, so a new block fails by default.
The Rust examples became whole functions, because the hidden lines of a doc test would show in Markdown. Fragments of TypeScript stay short, and get their context from the test.

**Test.** `manual.test.ts`, `each_command_parses_or_is_exempt` and the doc tests of `vatline-client`. Seven seeded errors in a copy of the manual failed the five tests of blocks in `manual.test.ts`.

**Limits.** Commands in running text are not parsed, nor are those of `cargo`, the simulator, `vatline-faults`, Helm and `kubectl`. Sample output is not compared, apart from one HTTP response.
