# `status` was clean while a replica needed a snapshot

- **Finder:** the `replication` tester, a model, with `replication/status_hides_lagging_replica`.
- **Symptom:** a rolling restart that followed `status` stopped a vat for the length of a snapshot.
- **Cause:** a replica counted if it had rows and was a voter, however old it was.
- **Fix:** a timeline is also under-replicated while a replica has not caught up since its start, or its leader sees a voter behind: by
  any entry while it probes, and otherwise by over 64 entries from before the last tick. Neither makes a timeline unavailable.
- **Test:** `timeline_is_under_replicated_until_a_restarted_replica_has_caught_up` in `crates/directory` failed before.
