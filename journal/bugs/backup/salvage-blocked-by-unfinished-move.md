# A vat that was moving to lost nodes made a salvage impossible

Found by the `operator` tester, a model, with `salvage_blocked_by_unfinished_move`.

**Symptom.** Two destinations of a move were lost, with the directory's majority. The vat still committed, and every salvage failed with
`no majority answers`.

**Cause.** A cut needs a majority of both configurations, unless the timeline is lost. The status calls it unavailable only if neither has one.

**Fix.** A salvage treats a moving timeline as lost if either majority is missing. It then reads a sealed replica, or else the most recent one.

**Unchanged.** An ordinary backup still needs both majorities. The map does not say which configuration is in force, so with one
of them the cut could be below an acknowledged entry.

**Test.** `a_salvage_has_a_vat_that_was_moving_to_lost_nodes` in `crates/cli/tests/end_to_end/salvage.rs` failed before the change.
