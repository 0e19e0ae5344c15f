# A repeated join reordered entries, and a failed one left a membership

- **Finder:** an independent tester, which is a model.
- **Scripts:** `open/backend/rejoin_repeats_and_skips_page_items`, and none for the failed join.

## Symptom

A reader that paged while members joined again got about a quarter of them twice, and missed as many. An object that caught the error of a join with an invalid key was a member afterwards.

## Cause

`joinIndex` drew a new id, the last element of each key, and stored the membership before it computed the keys.

## Fix

It keeps the id of an earlier membership, and computes the entries before it changes anything.

## Test

`joining_again_keeps_the_order_of_equal_keys`, `a_join_that_throws_changes_no_membership` of `script/tests/engine/indexes.rs`, which failed without the fix.
