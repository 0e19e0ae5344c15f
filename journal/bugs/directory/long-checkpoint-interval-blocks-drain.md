# A long checkpoint interval blocked a drain

The `management4` tester, a model, found it. The script is `backup/long_checkpoint_interval_blocks_drain`.

**Symptom.** With `checkpoint_interval = "1h"`, the drain of a healthy node failed after 240 s, and suggested `--discard-record`.

**Cause.** The command waits 120 s for a checkpoint of the node's last turns, and nothing started one. Before [drains kept such a node](../record/drain-removes-node-without-copy.md), it was removed without its record.

**Fix.** While it waits, the command sends the new operator request `RequestCheckpoint`.

**Test.** `a_drain_does_not_wait_for_the_checkpoint_interval` failed before the fix.
