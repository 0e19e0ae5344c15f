# A backfill never ended while the application created vats

**Found by** an independent tester, a model, with `open/recent/backfill_never_ends_while_vats_are_created`. Release 0.4.0 has it too.

**Symptom.** At 5 new vats a second, a backfill of over 8 s stayed at `backfilling` with no remaining object, and every later deploy waited.

**Cause.** The end needed every vat of the current map. A new vat takes two surveys, of up to 1 s each, and the map had further vats by then.

**Fix.** The end needs only the vats that the map had when the survey began. A later vat is founded by nodes whose map has the deploy, so it never has an object of a source generation.
The vats that are created after the end have always relied on that. Pausing the grants of spares, as a deploy does, would have delayed the application.

**Test.** `a_backfill_ends_while_vats_are_created`, which failed before the fix.
