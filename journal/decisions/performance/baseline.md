# Baseline

The baseline is commit **ba02471**. Later versions are measured against it, in alternating runs.

**The machine was shared.** Builds, simulations and other clusters kept its 32 virtual cores at a load average of 55 to
120, and nothing was pinned. The nine nodes together received 2 to 4 cores. So these runs show correctness and the counts
per transaction. Their latencies and rates mostly measure the wait for a core: measure the commit again on an idle machine
before comparing speed.

## Method

```sh
vatline cluster start --nodes 9
vatline bench furlong --peer-mix --catalog counter --rate 20000 --duration 60
```

The full data set: 12,000 timelines, 2,000,000 rights and 200,000 accounts. Three replicas, TLS, default settings, one
virtual disk. Loading took 25 s. Faults were `kill -9`, 10 s into the measurement. The hot leader was restarted 10 s later,
and all nodes 1 s later. Every run that was completed is listed, in order, apart from two on 9139a00, which also passed
verification.

## Runs

**No run had a violation, and nothing was prepared after any of them.** All offered 20,000/s with `--peer-mix`, unless
stated. Latencies are p50 / p99 in ms.

| Commit | Run | Load average | Committed/s | Single | Purchase | No final answer |
|---|---|---|---|---|---|---|
| 76b9026 | Counter, 60 s | 58 | 19,984 | 11 / 89 | 31 / 180 | 0 |
| 76b9026 | Counter, hot leader killed, 30 s | 74 | 20,052 | 26 / 190 | 79 / 467 | 0 |
| 76b9026 | Counter, all nodes killed, 40 s | 65 | 20,011 | 16 / 2,605 | 43 / 2,693 | 0 |
| **ba02471** | **Counter, 60 s** | 69 | **19,991** | 14 / 81 | 39 / 191 | 0 |
| ba02471 | Plain, 60 s | 118 | 10,467 | overloaded | overloaded | 451,342 |
| ba02471 | Counter, hot leader killed, 30 s | 115 | 9,301 | overloaded | overloaded | 257,132 |
| ba02471 | Counter, all nodes killed, 40 s | 77 | 19,875 | 105 / 2,372 | 268 / 3,222 | 0 |
| ba02471 | Plain, full mix, 30 s | 105 | 8,655 | overloaded | overloaded | 233,491 |
| ba02471* | Plain, 60 s | 89 | 19,359 | 426 / 8,651 | overloaded | 32,850 |
| ba02471* | Counter, hot leader killed, 30 s | 81 | 17,672 | 168 / 14,893 | overloaded | 9,760 |
| ba02471* | Plain, full mix, 5,000/s, 20 s | 92 | 4,971 | 20 / 130 | 72 / 412 | 0 |

\* The same servers with a corrected generator. In the three overloaded runs before these, its single thread was a
bottleneck too: it held 250,000 requests whose timers left it no time to clear them, and it started requests seconds late.
It now uses more threads and bounds the outstanding requests. The machine's load fell at the same time, so the gain of
that change by itself is unknown. Use a current `vatline bench` for both sides of a comparison.

## Costs in the run in bold

| Figure | Value |
|---|---|
| Server CPU per transaction, all replicas | 177 µs, of which 141 µs on protocol threads |
| Syncs, and log bytes, per transaction | 0.20; 1,331 |
| Frames between nodes per transaction | 1.67 |
| Executions per transaction; attempts per cross-timeline commit | 1.08; 1.00 |
| Elections, including leadership transfers | 86 |
| Memory | 3,850 MiB; at most 446 MiB on one node |
| Generator CPU | 0.31 cores |

## The same check on a machine of its own

At f018ecd, 9 nodes and the generator on 8 cores: the counter catalog held 19,985/s for 60 s, with a single p99 of 26 ms, a
purchase p99 of 58 ms, no unanswered request and no violation. [performance.md](../../../docs/performance.md) has the baseline's
highest rate on a quiet machine.

## What was open at the baseline

- The plain catalog at 20,000/s never had a usable latency here: more than half of the hot purchases got no final answer.
  Whether that is only the shortage of cores is unknown.
- The overloaded runs had 3,600 to 13,000 elections each.
- Reading 2,000,000 rights for verification takes 27 to 80 s, which is longer than creating them.
- `scripts/compare-postgres.sh` ran once, shortened, at a load average near 100. PostgreSQL reached 74,353/s in a closed
  loop. Vatline's p99 was above 100 ms at every rate from 78/s up, so the search ended at 55/s. That shows that the script
  works, and is no comparison.
