# A salvage did not name the old partial transactions of a vat without turns

**Found by** a model, by reading. The script is `backup/salvage_of_empty_replica_hides_partial_payment`.

**Symptom.** A payer's vat was lost a minute after a payment, and another salvaged vat had a recent turn. The report had no partial transaction and no unsearched timeline.

**Cause.** The search began a minute before the earliest last turn of the salvaged vats. One without turns did not count, although it can have lost turns of any age.

**Fix.** If such a vat exists, the command first scans the whole record for the earliest turn that names one as its root or participant, and begins the search before that.
If it cannot read all turns within 60 s, it lists those vats in `unsearched_timelines`.

**Rejected.** Searching from the start. Unused spares have no turns either, so most salvages would hold the whole record of their vats in memory, and could reach
their timeout before the recent turns.

**Cost.** A salvage can take 60 s longer, and lists its unused spares once turns have expired.

**Test.** `a_salvage_names_an_old_transaction_of_a_vat_without_turns` failed before the fix.
