# The release build is profile-guided

## Problem

Twice PostgreSQL's rate needs about 28 µs per transaction on the protocol threads, and they take about 50. The profile is flat. In one of 6 nodes at 60,000/s on a busy machine,
the largest function was `memmove`, with 3.5% of all samples. A profile-guided build had gained 18%, but it was trained on the benchmark that measured it.

## Decision

`scripts/build-release.sh` trains on `calls`, `hot-object`, four groups of `width` and three shapes of `contention`. None runs Furlong's code.

Nine nodes on 12 cores of an idle machine, `--peer-mix --find-max`, trials of 8 s, in alternating runs of one source tree: 67b1c039 with the new script. That is before the permits.

| Build | Highest rate, per second | Protocol threads at that rate, µs | Highest p99 at 125,000/s, ms |
|---|---|---|---|
| `cargo build --release` | 130,791; 142,636; 155,522 | 54; 51; 47 | 57; 91; 76 |
| `scripts/build-release.sh` | 176,443; 176,496; 176,573 | 41; 40; 40 | 30; 41; 32 |

The median is 24% higher. No run had a violation. The three equal rates are one step of the search. The script took at most 570 s, beside the other build.
It needs `llvm-profdata` and free ports, so `cargo install` stays an ordinary build.

## What the runs show about the next limit

- The search tries 250,000/s second, which overloads the cluster. Later trials are not monotonic: one run had a p99 of 248 ms at 210,000/s, and then 1,297 ms at 193,000/s.
  So stalls end the search, and not the mean CPU time. Their cause is not traced. Compaction and leader shedding are candidates.
- At the highest rate the nodes use 8.8 to 9.4 of the 12 cores.

## Not built, by their share of that profile

| Candidate | Share of all samples | Reason |
|---|---|---|
| One hot batch per log entry | 3.2% in batches, of which 2.6 are the members' executions | Larger batches can save only the rest, and would put the executions on the commit's path |
| Logging only the changed cells of small rows | 1.6% for writing the log | Each checkpoint would then read those rows |
| A row cache that outlasts 15 idle seconds | 1.7% in reads of the store, in a run with 1,003 elections | Not yet tried |
