# A watch delivered an equal value again during a rolling upgrade

**Found by** an independent tester, a model. **Script:** `watch_repeats_value_in_rolling_upgrade`.

**Cause.** A node's digest now covers the tokens of a result, and that of 0.4.0 does not. The Node.js and the Rust client compared only digests.

**Fix.** Both hash each result themselves, and use the node's digest only in their next request. Keeping the old digest until `upgrade finalize` would only have moved the repeat, and would miss replaced tokens.

**Limit.** A client or a gateway of 0.4.0 can still deliver the repeat.

**Tests.** `equal_result_with_another_digest_is_omitted`, and its equivalent in `watch-paths.test.ts`.
