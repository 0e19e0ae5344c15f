# An HTTP call without an id has no outcome if its response is lost

Open (K17). It was a documented limit of promise 4 before any tester met it.

To ask for an outcome, the caller must name the call. A caller that has sent no `id` and received no byte has only its request. Two such requests can be
equal and both be meant, such as two payments of 5, so the request is no name. An id in an earlier part of the response can be lost like the rest, and a node cannot
learn that the caller has read it without a second request, which is the same as requiring an `id`.

The only fix is to refuse calls without an `id`. That would break every program that follows the documents of 0.2.0 and omits it, including those that
never ask for an outcome. So such calls are accepted, and the HTTP documentation tells callers to send an `id`. Both native clients have the id before they send.

There is no expected-failure script, since the request that it would have to send does not exist.
