# Slow pages stopped the followers of the record

**Found by** the `clients` and `connectors` testers, which are models: `clients/followers_of_record_stall_forever` and
`clients/nested_value_stops_followers`.

**Symptom.** Three followers that caught up together got no further turn, and the record stayed unreadable after they had exited.
One turn with a large array inside 98 objects did the same to a single follower.

**Cause.** A node ran every request for a page, from an unbounded queue. A client discarded a page after 5 s and asked all nodes, so once
a queue was 5 s long, all work was wasted and each round added more. The conversion to JSON read ahead through each object, so its
time was the size times the depth.

**Fix.** A node serves connections round-robin, queues at most 64 reads, and refuses one that has waited 2 s. Clients wait up to 60 s for a node
that answers pings, and repeat a refused read only there. The conversion finds the objects that need `$object` in one pass.

**Tests.** The two of `reply_thread.rs`, and in `record-follower.test.ts` those on a slow and on a shed page, which failed before. No test
times the conversion. Both scripts passed three times.
