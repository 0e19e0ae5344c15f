# A lone surrogate in an error became three characters

**Found by** an independent tester, a model. Script: `open/leads/error_message_garbles_lone_surrogate`.

**Symptom.** The message of an error had three U+FFFD for one surrogate.

**Cause.** `String::from_utf8_lossy` replaces each of its three bytes.

**Fix.** Messages, names and `localeCompare` use `decode_wtf8_lossy`.

**Test.** `a_lone_surrogate_in_an_error_becomes_one_character`.
