# A reinstalled cluster accepted its predecessor's tokens as arguments

A tester, a model, suspected it, and the `record3` fixer, also a model, confirmed it with the test below.

**Symptom.** A call that sent a message to an object of the earlier cluster committed, although that object cannot exist.

**Cause.** The node compared the [founding tag](../disks/founding-again-with-permits.md) only for the target of a request.

**Fix.** `TokenVerifier` compares it, so every token of a request gets the check. A restored cluster keeps its root, and therefore its tokens.

**Cost.** Two bytes are compared for each token. Like other refusals of tokens, this one is now left to the leader of the target's vat.

**Test.** A further assertion in `permits_that_return_do_not_replace_the_cluster_with_an_empty_one`, on real processes.
