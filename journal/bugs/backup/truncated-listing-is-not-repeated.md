# A truncated list response of S3 failed a restore at once

**Found by** an independent tester, a model, with a proxy that cut responses. It has no script.

**Cause.** The library repeats a request that fails before its body, and resumes the body of an object, but reads that of a listing once.

**Fix.** The HTTP service buffers the body of a listing, as it did for uploads, so its failure is one of the request.

**Test.** `truncated_list_response_is_repeated`, which failed before.
