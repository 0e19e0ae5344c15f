# A migration ran twice after it moved within a hierarchy

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/moved_migration_runs_twice`. Each passed three times running after the fix.

## Symptom

Merging a base class into its subclass, or moving `migrate` or `version` between them, turned a price of 500 into 50,000.

## Cause

Versions are stored by class name, and a class that only inherits one has version 1. The new owner therefore rose from 1.

## Fix

The deploy transfers the former owner's versions to the new one in every generation (`bundle/src/schema/ownership.rs`). If the code also
changes, or is a copy, it could be the old step or a new one; the deploy then asks for a higher version, with which both readings agree.
A step of a base class that only a subclass's version would run is refused.

## Test

`a_migration_that_moves_within_a_hierarchy_runs_once` and the four tests after it in `crates/script/tests/engine/migrations.rs`, seen to fail before the fix.

## Costs, limits and rejected options

Refusing each step whose visible `static version` has not risen would refuse the documented first migration of a subclass whose base class
is at version 2.

## A step that returned with other text

The first fix recognized a removed step only by its hash, which the `review3` reviewer, a model, listed as a gap. `applications/step_returns_in_subclass`
then gave 50,000 again. Now the first migration of a class also continues the versions of another if it changes a field that a removed step of that class changed.
It costs a new step on such a field one refusal, which asks for a higher version. In a class with versions of its own, a step for the next version is a new one.
Test: `a_removed_step_that_returns_in_another_class_with_other_text_runs_once`, seen to fail before the fix.
