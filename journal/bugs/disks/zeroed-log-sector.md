# A zeroed sector of the last log write lost a commit

Found by the `remainders` tester, a model, with `replication/zeroed_log_sector_loses_commit`.

**Symptom.** A commit was on nodes 1 and 2. One sector of node 2's last frame became zeros, and nodes 2 and 3 answered `aborted`.

**Cause.** Such a frame looks torn. A frame of one sector leaves no trace at all.

| Option | Verdict |
|---|---|
| Wait for all voters after any torn frame | It misses a frame that vanishes, and stops timelines after an ordinary power loss in which one node stays down |
| A marker after each sync | A second write in series on every commit, and it is itself unsynced |
| A parity sector in the padding | Nearly free, but devices lose 4 KiB at once |
| **A parity block before each frame** | Chosen. It also saves the write of a node that has no other replica |

**Fix.** Log segments of version 3. Recovery restores any one block of the last frame, whether it is zeros, old bytes or garbage. It
finds the block by trying each against the payload's checksum, and a lost header by trying each length. Earlier frames are not
repaired: their damage is detected, and the node rejoins.

**Cost.** Each log write is 4 KiB longer, so the smallest takes 8 KiB, and the sync thread makes one more pass over it. At a low load
per sync, the log fills twice as fast. Not measured here.

**A related hole.** A frame that is larger than its segment extends the file, and a truncation within the extension passed as a torn
write. The file is now extended durably first, which costs such a frame a second sync, and the truncation is damage.

**What remains.** Two blocks of the last write that both revert are a [rollback](rolled-back-device.md).

**Tests.** `last_frame_survives_the_loss_of_any_sector_or_block` and `truncated_frame_that_exceeds_its_segment_is_damage` in
`crates/storage/tests/log.rs`.
