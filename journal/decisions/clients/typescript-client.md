# The TypeScript client under a burst

The client follows the Rust client's routing: a request that is slow checks its route every 80 ms. A burst of 100,000
concurrent calls showed that this is too costly in Node.js. On a heavily loaded machine more than half of them timed out,
and a profile had 6.4 s of garbage collection, with the timers of those checks next.

The interval now grows with the number of requests that wait for the node, so that it causes at most 10 checks per
millisecond. Below 800 outstanding requests nothing changes.

Alternating runs against three debug-build nodes on a busy 32-core machine, with 100,000 deposits on 30 accounts:

| Interval | Time until all are answered | Client CPU | Refused as `overloaded` |
|---|---|---|---|
| Fixed | 7.5, 7.6, 6.8 s | 11.5, 12.4, 12.3 s | 0, 0, 0 |
| Scaled | 3.7, 2.5, 3.2 s | 5.5, 4.6, 5.7 s | 11,633, 12,830, 1,897 |

In each run the balances equalled the number of committed calls. The refusals probably appear because the faster client
now outruns the nodes; this was not examined.

By itself, the longer interval would make each request notice a replaced leader up to 10 s late. So a slow request also
observes its route, and is sent again as soon as any request's search finds another leader. That was added after the
measurements above.
