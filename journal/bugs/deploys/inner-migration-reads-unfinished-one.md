# A migration that another one caused read a third object between two of that one's changes

- **Finder:** the `leads` tester, a model.
- **Script:** `open/leads/inner_migration_reads_unfinished_outer_one`. It passed three times running after the fix.

## Symptom

`Branch.migrate` moved 60 between two fields of a ledger, and called an outdated auditor in between. Its migration stored a total of 40, which was 100 in every committed state.

## Cause

The check that reverses the order of two migrations covered only the fields of the outer object. The inner object also kept the JavaScript values of its upgrade for the call that followed.

## Fix

Each upgrade records the fields that it uses in any object (`script/src/execution/upgrades/shared_fields.rs`). If an inner one conflicts with both the earlier and the later steps of the outer one,
or changes a mutable value that the outer one has read, the order is reversed. An upgrade ends by checking its entry copies and flushing its fields, which are then decoded again.

## Test

`a_migration_that_another_one_causes_has_the_result_of_a_separate_upgrade` and `migrations_that_interleave_in_both_orders_abort_until_one_makes_its_call_first` in
`crates/script/tests/engine/access_upgrades.rs`, seen to fail before the fix. The model of `random_programs_match_the_model` has the same rule.

## Costs, limits and rejected options

Migrations that conflict in both orders now fail in the dry run. Each reversal repeats the outer migration. The unit is a field, so two keys of one collection conflict.
The destruction of a third object and the revocation of a facet are not compared.

Always upgrading the inner object first does not help here, because the two migrations call each other. Reversing on any later change of a shared field would refuse two
migrations that each call the other and then add to one ledger.
