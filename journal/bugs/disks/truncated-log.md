# A truncated log passed as intact

Found by the `replication` tester, a model, with `truncated_log_passes_as_intact`.

**Symptom.** After a graceful stop of a sole node, its newest log segment was truncated, or deleted together with the spares
after it. The node started, and answered 318 or 239 for 400 acknowledged increments.

**Cause.** A segment's length was whatever the file had, and only gaps between segment numbers counted as missing files.
Recovery took the absence of further frames as evidence that there had been none.

**Fix.** Segment format 2 stores the created length, and a shorter file is damage. The writer uses a segment only while a
later one exists, so a last file that has frames proves a loss. The tester had suggested a segment number in each frame
header; spares are also removed from the end, so that number would have needed the same invariant.

A file that had been extended past its created length would have kept the hole. So the writer now waits for a spare
instead of extending its file. Only a frame that is larger than a segment extends one, which is then not recycled.
Segments of format 1 are read, and the writer leaves them at its first frame.

**Cost.** A log that grows faster than zeros can be written now delays commits. Not measured here.

**Tests.** `truncated_segment_is_damage` and `loss_of_the_newest_segments_is_damage` in `crates/storage/tests/log.rs` failed
before the change.
