# A rollback to copies from different times left transactions partial, and listed none

**Finder:** independent testers, which are models. **Scripts:** `open/upgrade/accepted_rollback_hides_partial_transfers` and `open/leads/rollback_after_upgrade_corrupts_list`.

**Symptom.** With copies from two stops, `node accept-rollback` exited with 0, and ten transfers had left the payer without reaching the payee. After an upgrade from 0.3.0 it also applied a stream's
branch without its predecessors, so a list's length exceeded its entries.

**Cause.** The command treated a lossless move and mixed copies alike. A participant detects a lost predecessor itself, but not in the branches that 0.3.0 prepared.

**Fix.** The witnesses that peers keep of each other form a vector clock: the disks are states of one moment unless a peer refutes one. If a waiting vat needs a refuted disk for its majority,
the command runs the search of a salvage before it changes anything. It lists the result, and needs `--accept-partial` unless the search was complete and found nothing.
If the salvage would remove a branch beside one of 0.3.0, it refuses even then, and names the salvage.

**Rejected.** A flag for every stale disk. The log's witness also marks copies from one stop as stale, which are consistent, and the flag would become routine.

**Cost.** With such copies the command reads all rows once, and searches the record for up to 6 minutes. Like a salvage, it cannot list lost or repeated messages.
The second script expects exit status 0 for copies that have partial transactions, so its replacement adds the flag, and salvages after a refusal.

**Tests.** `copies_from_two_stops_are_accepted_only_after_their_partial_transactions_are_listed`. `a_salvaged_vat_applies_no_commit_of_a_stream_without_its_predecessors` checks that each vat
which the rows of 0.3.0 would corrupt is reported, and none with the current rows.
