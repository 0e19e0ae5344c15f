# A deploy exchanged the names in an array pattern of a pending timer

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/destructured_parameters_exchanged`.

## Symptom

`pay([price, fee]: [number, number])` becomes `pay([fee, price]: [number, number])` while a timer is pending. The timer pays -495 instead of 495.

## Cause

`describe_method` (`crates/compiler/src/guards/mod.rs`) recorded no names for a pattern.

## Fix

Those names are compared as the labels of a tuple are.

## Test

`the_names_in_an_array_pattern_keep_their_order`. Seen to fail without the fix.

## Costs and limits

Earlier formats have no such names, so the comparison starts with the deploy of the unchanged source.
