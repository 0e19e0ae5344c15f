# A migration was repeated for each of thousands that interleaved with it

**Finder:** the author of [an earlier fix](nested-migrations-have-wrong-conflicts.md), a model, by reading.

**Symptom:** an album's migration added to a ledger's field between the calls of its 5,000 tracks, whose migrations did so too. It exceeded the CPU limit.

**Cause:** each reversal undid the outer migration at its first conflict and upgraded one inner object, which took quadratic time.

**Fix:** after 8 reversals, and after each doubling of that number, a trial runs the outer migration without the checks of order, and is undone. The objects that it has met are upgraded first, as a backfill could have done.
One whose upgrade fails stays outdated, so the checked run that follows decides each error.

**Test:** `a_migration_is_not_repeated_for_each_of_thousands_that_interleave_with_it` (engine) failed before.

**Cost and limit:** a trial can upgrade an object that the final run does not call. Inner migrations that fail by themselves, such as those that interleave with a further one, are still reversed one at a time.
