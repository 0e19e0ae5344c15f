# A read error removed turns from the archive's spool

A model found it by reading. It was reproduced in a unit test of the real archiver with an injected `EIO`, and has no script.

**Symptom.** After one failed read of a spool file, the node never uploaded its turns. The archive lacked them unless another replica had them.

**Cause.** The upload took every error for damage. It skipped an unreadable block and deleted the file, and renamed a file with an unreadable index to `.damaged`.
The search for a spooled turn also skipped such an index.

**Fix.** An error of the system call fails the upload, which is retried, or the search. Only wrong or missing bytes count as damage.

**Cost.** A file that stays unreadable blocks that node's uploads, with `vatline_archive_is_failing`, until the operator moves it away. The error names the file.

**Tests.** `a_run_is_uploaded_after_a_transient_read_error_in_its_block` and `..._in_the_index` failed before the fix.

**Unchanged.** A block that fails its checksum is discarded and counted after one read.
