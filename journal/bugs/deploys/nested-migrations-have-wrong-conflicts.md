# Nested migrations conflicted on additions to a Counter, and not on a stale read

- **Finder:** a tester of applications, a model.
- **Scripts:** `reproductions/nested_migrations_that_add_to_counter_are_refused`, also with `--read-parent`, and `reproductions/migration_reads_before_and_after_inner_one`. Each passed three times running after the fix.

## Symptom

An album and its 2,000 tracks only added to one `Counter`, and the dry run exceeded the CPU limit. That was a regression of [an earlier fix](inner-migration-reads-unfinished-one.md), which no release has.
A migration read a ledger, and then a till whose migration moved its cash to that ledger. It stored a sum of 0, which was 1,000 in every committed state.

## Cause

`shared_fields.rs` took `Counter.add` for a change, so each track reversed the order and repeated the album's migration. It also exempted the inner object's own fields without a condition.

## Fix

An addition conflicts only with a change or a read of the count, and a violated bound is such a read. The inner object's fields are compared too if its upgrade has changed something that the outer one had used.

## Test

`migrations_that_only_add_to_a_counter_can_interleave` and `a_migration_that_another_one_causes_has_the_result_of_a_separate_upgrade` in `crates/script/tests/engine/access_upgrades.rs`,
seen to fail without the fix. The model of `random_programs_match_the_model` has the same rule.

## Costs and a failed attempt

Each reversal still repeats the outer migration, so one that interleaves with thousands of inner ones on a plain field took quadratic time until [a later fix](migration-repeats-for-each-inner-one.md).
Comparing the inner object's fields after any conflict changed the error of an existing test, and would refuse `this.rate = 5; this.total = await child.getPrice()` if the child's migration reads `rate`, which is the documented remedy.
`a_migration_gets_the_result_of_another_one_that_has_read_its_earlier_change` covers that.
