# The console said "Healthy" on a closed cluster, and named the wrong nodes

**Found by** an independent tester, a model. There is no script; the tester tried each in Chromium.

**Symptom.** It called a closed cluster healthy, and did not name lost timelines or an unfinished backfill. Running nodes had "no answer", and a shard appeared as node 1048579. Failed messages counted as no failure, and a call that a limit aborted counted as `(other)`. The error of a retry was off the screen. Seeking a tuple or `1e2`, an id with a space, and Later after a full page found nothing. A retried letter named its own timeline as the sender.

**Cause.** The overview had only part of `status`. Every error of a node was taken for silence. The answer to a message has no verdict, and only a thrown error proved that a method exists.

**Fix.** The overview has a banner for each state in which the cluster refuses work. "No answer" is only for a node that the status does not reach. The engine says whether a method is declared. The rest are local. A retry is a message from the vat to itself, and keeping the first sender needs a stored format, so the page now says "sent or retried in its vat".

**Test.** `browser.test.ts`. The banners of overload, cut links, the archive and a backfill, and the rows of a move without a majority, have no test.
