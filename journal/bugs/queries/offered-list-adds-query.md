# The offered lists of queries allowed a method that 0.4.0 refused

- **Finder:** an independent tester, a model. A regression of the mandatory lists.
- **Script:** `offered_query_list_exposes_counting_override`.

## Cause

A refused deploy offered each class the queries that it had. A list is inherited, so that of a base class also allowed an override that counts attempts, and queries then found a PIN.

## Fix

A class is not offered a name that the active deploy refuses in any of its subclasses. The refusal names each such omission, and the other subclasses get the name in their own lists.

## Test

`no_offered_list_allows_a_query_that_a_subclass_refuses` failed without the fix.
