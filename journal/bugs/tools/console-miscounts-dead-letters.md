# The console miscounted dead letters

**Finder:** the `review3` reviewer, a model, by reading. **Script:** `clients/console_omits_dead_letters_of_lost_vat`.

**Symptom:** the overview omitted the letters of a vat without a leader, and did not mark its count as partial. In the simulator, an isolated leader still
counted its letters, which its successor counts too.

**Cause:** the count was the sum of whatever nodes answered, for the timelines that they believed to lead.

**Fix:** a leader with letters has a majority confirm it first. The sum is partial if a timeline has no leader or a reachable node has not answered.

**Cost:** one confirmation per sample for each vat with letters. Vats without letters stay idle.

**Remains:** the nodes answer at slightly different times, so a handover between two answers can falsify that one sample. The list of letters has no such gap.

**Tests:** `node_counts_dead_letters_only_if_a_majority_confirms_its_leadership` and
`console_marks_its_count_of_dead_letters_as_partial_while_a_vat_has_no_leader`. Both fail without the fix.
