# `--json` printed no document for an error before the request

**Found by** an independent tester, a model. Script: `open/tools/json_option_omits_error_document`.

**Symptom.** A truncated token or a long id gave an empty output.

**Cause.** Those errors returned before `report_error`.

**Fix.** `call`, `query`, `watch` and `outcome` do everything before their request in `prepare_request`, which prints the document.

**Test.** `each_error_of_a_request_has_its_document`.
