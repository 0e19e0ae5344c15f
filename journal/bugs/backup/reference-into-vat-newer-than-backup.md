# After a restore, a reference into a newer vat blocked a channel for good

Found by the `backup` tester, a model, with `restore_newer_vat_blocks_channel`.

**Symptom.** A client passed the token of an object whose vat was newer than the backup. Calls that used it got `timeline_unavailable`, and a
handler that used it was retried without end, ahead of all later messages of its channel.

**Cause.** Only the target of a request was checked against the directory. The router took any other id beyond the map for a timeline without a majority.

**Fix.** When the router parks a request for such an id, the directory adds empty spares up to it, 1,024 per command. Fetches, validation and
inboxes then answer as they do for any destroyed object, also for stored references. Only transactions and outboxes route requests, and their ids come from
signed tokens. An operator's request only probes, and creates nothing.

`create(.., { near })` stored an object in an unclaimed spare. It now reads the vat's claim row, and fails with `object_destroyed` without one.
The row is assumed to exist and validated by the prepare, so a correct program needs no further fetch or execution.

**Rejected.** Refusing such tokens in arguments misses stored references, and aborts calls that only compare them. Answering fetches with empty
rows needs a special case in every later step, since nothing could validate, lock or receive there.

**Cost.** The cluster can get as many spares as the lost one had vats; later vats use them. Until they have started, a call can still get
`timeline_unavailable`. A creation near another vat has one more row in its footprint.

**Tests.** `a_reference_into_a_vat_that_is_newer_than_the_backup_is_destroyed_for_every_use` (end to end) and
`vat_beyond_the_map_is_added_for_a_transaction_but_not_for_an_operator` (simulator).
