# A deposed leader omitted the dead letters of its successor

The `review3` reviewer, a model, found it among the limits of [an earlier fix](dead-letter-answers.md). Script: `clients/deposed_leader_omits_dead_letter`.

**Symptom.** `dead-letters list` printed "There are no dead letters." after it had listed one. The successor was down, and the old leader was cut off from its peers.

**Cause.** A node's list covered each timeline that it believed it led.

**Fix.** The answer waits until a majority has confirmed each of those leaderships, as for a query, which writes no log entry. If one ends first, the
request is interrupted and the client asks again.

**Reproduction.** The script gives the old leader a high `missed_heartbeat_count`. With the defaults and a paused leader, none of 66 commands in 4 runs
showed the bug, presumably because it resigned before they reached it.

**Cost.** Each page costs one confirmation for each timeline that the node leads. The console's count is polled, and still confirms nothing.

**Test.** `messages::node_covers_a_timeline_in_its_list_of_dead_letters_only_if_a_majority_confirms_its_leadership` failed before the fix, with default settings.
