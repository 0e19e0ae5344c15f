# The browser client reported a committed call as refused

**Found by** independent testers, models, in Chromium behind their own proxies.

| Script in `open/` | Cause |
|---|---|
| `reports/browser_refuses_committed_call` | Chromium repeats a POST whose reused connection closes. Both copies claimed to be the first, so a node without a majority refused the second |
| `reports/proxy_error_is_taken_for_refusal` | Any JSON with `error.code` counted as a node's answer, and an unknown code as final |
| `leads/browser_refuses_committed_call_after_stalled_upload` | A node answered a body that broke off with `invalid_request`, which is final |

**Fix.** Only a sender that knows every copy may report a refusal, and `fetch` does not.

- The client never sends `is_first_copy`. An overload or an outage gives `TimeoutError`. After a copy that may have had an effect, any other refusal but `id_reused` gives `UnresolvedError`.
- An error is a node's only if its code and its status belong together.
- A body that breaks off or stalls gets 504.

**Failed attempt.** Without `is_first_copy`, a forged token first took the whole timeout, because the node repeats a numbered id through every refusal. It now answers that one at once, as unresolved.

**Cost.** A call into an overload or an outage took its whole timeout, until [a later fix](browser-calls-outlast-refusals.md).

**Test.** "no repeated or replaced response makes a committed call look refused", in `browser.test.ts`. The stalled body is covered only by its script, because it takes 60 s.
