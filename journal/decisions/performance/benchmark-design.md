# The design of the Furlong benchmark

## Problem

The workload says what a purchase does, but not how the objects refer to each other, how a query's answer can be checked
while writes run, or how generators without a shared file system cooperate. Each choice can make the benchmark easier
than the job, so each is recorded here. The rejected options were not built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where a purchase finds its payees and catalog | In the right's fields, drawn from the seed so that purchases touch 2 to 5 timelines equally often | As arguments, like the SQL peers: a buyer could choose the payees, and the runtime would know every participant before it reads anything |
| Initial licenses | Every right has one from the start | None: with 2 million rights, most purchases of a run would revoke nothing |
| Purchases without funds | Each vat has one empty account that is never a payee | Balances that run out: whether a purchase must fail would depend on the order of commits, so a wrong abort would go unnoticed |
| Checking a query | It returns the right's last serial number and the catalog's count and revenue. After the run, the serial numbers give the exact state at that count | An invariant inside the query: `serial <= salesCount` holds in one direction only, and almost always for the hot catalog |
| The final price | One of the committed prices that no later request overwrote, in the order of each worker's own clock | A version field: a write that the peers do not make |
| The two catalog variants | One class with a mode, so that both use one data set | Two classes: the second run would find 24,000 timelines |
| Several generators | Documents in the root object; a plan starts when a generator sees it | A start time: it needs synchronized clocks. Sockets between generators: more ports and credentials |
| Pacing | One thread sleeps until the next tick and hands the due requests to one worker in turn | A Tokio timer per worker: it has a resolution of 1 ms, which is an eighth of the latency target, and each worker would write smaller batches |
| Infinite latency in JSON | The largest double | `null`: `null <= 100` is true in JavaScript |

## What verification found

Reading all rights took 38 to 80 s, against 21 to 23 s for creating them. The profile was mostly Raft: a query that read
one vat prefetched the payees and catalogs of its rights, and so confirmed the leadership of hundreds of timelines. With
that prefetch removed from the runtime (0a3d604), the first two reads took 27 and 32 s. All of these ran on a machine
at a load average of 55 to 80.
