# Calls that were repeated after short timeouts made a hot object commit one call at a time (partly open)

An independent tester, a model, found it. Script: `open/recent/hot_object_stays_slow_with_short_timeouts`. It was a regression of [the repeat's age](repeat-loses-its-age.md).

**Symptom.** A hot value selects one of four agents in other vats. With `timeout_ms` 250, the rate fell from about 1,000 to between 54 and 221 a second after a pause, for as long as the load lasted.

**Cause.** Such a call adds the locks of each wrong prediction to its next attempt, so it needs at most four. A conflict or a timeout dropped those locks and kept the refusals.
So the call started over until its score made it commit alone. That stopped the stream, which gave all others a conflict, and dropped their locks too.

**Fix.** Whatever keeps a call's refusals keeps the locks that they have taught it (`KeptLocks`). They outlast conflicts and repeats, so such a call never reaches the score.
Any other end of an attempt drops them, since one may be in a lost vat.

Commits of 72 clients in 4 s in the simulator, with syncs of 20 ms, one seed.

| Variant | Timeout of 100 ms | 150 ms | 250 ms |
|---|---|---|---|
| Before | Not run | 48 | 853 |
| Only the bound | 47 | 141 | 853 |
| No call is ever excluded | 309 | 520 | 853 |
| The bound and kept locks | 833 | 817 | 842 |

**Failed attempt: a bound on the time of calls that commit alone.** A root excluded one call of a stream at a time, the oldest, and then paused for two or four times that call's duration,
and for up to the number of nodes times that while others stopped the stream. It was dropped for three reasons:

- Alone it is too weak, since an exclusion costs the stream more than its own duration. Beside kept locks, the figures above are the same with and without any exclusion.
- It raised the longest purchase of `open/streams/purchase_of_two_hot_objects_starves` from 5.3 s to 11.6 and 13.2 s, at the same commit rate.
- Nodes spun in five scenarios and in the random seeds. By reading, the score also ends a loop of immediate refusals within one node.

**Test.** `calls_that_are_repeated_after_short_timeouts_keep_their_commit_rate` (simulator). Without the fix, 61 calls commit instead of 876.

**Cost.** A shard keeps up to 4 MiB of locks for repeats.

## Conflicts made calls commit alone

With kept locks, the script still fell from about 1,200 to 70 commits a second, also on an optimized build. It needs saturated nodes, and the simulator shows it once its nodes pay for their work.

**Cause.** A conflict added as much to the score as a wrong prediction, and a repeat inherited the score. One call that commits alone gives every other call a conflict, so ten of them excluded all others.

**Fix.** The score counts only wrong predictions, and a call commits alone after ten. It also does so after 48 streamed attempts, which ends any loop of refusals, but a repeat does not inherit those.

Commits in the 8 s after a pause, as a share of those before it, with a timeout of 100 ms:

| Variant | Seeds 1 to 6 |
|---|---|
| Before | 48, 58, 29, 54, 44, 85% |
| Now | 77, 70, 66, 82, 82, 89% |

Those 8 s include the return of the leadership. When a repeat still inherited one point for each attempt, the rate fell again in both seeds that we ran.

**Test.** `calls_with_short_timeouts_regain_their_commit_rate_after_a_pause` (simulator). It requires 60% over four seeds, which keep 74%, and 58% without the fix.

**Cost.** A call that must commit alone gets there later: the longest of `call_keeps_its_age_through_repeats_after_timeouts` took 4.2 to 8.3 s in four seeds, against 4.2 to 5.5 s.
A call whose hot rows are in two streams can make more attempts. By itself, this change raised the mean latency of [a mixed load](../admission/backlog-after-fault.md#in-the-simulator) from 0.69 to 0.99 s.

**Still open.** The script still fails on a debug build on four busy cores: from 260 and 339 to 35 and 9 commits a second, against from 428 to 16 without this fix. A call takes about three times its timeout there, even before the pause.
That collapse is not traced, and the simulator does not show it at slowdowns of 24 and 32. No optimized build with the fix was tried.

## Fixed by positions

[Positions](../../decisions/streams/positions.md) replace the kept locks and the refusal score. The script then passed 2 of 2 runs, with 2,144 and 3,750 commits a second after the pause, against 3,154 and 2,839 before it.
It is deleted. `calls_with_short_timeouts_regain_their_commit_rate_after_a_pause` covers it in the simulator.
