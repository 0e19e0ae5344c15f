# A migration left the members of a renumbered enum unconverted

The `review3` reviewer, a model, found it among the limits of [an earlier fix](deploy-trusts-migration.md). Script: `applications/unverifiable_change_is_misread`.

**Symptom.** `Reserved` was inserted before `Sold`, and the migration only added an entry to the map. A sold license was no longer sold. A list, an array and
a plain field whose assignment was skipped had the same bug.

**Cause.** The engine checked only the type of each value, and the old number is a member of the new enum.

**Fix.** After the migration, the engine looks for a renumbered member that is still at its path (`script/src/renumbering.rs`): in the field, or in the key or
value of an entry that the migration has not written. It then aborts. A migration may skip the entries whose numbers stay. One that assigns the field is
trusted, so `this.states = this.states` keeps the values, as a conversion in batches needs.

**Costs and limits.** The check scans the collection once for each object. Guards do not name their enum, so the check infers it from the literals at each
path. If two members only exchange their values, another enum or a union with the same numbers can cause an abort, which the self-assignment ends. A
migration that writes a wrong value is not noticed.

**Test.** `conversions::a_renumbered_enum_member_that_the_migration_has_left_is_not_read` failed before the fix. It also runs both remedies.
