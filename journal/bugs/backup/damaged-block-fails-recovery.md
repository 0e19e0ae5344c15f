# A damaged copy of a run failed a recovery, and the time that the error named failed too

**Found by** an independent tester, a model: `reproductions/last_restorable_time_is_not_restorable`. The first was a regression of the comparison of overlapping runs, never released. Release 0.4.0 has the second.

**Symptom.** `restore --until latest` failed although another object had the entries of the damaged block. In 16 of 66 errors, the "last restorable time" failed with the same error.

**Cause.** The replay decoded every overlapping block, and failed at the first damage. It derived the time from the point before the object, but the plan for that time
can extend its cut beyond the point, for a call that was in progress, and so needed the object again.

**Fix.** A damaged block fails the replay only if no other block has its entries and the cut exceeds the point before its object. The plan skips a damaged block whose entries an earlier object has.
Before an error of the replay names a time, it plans that time, and steps back by 16 ms, 32 ms and so on until the cut is within the point.

**Rejected.** Limiting each cut to the point of its time. That would also shorten the cuts of intact archives.

**Cost.** The error follows the end of the replay and at least one more pass over the indexes. The plan still fails at the first copy of a block that it must read, which is the directory's or one that encloses the target's time.

**Tests.** `damage_in_one_of_two_copies_of_a_run_fails_no_recovery` and `the_time_that_a_damaged_block_names_is_restorable_although_a_waiting_call_extends_its_cut`, which both failed before.
