# Spares that never started made a salvage impossible

**Found by** the `backup` tester, a model: `backup/salvage_blocked_by_unstarted_spares`.

**Symptom.** With an intact replica of every vat, `backup --salvage` failed with `no replica was sealed` for empty spares.

**Cause.** A timeline without a replica needed half of its founders to call it uncreated, and a salvage has lost that half. A founder
that had restarted said nothing at all.

**Fix.** A salvage takes the most recent surviving replica, and "never started" is the state of one. So it takes the timeline as empty
and lists it in `salvaged_timelines`. The founder's answer now rests on the coverage of its disk, which outlasts a restart. If no node
knows anything of a timeline, it may be a vat with data, so only `--omit-missing-timelines` gives it up.

The first fix still failed after a restart of the only survivor: it reported only pending creations, and a node has none until a peer
has confirmed its map. So a salvage now names the timelines that it lacks.

**Tests.** `only_a_salvage_accepts_one_founder_as_evidence_that_a_spare_has_not_started`, which fails with the rule removed, and
`a_salvage_omits_a_vat_without_a_replica_only_on_request`. The script passed three times, also in a
version that restarts the survivor.
