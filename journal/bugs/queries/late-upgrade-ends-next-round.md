# A late upgrade of a failed round ended the query's next round

A model found it by reading.

**Symptom.** One upgrade of a query failed, a write made that round unnecessary, and the restarted query began another. A second failure of the first round then became its answer,
although it no longer used that object. By reading, a late commit could also end the round early. `running_count` could not underflow, since a round ends when it reaches 0.

**Fix.** Each upgrade has the number of its round, and the answer of any other round is dropped.

**Test.** `late_upgrade_of_a_failed_round_does_not_end_the_next_round` sweeps the time of the write. It failed without the comparison.
