# The executor's stages

## Problem

`Executor::advance` had 145 lines and 17 returns. It mixed deduplication, tokens, deploy leases, upgrades, the order of queries, guesses and
streams, and every resumption started at its top. Calls and queries passed through the same tests.

## Options

| Option | Verdict |
|---|---|
| One function for each stage, which owns the transaction and passes it on | Chosen. The inputs are types (`Claim`, `Needs`, `Completion`), and no state moves through a dispatcher |
| A loop over an enum of stages | Each stage can also wait, refuse or retry, in about 60 places. All would return a variant, for no further check by the compiler |
| `Transaction<Call>` and `Transaction<Query>` | Not built. A call confirms a failure on a snapshot and a query takes reservations, so fetches, snapshots, reservations and permits would all be generic, and the table of waiting transactions would need an enum again |

A query has its own type in `Kind`, and its own entry and answer in `queries.rs`. It still shares the struct `Transaction` with calls.

## Where a call resumes

Only a call that has waited for an ordinary fetch skips its deduplication. After any other wait, its id can have an outcome or an attempt in doubt.

**A wrong guess:** that every commit validates the id. A commit in the root alone does not, if its rows are current. A call that fetched, and
then stayed in its root, would have written a second outcome after an outcome request. Nor does a vote in the step of the execution. So the commit stage
looks at the id of such a call itself, which `outcome_request_during_a_fetch_cancels_the_call` and a mutation check.

The split is for the structure, and was not timed alone.
