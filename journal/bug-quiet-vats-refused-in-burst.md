# Quiet vats are refused in a burst of many others (partly fixed)

Known bug K23, traced by the `breakload3` tester, a model. Scripts: `scale/quiet_vats_refused_in_burst`, which still fails, and `applications/overloaded_node_refuses_quiet_vats`.

**Symptom.** While 1,000 vats overloaded three nodes with cheap calls, 32 vats with 3% of the rate of each had about one call in seven refused.

We put the state of the client's budget, or of the node's flow, into the message of each refusal. Clients made 64% of them.

| Cause | Fix | Test that fails without it |
|---|---|---|
| A new budget for a node exempted no vat before it had seen four requests for each. After that, a vat's second request needed two answers for each | For 250 ms, two requests of each vat need no token. Later a vat may exceed half of a share by up to three | `new_budget_of_a_node_refuses_no_quiet_vat_and_bounds_the_requests_of_busy_ones`, and its counterpart in `retry-budget.test.ts` |
| A quiet vat's turn took about 100 µs, presumably for cold caches, beside a mean of 15 to 40. Its second turn then waited for many rounds of all vats | The first 16 turns of a flow count as the mean of all cheap turns, if they are cheap | `quiet_vat_with_cold_caches_is_not_refused_beside_many_cheap_vats` |
| The estimate for a flow's second entry included a round of all others, although the flow had credit and would run first | The estimate subtracts the credit | `simultaneous_calls_of_a_quiet_vat_are_not_refused_beside_many_cheap_vats` |

Debug builds with that tracing, in alternating runs, on 32 cores at a load average near 90. Three nodes had two of the cores, and the burst was 150,000 calls a second.

| Build | Runs | Commits of the 468 quiet calls | Thousand other commits |
|---|---|---|---|
| Before | 6 | 306 to 438 | 99 to 206 |
| First and third fix | 3 | 434 to 451 | 131 to 165 |
| All | 3 | 460 to 468 | 128 to 158 |

**Cost.** At the start of an overload, each client sends up to two more requests for each vat. In four bursts of Furlong with each build, a run had 9,300 to 14,400 commits a second before and 9,000 to 11,400 after,
with medians of 10,100 and 10,300. The p99 of refusals was 86 to 146 ms and 85 to 181 ms. We did not repeat the measurements of `docs/overload.md`.

## What remains

The script in `scale` overloads its generator too. It commits 82 to 98% of the quiet calls in six runs, and needs 99%. The other script passed three times.

- A client that sends fewer than about eight requests for each vat in the first 250 ms still refuses quiet ones. A longer warm-up would leave a node with many slow clients unprotected for as long.
  Counts from before the overload would help, at the cost of a map update for every request. That is untried.
- The cost of a turn is its elapsed time, up to 5 ms. One preemption is then the share of several seconds. The thread's CPU clock would take a system call for each turn.
- While a node answers less than about a tenth of the requests, a vat with 3% of the rate is near half of an equal share, and sometimes above it.
