# A node's record reported a gap in turns that it had

`promises_hold_under_cluster_management` failed once: `timeline turns --node` said that turns 3,978 to 4,087 were no longer retained, although its search for gaps had found none.
The cluster's directories reproduced it.

One checkpoint had written two runs of the timeline into one block, from turn 3,935 to 3,977 and to 4,087. They are probably those of a removed replica and of its successor.
The index listed both. But the reader selected a run of a block by its start alone, so it read the shorter one twice.

It now also compares the last turn and its epoch. The test is `a_page_has_the_longer_of_two_runs_with_one_start_in_one_block`.

The first guesses were a real gap that the search had skipped, and the new verification of epochs. Printing the extents ruled out both.
