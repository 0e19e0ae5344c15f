# Calls and queries as typed states

**Problem.** The executor's `Transaction` had 44 fields, 12 of them booleans. A query carried a call's commit state, five variants of `Origin` repeated the
claim, and `job`, `has_had_job` and two booleans encoded three states. Seven files read or wrote the fields of reservations, and three of them each
repeated the rule that the count of rounds means nothing after a release. The next changes, to admission and to the commit path, touch all of this.

| Option | Verdict |
|---|---|
| Two state machines, `Call` and `Query`, with no shared struct | Rejected on reading. A call confirms a failure on a query's snapshot, and a starving query takes a call's reservations. Both fetch, wait for windows and run jobs, so most of the executor would exist twice |
| `Transaction<Kind>`, generic over the two | Rejected on reading. It would check at compile time that no query commits, but every shared path becomes generic, and the table of waiting transactions still needs an enum |
| **One struct with `Kind::Call(Call)` or `Kind::Query`, and a type for each shared part** | Chosen |

`Transaction` now has 17 fields. `Call` owns the claim, the doubt, the stream history and the repeats. `Reads` owns what an invalidation discards. `Reservations` has
private fields, and its module holds all code that takes, grows, renews and releases them. `JobState` is an enum. `Admission` groups the four
fields that one permit can replace.

`Phase` stays one enum. Splitting it by kind gave two states that must agree, which is the defect that this removes. The paths of a commit reach
their data through `expect_call`, so a query that got there would panic instead of silently using default values.

**Check.** Simulator seeds 0 to 999 have the trace hash `9f4307090790eed3` both at d97d768 and with the change, 656368d.
