# An HTTP watch got stack traces with a retired credential

**Finder:** an independent tester, a model. **Script:** `open/access/http_watch_outlasts_operator_credential`.

**Symptom:** a watch that was opened with the operator's credential got `stack` after `rotate operator-credential`.

**Cause:** the gateway decided once per request who may see stack traces, and a stream has no maximum age.

**Fix:** the request keeps the credential's digest, and each error checks it against the current secrets. That covers `/v1/watches` and long calls too. The stream stays open, since its token is valid.

**Test:** `an_http_watch_gets_stack_traces_only_while_its_credential_is_accepted`, which failed before.
