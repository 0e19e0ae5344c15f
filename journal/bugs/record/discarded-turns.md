# Readers got turns that a rollback had discarded

**Problem.** A [cursor's epoch](../../decisions/record/cursor-epochs.md) verifies a position, but a page comes from any node or from the archive. After a rollback those can have other
turns at the same indexes. If the leader's own record lacked a turn, a follower got the discarded one under a valid cursor, and a search listed a call that no longer exists.

**Decision.** The first turn of each log entry stores the epoch, in 8 bytes. A reader asks the leader for the last turn of each epoch, and sends that list with each
page request. Nodes, spools and the archive omit every turn that it does not cover. A follower whose cursor is in the current epoch needs no such request.

| Option, none of them built | Why not |
|---|---|
| Set aside whatever has missed a rollback, as nodes already do | A node learns of it late, and an archive never |
| Verify a page after the read | A source can have both histories, and would return the wrong one at each retry |
| Follow the digests from the leader's last turn | It needs every later entry with its row writes, which the record does not keep |
| The epoch in each turn | One entry has one leader, so the bytes would be redundant |

**Limits.** Without a leader nobody lists the epochs. A search then waits 5 s, and reads unverified turns, which a salvage needs. A source skips files outside a search's period
unread, also discarded ones. So if no node has the turns that replaced those, such a search can omit them without reporting a gap. [Both were fixed later](unverified-turns.md).

**Large arguments.** Each part of a large turn converted all its arguments to JSON again, also a part that had only changes. They are now converted only for their own line,
and a node keeps the one line in which a part has ended, for at most 30 s. Readers of different large turns on one node can still evict each other's line.

**Tests.** `an_archive_that_has_outlived_a_rollback_serves_no_discarded_turn`, `the_parts_of_a_turn_convert_its_arguments_once`, and `record-follower.test.ts`.
