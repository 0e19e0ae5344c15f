# The loss of a cluster lost up to two upload intervals

**Found by** an independent tester, a model: `open/recovery/loss_is_twice_the_upload_interval`.

**Symptom.** With `upload_interval = "10s"`, a recovery lacked over 15 s of calls, and warned of an unavailable timeline in a healthy cluster.

**Cause.** A capture reports the fence ceiling that is already durable. Without queries that was the previous capture's, so each object proved only the time of the one before it.

**Fix.** A node logs the ceiling 200 ms before a periodic capture, which then needs no record of its own. That alone failed the script: the captures
for checkpoints, which come unprepared, kept postponing the periodic one. They no longer do, which costs one more object for each checkpoint. The warning measures the lag from the upload before the last.

**Test.** `an_upload_makes_the_calls_of_its_own_interval_restorable`, which fails on 0.4.0.
