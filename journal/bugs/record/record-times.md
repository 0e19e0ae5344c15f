# The record presented the hybrid clock as a date

**Found by** the `history` and `review` testers, which are models: `history/commit_time_drifts_ahead_with_each_leader_change` and
`review/clock_step_shifts_record_forever` (D29).

**Symptom.** Leader changes moved all later times ahead by up to 25 ms each, and one clock step by its whole size. `--until` missed calls.

**Cause.** A turn's time was its commit timestamp. That clock follows every fence and the fastest wall clock, and never returns.

**Fix.** The details of a turn start with the invocation's agreed time, which `Date.now()` returns. `time`, `timestamp`, the indexes,
the names of segments and those of archived objects use it. The commit timestamp is the new field `clock`. Old turns have no such prefix
and keep their times. Indexes of turns are unchanged, and so are cursors.

Two invariants keep searches right:

- All turns of a transaction have one time, by which a search joins them. A sequencer that executes with a new time amends its branches
  (`Change::WithTime`). Without that variant, each such amendment would be a whole footprint with the arguments, just when a stream is slow.
- A time never exceeds its `clock`, so `--since` can still skip what precedes a run's start clock, gaps included. Readers take the minimum,
  and a root raises its hybrid clock to the agreed time, so that the minimum is right also if its own clock is behind.

**Not chosen.** Letting the hybrid clock read the agreed time and decay: a node that starts with a wrong clock still moves it for good.

**Cost.** 9 bytes per turn and one computation of the agreed time per execution. Times have milliseconds, so they no longer order
transactions. While the hybrid clock is ahead by more than the record reaches back, a search with `--since` cannot exclude the expired
turns, and fails after its complete output.

**Tests.** `turns_have_the_agreed_time_during_and_after_a_clock_error`, `a_period_selects_by_time_when_the_hybrid_clock_is_ahead`,
`branch_gets_the_time_of_the_sequencer_without_a_copy_of_the_arguments`.
