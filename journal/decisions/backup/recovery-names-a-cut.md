# A recovery names a cut

## Problem

A cut by hybrid clock is exact. Its conversion from a wall time was not: 591 lines estimated the offset between the two clocks across steps, restarts and failed leaders.
After eight fixes, four known issues remained, in two of which `restore --until TIME` exited with 0 and lacked an acknowledged call. Each fix for omitted calls had added later ones.
The archive does not determine the answer: a node that fails between two uploads leaves no record of a jump of its clock.

## Decision

`restore` takes a cut, a transaction, a deploy or `latest`, all of which are exact. A time is converted only where the headers bound every relevant clock, and is refused otherwise.

Within one process the hybrid clock advances at least as fast as time. So if a node's wall clock is right at the upload after TIME, then TIME plus that upload's offset bounds its hybrid clock at TIME.
The cut is the highest such bound. Three conditions make it exact, and each has a history that only it detects:

| Condition | Without it |
|---|---|
| No later header returns to the period between the enclosing ones | Clocks that were an hour ahead show TIME early, with steady offsets, and the cut lacks an hour |
| A call that began by TIME is above the cut only in objects of the same process and offset | The clocks are 2 s ahead, are corrected, and all nodes fail before the next upload. No header goes back, but the calls have their own times |
| The leader of each entry around TIME has enclosing headers within 100 ms of the cut | A leader's clock jumps at its election, and it fails before its upload. Its acceptances are above the others' bounds |

An error now names the last restorable cut. It used to name a time, which it found by planning repeatedly with earlier times until one fitted.

## Options

These were compared on paper, except the chosen one.

| Option | Verdict |
|---|---|
| Delete `--until TIME` | Exact, but a time is what an operator knows first, and with steady clocks it has one meaning |
| Always cut at the first uploads after TIME | Has every call, and up to an interval of later ones, including the mistake that the recovery is to undo. It is the last candidate of a refusal |
| Require all nodes to enclose TIME | One dead node would refuse every time until its repair. Only the possible leaders of the entries around TIME matter |
| Find later repetitions of TIME through the summaries, which have the times of turns | Logarithmic, but misses a repetition during which no call ran, after calls under the wrong clocks |
| Stop reading at the clock that the last offset of each series allows, as before | A second step forward hides the first correction |
| Store a time in every entry | Changes the format, and a wrong clock is as wrong there |

## Costs

- `--until TIME` reads every index after the backup, and those before the cut twice. That was not timed on a large archive. The other targets stop at their cut.
- A time near a leader's failure under load is refused, although the old estimate was usually right. So is every time before a node started with a clock that was behind it.
- Steps that cancel each other between two uploads of one process leave no trace. The promise is stated in terms of the nodes' clocks.
- The fault test `recover` follows a refusal with the last candidate. It then checks that no call is missing, but not that no later one is there.

## Tests

`a_time_is_refused_or_has_exactly_its_calls_under_random_faults` draws jumps, outages, failed leaders with hidden jumps, and steps in both directions. Its oracle is the list of the model's calls.
With right clocks it also requires a cut for each time that is over 3 s before and 2 s after every fault.
