# `inspect` could not list large entries

**Found by** the `clients4` tester, a model. Script: `clients/inspect_fails_for_large_entries`.

**Symptom.** For a map with entries of 500 KB, `inspect TOKEN FIELD` failed with "use a smaller limit". It has no such option. The console sends the same request.

**Cause.** It scanned 51 rows before it cut the page to 1 MiB, and a scan returns at most 20 MiB.

**Fix.** It scans 4 rows at a time until the page is full. **Cost:** a page of small entries takes 13 scans in the leader, on one snapshot.

**Test.** `an_inspection_lists_entries_that_exceed_one_scan` failed before the fix.
