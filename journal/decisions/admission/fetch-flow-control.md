# Flow control of fetches

## Problem

A query over 600 vats of 1 MB on three nodes had not answered after a minute. One round asked every leader at once. The
replies overflowed the transport's queue of 32 MiB, and retransmissions filled it again: two nodes sent 19 GB each.

## Options

| Option | Result |
|---|---|
| A leader answers with no rows once its node has served a quota at one instant (87aca3f) | Bounds one instant, not the queue. It gave the figures above, and is removed |
| A window of fetches, by count | The executor does not know sizes. A window that is safe for replies of 2 MiB splits a purchase with 40 payees into several round trips. Not built |
| **Each fetch carries a credit, and a larger reply is replaced by its size** | Small rows take one round trip as before. Large ones are granted through a window |

On three nodes the query then reached its limit of 512 MiB in 1.4 s (one run). A leader reads a deferred row twice.

The window was first 4 MiB per execution, which bounded nothing for many concurrent ones. It is now 4 MiB per node
(`executor/fetch_window.rs`). Charging the credits to it too would let a few hundred ordinary calls fill it with bytes that never
come. So a round's credit is instead 4 MiB divided by the number of running rounds, and at least 16 KiB. A round keeps its place in the
queue for several steps, because strict turns would leave every execution with a partial result in memory.

With 8 MiB, four queries over 1,200 vats of 1 MB still lost 9 frames. A fetch whose leader seemed unhealthy had kept its grant without its
share of the window. It now asks for a new grant. With that and 4 MiB, one run lost none.

## What else the same input exposed

One node with a budget of 512 MiB; 60 clients each create 10 vats of 1 MB, and then 4 run the query. These are test builds on
a busy machine, with every run listed.

| Observation | Cause | Change |
|---|---|---|
| 755 MiB used, and `overloaded` forever | An inline execution read local rows without any account, and the row cache grew to 572 MiB between two evictions | Above 16 MiB the execution moves to the background lane. A full cache admits no large row |
| In 3 of 6 runs a query was unanswered after 25 s | Probably that local replies arrive within the step, so a whole round ran without an eviction | A step grants at most 16 MiB. All four then ended within 12.2 and 12.4 s |

The peak resident size then came from the writers:

| Change | Peak, MiB |
|---|---|
| None | 508, 518 |
| The first guess: admit the results of background jobs against the budget | 493, 496, 526, 529 |
| Admit every large commit, also that of an inline call that has waited for vats | 496, 498 |
| Instead, never defer a large batch. About 50 MB of decisions were encoded together | 454, 456 |
| **Both** | 404, 413, 419, 439 |

## Reading rows only to report their size

The same test failed on a busy machine with "no answer to a ping". A fetch of one row costs 5 of a step's 4,096, so all 600 left in one step,
and the node's own leaders read 600 MB in that step only to report the sizes. The log of the failure shows a step of 1.0 s of CPU time.

A run now reads about 8 MiB of such rows. Further fetches with a credit wait for later runs, without their retransmissions (`fetch_backlog.rs`).
Reporting an estimated size without a read would save the work, but a low estimate would overfill the window. That is not built.

| Test build, 4 cores, load average 42 to 58 on 32; three sets of 4 queries | Longest step, ms of CPU time | Duration, s |
|---|---|---|
| Before | 638, 823, 677 | 34, 23, 24 |
| After | 31, 31, 95 | 14, 23, 21 |
