# A repair kept a destination that no replica reached

**Finder:** a model, while it fixed [a move across a cut link](move-waits-for-cut-link.md). **Script:** `history/repair_keeps_blocked_destination`.

**Symptom:** a node died, and its replacement reached the directory but neither surviving replica. The vat stayed on two replicas.

**Cause:** a move was planned anew only when a member's state changed, and a node that answers the directory stays `active`.

**Fix:** the directory's leader keeps who has reported whom. If all active replicas of a timeline that must leave a dead or draining node have suspected a
destination for `repair_delay`, while it answers the directory, `planning/redirection.rs` replaces it. Nodes that the move has not tried come first. No message changes.

**Limits:** the replacement obeys the failure domains, so the move stays blocked if they allow no other node. Each blocked destination costs one `repair_delay`.
The new nodes need not be a copyset. The next plan moves the vat to one, and if that move is blocked, the vat keeps all its replicas meanwhile.

**Test:** `a_repair_replaces_each_destination_that_no_replica_reaches`, for pinned and other vats, fails without the fix.
