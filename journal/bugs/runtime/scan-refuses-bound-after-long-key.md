# A scan could not continue after a key of the maximal size

- **Finder:** an independent tester, which is a model.
- **Scripts:** `open/backend/long_key_breaks_page_cursor`.

## Symptom

An index refused its own cursor with `limit_exceeded`. So did a map for `start: lastKey + "\0"`.

## Cause

The limit of keys also applied to the bounds of a scan, and the successor of a key is longer than the key.

## Fix

A bound can have any length. The engine truncates it to one byte more than the longest key, which keeps its order relative to every key. That also corrects the indexes of bundles of 0.4.0.

## Test

`pages_continue_after_a_key_of_the_maximal_size`, `the_bounds_of_a_scan_can_be_longer_than_any_key` of `script/tests/engine/indexes.rs`, which failed without the fix.
