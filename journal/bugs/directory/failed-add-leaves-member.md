# A failed `node add` left a joining member

**Finder:** the `breakdir3` tester, a model, from a lead of `clients3`. **Script:** `clients/failed_add_leaves_joining_member`.

**Symptom:** after a lost reply the command printed "cannot add node=4", and its repetition added node 5. Node 4 stayed `joining`, so the end of the record could not be found.

**Cause:** the command took every error for a refusal.

**Fix:** after a temporary error it says that the node may become a member. A repetition with the same arguments takes over a joining member whose files the cluster
directory has, and which it does not list. The files distinguish it from a node that was added from another copy of that directory.

**Test:** `a_repeated_add_finishes_one_whose_reply_was_lost`, which failed without that. Only the script checks the message.
