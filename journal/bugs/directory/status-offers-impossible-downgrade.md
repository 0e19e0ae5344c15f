# `upgrade status` offered a way back that no node had

- **Finder:** an independent tester, a model.
- **Script:** `returning_node_finalizes_upgrade_silently`.

## Cause

A rollback had undone `upgrade finalize` in the map. A node that it had omitted returned and announced its version, which every peer stores before it handles a later frame. The status had only the map's version.

## Fix

The status has the higher of that and the answering node's. The peers must still store the announcement, since the frames that follow it can have the new formats.

## Test

`the_status_has_the_active_version_although_the_map_has_an_earlier_one` failed without the fix.
