# With equally slow disks, a node declared itself degraded

**Found by** `nothing_is_refused_below_the_capacity_with_syncs_of_60_ms` (simulator), after a new map record had changed its random stream.

**Symptom.** One of three nodes passed on its leaderships without a fault, and a lock queue refused a few calls below the capacity.

**Cause.** No sync is timed while over 256 KiB are unsynced, which a disk of 60 ms reaches at 5,000 calls/s. The node then reported a sync time that decayed to 0.
A peer that had a sample was an outlier against those, and the limit of a lock queue lost its allowance for slow disks.

**Fix.** A node keeps reporting its last sync time until it has a new sample. The first attempt kept it only for the lock queue, and left the degradation.

**Test.** That test, and `reported_sync_time_outlasts_ticks_without_a_sample`. There is no script. Two of eight other seeds still had 2 and 5 refusals among 60,000 calls.
