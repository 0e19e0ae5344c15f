# The rule for relayed checks missed a race, and aborted a total of complete updates

- **Finder:** an independent tester, a model. Both are regressions of [that rule](relayed-check-oversells.md), which no release has.
- **Scripts:** `relayed_input_of_package_oversells` and `tally_of_refused_orders_aborts`. Each passed three times running after the fix.

## Symptom

Under `Promise.all`, `pEachSeries([check().catch(() => false)], sell)` committed a stock of -1. `addSales(pMap(orders, fillOrder))` aborted if all orders of one customer were refused.

## Cause

A package's function and the strand that it starts both receive an input. Behind a relay such as `catch`, they counted as two users of a shared result, although they are one branch.

A refused order only reads the stock, like a check. Any receiver that changed a location with conflicts was joined with all such sources, although the total has nothing to do with the stock.

## Fix

The receivers of a relay count as one if one of them contains the others, and not the source.

A receiver forms a job only if it leads to an exposed change: one that invalidates a source, or follows a conflicting access by a sibling that does (`find_exposed_branches`).
So an oversale, a write skew, and a sale after a function that closes the shop and reads its total still abort. The total now commits with `Promise.all` too, as in 0.4.0.

## Tests

Three new forms of `a_relayed_check_never_oversells`, and `a_total_of_complete_updates_never_aborts`, in `crates/script/tests/engine/relayed_results.rs` failed without the fix.
`a_job_races_although_its_check_and_its_change_use_different_fields` in `split_jobs.rs` has the races that must remain.

## Costs and limits

- A frame with candidates for jobs groups its accesses twice more. That was not measured.
- A split job is missed, as in 0.4.0, if its receiver only reads what the invalidating function has changed, or follows that function only through a third one.
- `pMap([fillOrder()], async (count) => count || await fillSmallerOrder())` can abort, unlike in 0.4.0: it has the accesses of a check and its sale. So can a total that the orders use too.
  `known_issue_a_fallback_after_a_refused_order_aborts` shows the first.
- [A later fix](check-through-two-packages-oversells.md) covers `pMap([limit(check)], sell)` and a synchronous mapper that passes a check on, and adds aborts like that of the fallback.
