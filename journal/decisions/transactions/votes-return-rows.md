# Votes return rows: built twice, not shipped

**Problem.** An ordinary purchase takes 12 trips. Two fetch its catalog, whose sales count no [guess](guessed-rows.md) can know. An unfunded purchase takes 18: the fetch, a refused
prepare, a reservation, and the commit of its failure. Those are 2% of the purchases, so they are in the p99.

**State.** The product still fetches. A first build reached 10 trips for both, with 7% more allocations, and passed the models and 100,000 seeds; its code is lost.
The second fails 8 tests and has had only 2,000 seeds. Its patch is in the history:

```sh
patch=journal/decisions/transactions/votes-return-rows.patch
commit=$(git log --diff-filter=A --format=%h -- $patch)
git switch -c votes-return-rows 53c04bcd && git show $commit:$patch | git apply --index
```

## Design

1. An inline call that has used a guess marks its prepares as amendable.
2. A participant does not validate the rows of such a prepare. Its vote has a **correction**: the locked cells that differ. Scans and outcomes are still validated.
3. If a counter's own value refuses an addition, the participant locks it exactly and returns it, in a stream too. The root makes the same change to its copy of the footprint.
4. With every vote, the root executes again, ahead of all queued turns. If that stays within the locks, it proposes `Decision::AmendedCommit`, and answers with that verdict.
   Otherwise it aborts, and the retry fetches. The variant is appended, so stored decisions decode unchanged.

| Pitfall | Rule |
|---|---|
| The witness decides with any one participant | Every acceptor and record has all amendments, at most 4 KiB. A correction has at most 16 KiB |
| A duplicated prepare repeats the vote, but the correction is not stored. The guess would commit | A vote is sent once |
| The second execution can read a later wall time | The executor's clock counts like a vote's timestamp |
| A branch covers any row in a scanned range, because its vote has them all. An attempt's vote does not | Each row needs its own lock, and each scan an equal validated one |
| An amendment turns a lock into a write, or grows a row | Queries and the size limit treat every attempt like a branch |
| A salvage infers an abort from a participant that has finished without a turn | It amends the footprints first. A successful second execution must keep every participant |

## Results of the second build

All are from the simulator, with fixed delays for the trips.

| Check | Result |
|---|---|
| Unfunded purchase on 9 nodes, median | 10 trips; 14 with a hot catalog |
| Ordinary purchase, 30 calls on 30 nodes | **Still 12 trips.** Probably no node has the two samples of a class that a guess needs, so the test needs a warm-up. Not verified |
| Its work on 9 nodes | 472 allocations (the bound is 470), 9,792 logged and 8,250 sent bytes |
| Models, on the production state machines | Pass. Four new seeded bugs each give a counterexample within 600 walks |
| Seeds 0 to 1,999 | Pass, with 3,083 amended and 384 uncovered attempts |
| Five seeded bugs in the simulator | Four are caught by seed 50. `attempt-ignores-exact-counters` survives 600 seeds; it may only cost a retry |
| Unit, end-to-end and process fault tests; restores and salvages of an amended commit; attempts that 0.3.0 left prepared | Not run |

The simulator's random programs [now guess](../../bugs/testing/simulator-gaps.md) without the patch, so its part in `crates/simulator/src/workload` is obsolete.

## Next steps

1. Find out whether the patch causes these failures, and why. They were not run on its base. In `bursts`: `calls_commit_in_each_second_of_a_lasting_query_overload` and
   `burst_causes_no_recovery_and_its_backlog_ends_within_2_s`. In `overload`: `each_kind_keeps_80_percent_at_five_times_the_capacity_and_its_p99_is_back_within_2_s` and
   `nothing_is_refused_below_the_capacity_with_syncs_of_60_ms`. One suspect: the fetch also told a root that a row is hot, which now takes a refused attempt. A refusal could carry the hint.
2. Fix the two cost tests above, and two new scenarios: `addition_out_of_bounds_fails_in_one_attempt` and `call_with_large_amendments_fetches_its_rows`.
3. Rebase over the later changes to restores and salvages. Any match on `Decision::Commit` there must also take the new variant. Then run the missing checks and 100,000 fresh seeds.

## Followers that release gated messages

With three voters, a follower can know one trip before its leader that an entry is committed, and could send its votes and acceptances. That would give 8 trips, and 11 for a hot purchase.
A trial of the pattern in the roofline program gained 0 to 9%, so it was dropped. Its code and table are lost. Without it the targets are 10 and 14 trips.
