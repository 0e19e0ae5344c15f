# A recovery trusted the reports of an idle vat's former nodes

**Found by** an independent tester, a model: `open/recovery/moved_idle_vat_makes_recovery_partial`.

**Symptom.** After an idle vat had moved, `restore --until` exited with 0 and had one side of its transactions.

**Cause.** A capture withdrew only the reports of replicas that an earlier capture had seen loaded. One that was loaded, moved and removed between two captures kept its `Idle`
report, and two of those proved the vat complete for ever. The replay never compared its entries with the proof.

**Fix.**

- Each removal of a replica is noted for the next capture. A replica's first capture always reports it, and a new incarnation reports all.
- For the archives of 0.4.0, an idle majority proves nothing beside a report with a later term and other voters. No proof with a lower entry index than an earlier one counts.
- The replay fails unless each timeline ends above the cut or at its proof's index, and has no later entry within the cut.
- A node uploads the runs of a vat that it reports as idle at once. They used to wait for two intervals, so the end of an intact archive could look like a gap.

**Cost.** The entries of a vat's last interval before it becomes idle can be uploaded by each replica.

**Tests.** `an_idle_replica_that_moves_between_two_captures_withdraws_its_report`, `former_voters_of_a_moved_vat_prove_nothing`, `a_replay_refutes_a_false_proof` and
`an_idle_report_is_uploaded_with_the_runs_that_its_proof_needs`. Each failed before.
