# A disk error named no file, or ended the node with SIGABRT

- **Finder:** the `replication` tester, a model, with `replication/full_disk_message_omits_file`.
- **Cause:** the record passed on bare I/O errors, and a failed read of the state store was an ordinary panic.
- **Fix:** the record's errors name its directory. A failed read is logged and ends the process with status 1. It remains a panic inside the
  core, since an error value could become the result of a turn; the node's panic hook recognizes its payload.
- **Tests:** `crates/cli/tests/end_to_end/disk_errors.rs`.
