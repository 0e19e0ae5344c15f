# The search for the record's end kept all idle vats active

**Found by** an independent tester, a model, after the Node.js client had [learned to activate vats](followers-miss-idle-vats.md). The Rust client of 0.4.0 has it too. The script is `reproductions/record_end_activates_all_idle_vats`, also with `--http`.

**Symptom.** `findRecordEnd` or `skip_to_end` on 90,000 idle vats made all of them active, exceeded the memory budget, and got calls refused.

**Cause.** Each round activated another 4,096 vats, and had every leader confirmed. A confirmation is a use, so no finished vat became idle again.

**Fix.** Once the idle vats exceed one page, both clients confirm only the vats that are not finished, and activate a page every 2 s.

**Cost.** The search takes 2 s for every 4,096 idle vats.

**Test.** `search_for_the_end_confirms_each_activated_vat_once`. The pause between pages and the Node.js client are covered only by the script.

**Remaining.** In one longer run each, both searches ended after 43 s with at most 11,253 active replicas. The node that served the HTTP request still refused 5 of 1,146 calls. That is not traced.
