# A flipped bit in the last log write lost a commit

The documents had admitted it. The `replication` tester, a model, showed it with `k22_last_log_write_damaged`.

**Symptom.** A commit was on nodes 1 and 2, and one bit of node 2's last frame flipped. Nodes 2 and 3 started first, elected
a log without the commit, and answered `aborted` for it.

**Cause.** Recovery took every invalid last frame for a torn write, which was never acknowledged.

**Fix.** Each 512-byte sector of a frame ends in its own checksum. A torn frame consists of valid sectors, new or from an earlier
use of the segment, and of zeros. Any other sector is corruption, and the directory then counts as a copy: its replicas
vote only after all other voters have said where their logs end.

The tester suggested doing that for every discarded frame. It needs no format change, but a power loss of all nodes after which
one stays down would then stop timelines that have lost nothing.

**Cost.** 0.8% more log bytes, and one more copy and checksum of each frame on the sync thread. Not measured here. A device that
garbles a sector at a power loss makes its node wait like a copy.

**What remains.** A synced sector that reverts to zeros or to its old contents is the same as one that was never written. A timeline with
one replica has no other copy of the write. Both were [fixed later](zeroed-log-sector.md).

**Test.** `corrupt_last_write_makes_the_directory_possibly_old_and_a_torn_one_does_not` in `crates/storage/tests/data_directory.rs`
failed before the change.
