# Results never expired

**Found by** the `review` tester, a model: `review/results_never_expire_under_load` and `review/results_never_expire_after_wrong_start_clock` (D102).

**Symptom.** A result of age 25 h stayed while another vat of its node got 300 calls a second, or after the node had started with its clock behind.

**Causes.** One cursor served all timelines, and passed 512 recent rows in 5 s, so it never left a session that grew faster. Each empty
timeline took 5 s too. Separately, the time was limited to the raw clock of the start plus the uptime, so that a forward step expires nothing early.

**Fix.** Each timeline has a cursor. A page without an expired result ends its visit, a page that ends in a recent result skips the rest of
that session, and a step passes up to 8 small timelines. The limit of the time rises in two ways:

- To the first time on which three clocks voted, plus the uptime since. Later votes do not count, so a step of all clocks still expires nothing.
- To a clock that has kept its step for a whole retention period, because every result from before the step is then old enough. This covers
  clusters of one and two nodes, with a delay of at most two periods.

**Tests.** `results_expire_while_another_timeline_of_the_node_has_many_recent_ones`, `steady_time_ignores_a_wrong_start_and_a_later_step_of_all_clocks`
and `clock_step_counts_only_after_it_has_lasted_for_a_retention_period`.
