# An object that 0.2.0 grew above 24 MiB failed every backup

**Found by** the `remainders` tester, a model: `review/oversized_object_fails_backup_after_upgrade`.

**Cause.** A page holds at least one row, and in Base64 that row exceeded the 32 MiB of a client frame.

**Fix.** A node answers with 4 MiB of the encoded page, from an offset, and the command joins the parts of one node. The files of a backup are unchanged.
In a variant of the script on five nodes, the object of 27 MB moved twice. Its backup was restored, and a backup of the restored cluster had the same 27,186,609 bytes.

**Cost.** The node reads such a page once for each part. A move still sends a row in one peer frame, of at most 256 MiB; no larger row was tried.

**Tests.** `each_part_of_an_oversized_row_fits_in_a_frame`, and `a_row_that_is_read_in_several_parts_is_restored_whole` for the joining.
