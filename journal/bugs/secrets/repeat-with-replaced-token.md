# The repeat of a committed call read as without effect after a rotation

**Found** by a model, as the rest of [D23](../admission/overloaded-repeat-refused.md). **Script:** `clients/repeat_with_replaced_token_is_refused`.

**Symptom.** A keyed call committed, and its token was replaced. Its repeat by another process got a plain 403, `Error::Refused` or `RefusedError`,
whose documented effect is none. Only the text of the message said otherwise, so a program could pay again under a new key.

**Cause.** The clients took only temporary refusals for those that can differ between copies. After a rotation, so can that of a token, and that
of a connection's operator credential.

**Fix.** For a caller's key both are unresolved: `Error::Unresolved`, the new `UnresolvedError`, and over HTTP a 403 with the `id`. They keep their code and
are not retryable. With a 504 or a `TimeoutError`, a program that follows the documents would repeat the call forever.

**Rejected.** Looking up the key would tell the holder of an invalid token which ids exist, and aborting it would let that holder cancel calls.

**Cost.** Once a cluster has replaced a token, a keyed call with a mistyped one is unresolved too. Code that tests the class of that error must change.

**Tests.** `a_key_of_another_process_is_unresolved_after_its_token_was_replaced`, and "a key is unresolved after a rotation..." in `routing.test.ts`.
Both fail without the fix. The script also checks that the repeat with the current token returns the first answer.
