# A recovery's plan failed at a damaged block of which a later object had a copy

**Finder:** a model, by reading. **Script:** none.

**Symptom.** A recovery failed at the first copy of a block of the directory, or of one around its target time.

**Cause.** The plan counted the block's entries as archived before it decoded them, so it could only stop.

**Fix.** It decodes first, and treats a damaged block as absent. The timeline is then incomplete until a copy follows. If none does, the error names the damaged object and the last restorable time.

**Cost.** A plan that fails at such a block reads the remaining indexes first.

**Test.** `a_plan_reads_the_second_copy_of_a_damaged_run_around_its_time`.
