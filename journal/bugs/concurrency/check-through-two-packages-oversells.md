# A check oversells through two packages, or through a synchronous mapper

- **Finder:** an independent tester, a model.
- **Script:** `open/recent/check_through_two_packages_oversells`. Release 0.4.0 has it too. Its forms are fixed, and a related one is open.

## Symptom

Under `Promise.all`, `pMap([limit(check)], sell)` and `sellIf(pMap([check()], (isOk) => isOk).then(...))` commit a stock of -1.

## Cause

| Form | Cause | Fix |
|---|---|---|
| Two packages | A delayed strand counts from the call of its package, but that time advances only with events of strands. So all calls tie, their strands rank by start, and all checks precede all sales in call order | Each request gets a new time |
| A synchronous mapper | A package passes its input only to the strands that it starts next, and this mapper is none | Without such a strand, the input goes to the package's result |

With both changes the script passed three times running, and so did the engine's tests, in which these two forms replaced their known issue.

## Cost

`print_outcomes_of_generated_forms` in commit 9a83e152 combines 8 ways to start the first step with 9 ways to pass its result to the second, using p-limit and p-map. Each of the 72 forms runs 153 seeded sets of jobs with each of 7 pairs of steps.

| Steps | Forms that oversell: 8a25e218, 9a83e152 | Runs of 11,016 that abort: 8a25e218, 9a83e152 | Forms with new aborts |
|---|---|---|---|
| Wrong: a check, then a sale | 30, 8 | 5,216, 6,415 | 22 |
| Wrong: the sale repeats a weaker check | 30, 8 | 3,982, 4,891 | 22 |
| Correct: a check, then a complete update | 0, 0 | 2,844, 3,329 | 22 |
| Correct: a fallback after a refused update | 0, 0 | 3,152, 3,722 | 22 |
| Correct: a check that stays true, then a sale that permits backorders | | 7,894, 9,792 | 22 |
| Correct: a total of complete updates | 0, 0 | 776, 776 | 0 |
| Correct: a lookup without shared state, then a complete update | 0, 0 | 694, 694 | 0 |

No abort was lost. But three kinds of correct programs got new aborts in as many forms as stopped overselling. The 8 forms that remain are `pMap([...], (isOk) => limit(sell, isOk))`.
The same three kinds already abort in 56 forms, so the commit adds no new kind of abort. The aborts in the last two rows are callbacks of `then` out of call order, as documented.

The fix was first reverted for those aborts, and then restored: an abort changes nothing and names its remedy, whereas the oversale commits unnoticed.

## No rule on accesses or values is exact

| Check | Two jobs sell 2 of 3 items concurrently | In sequence |
|---|---|---|
| Wrong: `this.stock >= count` | Both read 3 and return `true`. The sales write 1 and -1 | 1 |
| Correct: `this.stock !== null` | The same | -1 |

The strands, accesses, values and results of the two are equal. Only an evaluation of the check on the later stock tells them apart, and [a sequential execution was rejected](relayed-check-oversells.md).
`a_relayed_check_never_oversells` has the wrong program in both forms, and `known_issue_jobs_whose_check_stays_true_abort_...` the correct one.

For the same reason [the fallback](relay-rule-misses-and-invents-races.md) still aborts. By reading, exempting a second step that checks again would also exempt the sale with a weaker check, which has the same accesses.
