# A start on an old snapshot hid the next rollback

Found by a model that tested [the log's witness](rolled-back-device.md), with `replication/second_rollback_passes_witness`.

**Symptom.** While its peers were down, a node started on an old snapshot of its volume, and then on a newer one. The second passed as intact, and a vat served without 50 commits.

**Cause.** The first start overwrote the witness with its lower sequence.

**Fix.** A log that is found rolled back gets a new branch id, in `boot.json`. The witness has the latest branch with its sequence, and the highest sequence of any branch.
A log of another branch must reach that highest sequence.

| Other option | Verdict |
|---|---|
| Never lower the witness | A repaired node would count as a copy at every start, until its log had overtaken the lost one |
| Take every other branch for a copy | The current volume would wait for all voters when it returns after a start on the wrong one |

So the longest branch still passes the local check after a shorter one has run. That one voted only under a new incarnation, or after all other voters had seen its boot.

**Cost.** The write after each log sync has 24 bytes instead of 8.

**Test.** `start_on_an_older_snapshot_hides_no_other_rollback` in `crates/storage/tests/rollbacks.rs` fails without the highest sequence.
