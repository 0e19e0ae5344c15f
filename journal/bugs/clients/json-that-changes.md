# JSON with a rounded number or a repeated key was committed

**Found by** an independent tester, a model. Script: `open/leads/command_rounds_number_argument`.

**Symptom.** `9007199254740993.0` became 9007199254740992, `1e-400` became 0, and of a repeated key only the last value remained, in commands, imports and HTTP.

**Cause.** The check of literals knew only plain integers and overflow. The encoder merged keys as `JSON.parse` does.

**Fix.** Beyond the safe integers, a literal must have the digits of its number in some precision, so the output of `%.17g` still passes. An underflow and a repeated key are refused. That breaks a caller who relies on the last of two keys.

**Test.** `refuses_a_literal_that_would_change`, `refuses_what_would_change_silently` and `each_error_of_a_request_has_its_document`.
