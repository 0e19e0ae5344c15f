# The simulator

## Problem

The promises must hold under faults that real processes hit once in months. The search has to be cheap enough for
100,000 seeds in an afternoon, and its checkers must not share the protocol's blind spots.

## Decisions

**The workload is a Rust `Engine`, not JavaScript.** The engine boundary is a trait, and everything below it is production
code. An interpreter of small programs uses every method of `Turn`. JavaScript was not measured as an alternative.

**Every write names its writer, and every committed program stores what it observed.** The checker then needs no search:
the observations give the whole dependency graph, also for calls whose answer never arrived and for message handlers,
which have no client. A register holds only its list's length and last element, because each appender reports what it
replaced. Commuting additions would normally leave no edges, so one kind of counter receives a distinct bit from each
adder, and a read reveals exactly which additions it saw.

**Queries have no real-time edges.** Clock skew may reorder unrelated transactions that run during a query, so full strict
serializability would reject correct runs. Queries are in the graph without real time, and a second check says that no
reader misses a write that anyone had seen before the reader began.

**Sweeps in place of scripts that name messages.** A script such as "delay the second vote" breaks whenever the wire format
changes, and frames are opaque here. A sweep injects one fault before each frame of a call in turn. The 42 scenarios take
5 s on three threads. The sweeps found no bug; all came from random seeds.

**Seeded bugs are patches.** A feature flag per bug would stay in production code. The price is that a patch goes stale
when its line changes; `run` reports that.

**Blocking background jobs get real threads,** which run only while the simulation waits for them. Half of the seeds use
them, as the server does; the others return at once and are executed again.

## Speed

A seed takes about 75 ms of CPU for 18 simulated seconds and 29,000 events. The profile is flat (`memmove` 11%, the
allocator about 12%, the event queue 7%), so nothing was optimized. With `mimalloc`, 100 seeds took 9.7 s of CPU against
8.7 s without, in one run each, so it was not kept.

## Wrong guesses

- **"Partitions produce stale leaders."** The seeded bug that answers queries without confirming leadership survived 1,500
  seeds. Failure detection is symmetric, so the old leader steps down as its successor is elected. A fault in which only the
  peers see a reset opens a window of a second, and the bug is then caught at seed 437. For a moment that bug looked
  caught, by an unrelated failure of the unmodified code; read the reason, not the exit status.
- **"A client that retries at random will do."** It picked the same dead node six times in a row, which looked like a
  violation of promise 5. The first fix avoided silent nodes for good, which looked like lost progress when the silent node
  was the leader. Clients now avoid them for a few retries.
- **"The load of the scale scenario can grow with the cluster."** At 1,000 requests per second, half of them on eight
  cells, with clients that resend after 0.3 to 1 s, each copy of a call became a transaction with its own reservation. The
  lock table's conflict search took 70% of the CPU, and the run was stopped after four CPU-minutes. That is a weakness of
  the system under overload, not of scale. The scenario now sends 100 requests per second at any size. A repeated call
  now waits for its original; the overload was not run again after that change.
- **"120,000 vats are 120,000 timelines."** Pools of spares double under demand, so creating 6,000 vats as fast as possible
  made 18,602 timelines, and 24,000 made 72,244. The scenario now stops at a number of timelines.

## Seeded bugs

The first failing seed of each, when the patches were written:

| Patch | Seed | Patch | Seed |
|---|---|---|---|
| `query-skips-prepared` | 0 | `escrow-ignores-prepared` | 24 |
| `recovery-ignores-accepted-value` | 0 | `closed-counts-as-abort` | 31 |
| `acceptor-forgets-early` | 4 | `query-never-restarts` | 32 |
| `outcome-not-validated` | 6 | `delivery-acknowledged-early` | 119 |
| `vote-before-durable` | 11 | `no-phantom-validation` | 171 |
| `one-acceptor-suffices` | 12 | `no-horizon` | 274 |
| `append-acknowledged-before-sync` | 17 | `old-disk-not-detected` | 284 |
| `message-overtakes-undecided` | 19 | `query-without-leadership-check` | 437 |

At a later commit, `no-horizon` passed its first 2,500 seeds: it needs a prepare that validates nothing to be duplicated
and to arrive after the horizon.
