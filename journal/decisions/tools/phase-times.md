# Phase times of calls

**Problem.** On 600 nodes a purchase takes 35 ms at the median, where packets and syncs alone take 18.6, and a one-timeline call is slower than its four trips explain.
Nothing showed where that time goes. A slow-call line had only the duration, and `/metrics` one sampled histogram for all methods.

| Option | Verdict |
|---|---|
| Return the phases in each response | Rejected without a run. It is exact for each request, but changes the client protocol and adds about 20 bytes to each answer, and `/metrics` would still need sums |
| A histogram for each phase | Rejected without a run. The p99 of each phase does not say what the slowest calls waited for, and it costs eight updates per call |
| Sample calls | Rejected without a run. On 600 nodes each has too few slow purchases |
| **One histogram of the total duration, whose buckets hold the sum of each phase** | Chosen. It is one update per call, merges across nodes, and gives the composition of any percentile |

There are four buckets per octave, taken from the bits of an `f32`. A series is a class, a method and a path. The path separates hot purchases from others, though the runtime
knows nothing of the application. Only a method that has returned gets a series, since a caller could otherwise fill the 256 with invented names.

The timer reads no clock. The core's time advances once per step, so an execution would count in the phase after it; the engine's busy time is therefore moved from that phase to `execution`.

**What it cannot see.** A call's timer starts in the step that reads it. The time in the socket's buffer while the node pauses or works is not in `queue`, which was 0 in every row of
a first run below the capacity. `bench furlong` reports it in `answer`, the client's latency minus the leader's at the same percentile. Likewise, each trip's wait for a
flush is inside `fetch`, `votes`, `decision` or `sync`. The sequencer's queue and execution are both in `decision`.

**Cost.** The timer's own functions had 105 of about 34,000 samples, or 0.3% of the nodes' CPU time: one `perf` profile of 3 nodes at 12,000/s of `--peer-mix`, at 5ae306a,
optimized without LTO, on a busy machine. That omits inlined code and the 80 bytes by which each transaction grew. We ran no comparison with and without it, because
runs differ by much more than 1%.
