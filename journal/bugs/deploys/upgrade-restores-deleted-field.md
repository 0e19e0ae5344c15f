# The upgrade of an object of 0.1.0 restored a deleted field

- **Finder:** an independent tester, a model.
- **Script:** `open/leads/upgrade_restores_deleted_field`.

## Symptom

An account had redeemed its credit with `delete`, and then missed a deploy that added another field. Its upgrade ran the initializer of the credit again.

## Cause

Format 1 has no history, so the upgrade took every absent field for a new one.

## Fix

The header has a hash of the names that had initializers. `legacy/missing_fields.rs` searches the subsets of the absent and the undeclared fields for that hash, and keeps the matching absent fields deleted.
Without a match, the planned upgrade aborts until `--accept-change Class.field` confirms the initializer.

## Tests

`a_field_that_an_object_of_format_1_has_deleted_stays_deleted` in `crates/script/tests/engine/legacy/missed_deploys.rs`, on stored bundles of that release. It failed without the fix.

## Costs and limits

The search covers 10 fields, so it computes at most 1,024 hashes of 32 bits, once for each such object. Release 0.1.0 itself restored the field, and code that relied on that must now assign it.
