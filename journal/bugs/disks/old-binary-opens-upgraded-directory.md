# An old release opened an upgraded data directory

Found by the `leads` tester, a model, with `old_binary_opens_upgraded_directory`.

**Symptom.** Release 0.1.0 ran on a directory that 0.2.0 had used. It accepted retired secrets, and its checkpoint dropped
turns without writing them to the record.

**Cause.** 0.2.0 added kinds of rows and files, and left the version in `identity` at 1.

**Fix.** The version is 2. A start accepts 1 and raises it before any other write, so 0.1.0 and 0.2.0 both refuse the
directory from then on. A directory that only 0.2.0 has used cannot be protected after the fact.

**Test.** `first_start_raises_the_format_version` in `crates/storage/tests/data_directory.rs` failed before the change.
