# A late timer failed the fault tests' check of the record

**Found by** `promises_hold_under_process_faults`, once: the last turn of one timeline "was read only after the faults".

**Cause.** The test was wrong. The follower and a second reader ended concurrently, on a cluster that the test took for idle. The kept cluster showed that the turn was a task queue's timer `endWait`, which had fired between their ends.

**Fix.** The second reader first reads to the end. Only then may the follower end, so it must have every one of those turns. The reader then continues, so it must have every turn of the follower. Only turns after the follower's end are left out.
A reviewer, a model, noted that this would hide a first part that ends early, so that part must also reach the replicas' last sampled turns.
The check itself is unchanged, and so are the load, the faults and the limits. The cost is that the two reads no longer overlap. There is no script.
