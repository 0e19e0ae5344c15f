# The command of 0.2.0 converted a replaced token into the live one

**Found by** the `gateway` tester, a model: `access/old_command_converts_replaced_token`. It was a regression.

**Cause.** Retired keys had stopped repeating later replacements, because that made the secrets grow without bound. The meaning of `cluster.key`
had changed, and its syntax had not.

**Fix.** The field `retired` is now written as `retired_keys`, so 0.2.0 fails to parse `cluster.key` and `rotation.json` once the new command has rewritten
them. Both names are read. Repeating the replacements again would have brought the growth back.

**Cost.** A return to 0.2.0 cannot use a `cluster.key` that a later rotation wrote.

**Test.** `the_text_lacks_the_field_that_release_0_2_0_requires_and_that_field_is_still_read`.
