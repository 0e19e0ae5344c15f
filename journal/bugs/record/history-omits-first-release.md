# An object's history omitted transactions of release 0.1.0

The `operator4` tester, a model, found it. The script is `backup/history_omits_turns_of_first_release`.

**Symptom.** After the upgrade, `record PAYEE --since 1h` succeeded with "No transaction called or changed the object in this period", although the archive had the payment.

**Cause.** A turn of 0.1.0 names only its target. The filter took it for a turn that changed nothing.

**Fix.** A committed turn without details is in the history of every object of its timeline, with `is_truncated`, like a full turn of 0.2.0.
The client does not search for the root of such a turn, since no tag links them.

**Cost.** A history also lists the turns of 0.1.0 that changed only other objects of the vat. `--since` leaves them out.

**Test.** `a_committed_turn_without_details_is_in_the_history_of_every_object` failed before the fix.
