# A test passed other arguments than the Node.js client

**Found by** an independent tester, a model. Script: `open/tools/test_passes_other_arguments_than_client`.

**Symptom.** A call returned 270 in `vatline test` and 210 on a cluster, and a test committed a getter that the client refuses.

**Cause.** The test API had an encoder of its own, which wrote a tree of enumerable properties.

**Fix.** That encoder is deleted. The runner compiles the client's `value.ts` for QuickJS, with a small module for what it imports from Node.js. Copying the rules was rejected, because the first copy had already diverged. The path in a refusal is now the client's, `arguments[0].name`.

**Test.** "arguments follow the rules of the Node.js client" in `test_api_works`.
