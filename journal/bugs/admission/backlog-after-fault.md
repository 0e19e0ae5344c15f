# Near the capacity, a backlog of conflicts outlasts a short fault (open)

Known bug K13, reproduced by a model. Script: `scale/backlog_outlasts_short_fault`.

**Symptom.** Seven nodes on two cores, on a release build, at a load average near 70 on 32 cores. Each share is that of the requests that were refused or took over 1 s.

| Operations/s | Before the faults | 4 to 9 s after a pause | The same period without a fault |
|---|---|---|---|
| 200, 300, 400 | 0 | 0 | Not run |
| 450, 480 | 0 | 9 to 36%, in five runs | 0, 0, 15% and 15% |
| 550 | 5 to 21% | 37% and 45% | 34% |

So it needs a load near the capacity, and these runs do not fully separate a fault from the machine's own stalls.
Above the capacity, the slowest call took up to 25 s at its client, and the slowest in a node's log 6 s.
Those runs preceded the [windows of queries](queries-starve-calls.md). Three later ones at 450 passed, which may be due to that fix or to a less busy machine.

**Likely cause.** A call that waits holds reservations, and its retry costs as much as a new call, so a backlog lowers the capacity. See [backlogs.md](../../decisions/admission/backlogs.md).

**Failed attempt.** After its first refusal for contention, a node lowered that limit from 750 ms to 150, 50 or 0 ms, for 0.5 to 2 s. No variant had clearly fewer refusals
around a lost majority, in two runs each. The load average was 160 to 470, so they say little about a load near the capacity.

**Test.** `backlog_of_wide_conflicting_calls_ends_within_2_s_of_a_pause` holds in the simulator, which charges nothing for an execution.

## In the simulator

A mix like that of the script ran on seven nodes at a slowdown of 20, with 620 operations a second, which is about their capacity. The hot account's leader was down in seconds 2 to 4 of 12.

| Eight seeds | Mean latency, s | Never committed | Seeds with a slow request in the last two seconds |
|---|---|---|---|
| Before | 0.69 | 126 | 7 |
| [Retries in the stream](wide-payments-collapse.md), and [no exclusion for conflicts](../streams/repeat-loses-its-locks.md#conflicts-made-calls-commit-alone) | 0.25 | 1 | 5 |

Two kinds of refusal remain frequent in the traces. Reservations outside any stream cover hot rows, probably those of the queries that read all accounts.
And a call that meets a branch of another stream on a hot row gets its reservation at once, and is refused again.

The script itself had no trigger on debug builds, which do not sustain its load. With `RATE=200`, 5, 17 and 7% of the requests were slow or refused in its three periods, against 46, 35 and 27% without these fixes, in one run each.

## The strict fault tests

Two runs of `history/strict_fault_tests` on a debug build, at a load average near 80, passed `mixed-rate` and failed the form `availability`: without the directory,
only 36 and 41% of the calls on hot objects were served in time. Four more runs of that form passed, and each shed 9 to 12% of its calls, also those of dca55ab.
In the two that we examined, refusals for contended objects began when the lost vat of the previous fault returned, and lasted 10 s.

Both failures had 37fcfa4 and 089af90, so we compared builds without and with them. Each pair ran `availability` side by side on the same cores, with the same seeds,
at a load average of about 20 to 85. We found no regression, but so few failures cannot exclude a small one.

| Cores of a pair | Build | Runs of each | Failed: dca55ab | Failed: with both | Shed: dca55ab | Shed: with both |
|---|---|---|---|---|---|---|
| 4 | Debug | 9 | 0 | 0 | 1 to 10% | 1 to 11% |
| 4 | Release | 3 | 0 | 0 | 9 to 12% | 9 to 14% |
| 3 | Release | 8 | 0 | 0 | 4 to 39% | 5 to 38% |
| 2 | Release | 8 | 1 | 1 | 28 to 47% | 26 to 48% |
| 1 | Release | 1 | 1 | 1 | 67% | 57% |

On one core, an operator's command timed out in both runs, and dca55ab also failed the strict check. On two cores, both failed runs shed about half of their operations before the first fault:

- dca55ab failed the check that CI runs too. Without the directory, the served share of the calls on hot objects fell from 23 to 7%.
- 357ae2b failed only the strict check, for two accounts. For the one that we traced, no first request of a transfer committed in the last 3.9 s of the outage. Most were refused for
  contended objects, with waits of 0.8 to 2.9 s against the limit of 0.75 s. The cluster still committed 106 to 156 first requests a second.

Most runs on three or four cores shed nothing while a vat was lost, and many shed a third both before and after. So the refusals at a vat's return are likely the full load
returning, and no backlog. No fix was built: admission refuses by a timeline's delay, and reserves no share for an object.
