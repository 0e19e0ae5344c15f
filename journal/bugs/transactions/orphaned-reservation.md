# The reservation of a long call outlived its leader by up to 10.5 s

**Found by** the `break-protocol` tester, a model, from a remark in [the fix for large prepares](orphaned-large-prepare.md). Script: `history/orphaned_reservation_locks_for_ten_seconds`.

**Symptom.** The leader of a call of 7 s was killed during its second execution. A write in a healthy vat then took 6.6 to 7.5 s.

**Cause.** Each request granted the reservation for the transaction's whole age, up to 10 s.

**Fix.** A request grants at most 2 s, and the executor renews that every 670 ms for as long as the reservation would have lasted. Each further reservation of the
same transaction adds 1.5 s to its lease, so late renewals cannot starve it. The script's write now takes 2 s.

**Cost.** A long call that is repeated sends up to five times as many renewals. One that has been repeated many times still has the long lease.

**Test.** `reservation_of_a_long_call_ends_within_2_s_of_its_leader` measured 9.5 s before the fix.
