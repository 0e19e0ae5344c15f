# A deploy succeeded and was not installed

**Found by** the `breakops3` tester, a model, when a move failed in the setup of a salvage script: `backup/leader_change_drops_registered_command`.

**Symptom.** While the directory transferred its leadership, `vatline deploy` returned a new version and the old code kept running. That took 65 to 208 transfers in three
runs. A move never started, and was reported as replaced. In a simulated first deploy, the node panicked.

**Cause.** The rows that make late copies of a request harmless were written at once. Edits of the map waited for the previous proposal. The next leader could thus have
the result without the edit, and answered the repeated command from it.

**Fix.** A command that writes a row also writes the pending edits, in the same entry. Versions are still published at the same pace, and one delta can now span several.

**Test.** `a_successful_deploy_is_installed_whenever_a_busy_directory_transfers_its_leadership`, seen to fail without the fix. Its first drafts passed without it:
with equal latencies, a deploy's commands never waited for a proposal.
