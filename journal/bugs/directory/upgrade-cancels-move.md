# The upgrade from 0.2.0 cancelled a move to added nodes

Found by the `storage` tester, a model, with `upgrade_cancels_unfinished_move`. The
[recovering disks](../disks/returned-directories-lose-new-vats.md) had introduced it.

**Symptom.** A move to three added nodes was unfinished at the upgrade. The timeline stayed on its old nodes, and nothing reported that.

**Cause.** In 0.2.0 the disk of an added node covers only later vats, as a replacement does. Its first registration in the map
marked it as recovering, and the planner drops a goal with a majority of those.

**Fix.** The registration says whether the disk votes in every timeline that stays on its node. Such a disk of an earlier release is not
recovering.

**Test.** `move_to_disks_of_an_earlier_release_continues_unless_they_lack_replicas` in `crates/directory/src/leader/disks.rs` failed while
the leader ignored the new field. Only the script covers the node's side.
