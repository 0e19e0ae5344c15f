# A cursor escaped the range of `listPage`, and `{ ...this }` returned an index's own reference

- **Finder:** the `backend` tester, a model.
- **Scripts:** `open/backend/page_cursor_escapes_range` and `open/backend/member_spread_leaks_index_reference`.

## Symptom

A client of a range-limited view read entries outside the range with an edited cursor. A reader of a member got the index's own reference, and forged an entry.

## Cause

`listPage` replaced `start` or `end` with the cursor. `indexMemberships` was an ordinary enumerable field.

## Fix

A cursor only narrows the range. The engine hides `indexMemberships` from every function outside `vatline/indexes`: reads and enumerations do not find it, and a write aborts.
A `#private` field would have changed the stored column, and would not have protected the applications that 0.4.0 has deployed.

## Tests

The last two of `cli/tests/fixtures/test_api/indexes.test.ts`. Both failed without the fix.

## Costs

One comparison for each property access. `listPage` is part of the bundle, so a deployed application gets that fix with its next deploy.
