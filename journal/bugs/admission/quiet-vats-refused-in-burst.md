# Quiet vats are refused in a burst of many others

Known bug K23, traced by the `breakload3` tester, a model. Scripts: `scale/quiet_vats_refused_in_burst` and `applications/overloaded_node_refuses_quiet_vats`.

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

## Three more causes

After those fixes the script in `scale` still committed only 82 to 98% of the quiet calls, and it needs 99%.

| Cause | Fix | Test that fails without it |
|---|---|---|
| A client with fewer than about eight requests for each vat in the first 250 ms could not yet tell the quiet ones | The warm-up has a bound in requests instead of time: three for each vat, and 8,192 in all | `quiet_vat_is_not_refused_by_a_slow_client_or_before_the_first_answer`, and `retry-budget.test.ts` |
| While a node answered under a tenth of the requests, a vat with 3% of the rate often exceeded half of an equal share | A vat below an eighth of the mean requests is quiet too | The same |
| The cost of a turn was its elapsed time, up to 5 ms. In a trace, one preempted turn got a vat's next calls refused with an estimate of 1.2 s | The engine subtracts the time off the CPU, unless the thread has blocked (`busy_clock.rs`). The CPU clock alone would not charge a vat for its disk reads | `preempted_time_is_no_busy_time` |

The script then passed 9 runs of 9 at a load average near 60, with one refused quiet call in all, and the other script committed 360 of 360 three times.
With one or two busy loops on most of their cores, the old build passed 1 of 6 and the new one 4 of 6. Neither failure had a quiet call that got `overloaded`.
In the one that we examined, the generator was 3 s behind and every quiet call committed, but the script counts only commits before the end of the run.

**Cost.** At the start of an overload, each client sends a node up to 8,192 requests without a token. A busy engine makes two system calls in each millisecond,
and two after each execution of over 0.2 ms. In four bursts of Furlong with each debug build, a run had 21,700 to 33,300 commits a second before and
15,800 to 32,100 after, with medians of 28,400 and 26,500.

**Limit.** By reading, a client that overloads more than about 2,000 vats of one node can use up its warm-up before it has seen four requests for each,
and then limits all vats alike until it has. Without any bound, a client that repeats no vat would have no budget at all.
