# `convert-tokens` silently skipped tokens

**Finder:** the `access` tester, a model. Script: `access/convert_tokens_skips_silently`.

**Symptom:** the token in `cart-TOKEN-2027` stayed unchanged, with exit status 0, and stopped working at `--finish`.

**Cause:** the command parsed the whole rest of the word, and ignored a failure.

**Fix:** `find_token` takes the one length at which the text parses. A word that is long enough for a token and is none counts as invalid.

**Test:** `a_token_is_converted_whatever_follows_it` (end to end), which fails with the binary of 0.2.0.
