# `rotate convert-tokens` skipped a file in UTF-16

**Found by** an independent tester, a model. Script: `open/tools/convert_tokens_skips_utf16_file`.

**Symptom.** It exited with 0 and converted nothing, so the tokens stopped working at `--finish`.

**Cause.** It searched only for consecutive ASCII bytes.

**Fix.** In a line with a zero byte it also searches the even and the odd bytes. That needs no byte order mark and no decoding, so all other bytes stay as they are.

**Test.** `tokens_in_utf16_are_converted`.
