# Three suspicions about streams

**Found by** testers, which are models, from reading the code. None had a script.

## A deposed leader's stream displaced the live one: confirmed

A leader was paused while its mirror's offer was in flight. It resumed after its successor had opened a stream, and opened one with a later id. Roots keep the latest id
that they have heard of, so the successor refused all their attempts, and calls still took 4 s long after the fault.

A sequencer now replaces its stream when a submission names a later one. The test is `stream_faults::stream_of_a_deposed_leader_does_not_displace_that_of_its_successor`.

## The overlay had no bound: confirmed

It kept 3 s of the stream's writes to other timelines, of any size. A row that stayed hot also kept every cell that had ever been written.

It now keeps at most about 32 MiB for each stream, and a vote from before those writes is refused and retried. Old cells of a hot row are dropped. That memory is bounded,
but takes no share of the node's budget in advance. The tests are `overlay::tests::large_writes_raise_the_floor` and `row_that_stays_hot_drops_its_old_cells`.

## A restart hides an abort from a backup's first cut: already fixed

[A cut needs a leader that was elected before it](../backup/backup-with-aborted-attempt.md), and that covers sequencers. In `backup::no_leader_vouches_for_a_cut_with_a_batch_that_is_discarded_later`,
the sequencer reports the cut as reverted, and gives no status after a restart.
