# After a `chmod -R` of running nodes, a power loss made every disk untrusted

- **Finder:** an independent tester, a model. Release 0.4.0 has it too.
- **Script:** `power_loss_after_chmod_stops_cluster`, which needs loop devices.

## Cause

The file system's journal made the new change time of the boot marker durable. The log's witness noted that time, which shows that the node was running, but was not synced.

## Fix

The witness is synced whenever that time differs from the one that it has.

## Test

`a_running_node_syncs_its_witness_after_a_change_of_its_files_mode` failed without the fix.

## Cost and limit

One more sync at each start and each such change. A power loss between the change and the log's next sync still needs `accept-rollback`, and loses nothing.
