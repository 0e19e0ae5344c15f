# Two fixes made transactions with large scans hang

**Found by** a second `history` tester, a model. Neither bug is in 0.2.0.

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `history/reverse_scan_never_validates` | A call timed out, and a handler blocked its channel for good | A page ends with the row that takes it above 20 MiB. Validation read the same range forward with the same limit, so it could stop a row early, and saw a conflict on unchanged data. The fixes of D18 and D34 had made such pages subject to validation | Validation reads with twice the limit, which no page reaches | `a_reverse_scan_past_a_full_page_of_unequal_entries_is_validated` |
| `history/many_scans_block_protocol_thread` | 14,000 scans and one conflict blocked each leader in turn for 10 s | The fix of D61 put all range locks in one list, and each requested row or range passed over it, including the requester's own | A grant with more than 8 scans keeps their union, sorted, and only writers search it | `many_scanned_ranges_block_exactly_their_writers_without_a_pass_over_all_of_them` |

Without the fixes, neither test had ended after a minute. The second has no timer: its input is so large that a quadratic search does not end.
