# A salvage reported whole payments as partial

**Found by** the `followup` tester, a model: `backup/salvage_reports_whole_payment_as_partial`. A repair would have paid twice.

**Cause.** The search took a turn that it could not read for a missing one. A salvage applies all log entries of its replica, but the record serves
neither those of a refuted disk nor those that a follower does not know to be committed.

**Fix.** The command reads the very entries that the salvage applied (`ReadHistory`), and takes from them the turns that the record lacks. Serving
them through the record would have shown uncommitted turns to its other readers. If older turns are unreadable too, a transaction of up to a minute after the
first readable turn goes into `uncertain_transactions`.

**Test.** `a_salvage_finds_the_turns_in_the_log_of_a_refuted_disk`.
