# A paused node reverted a later deploy or move

**Finder:** the `clients3` tester, a model. **Scripts:** `clients/paused_node_reverts_deploy`, `clients/paused_node_reverts_move`.

**Symptom:** a node was paused 1 ms into a deploy, which finished through another. After the next deploy it resumed, and stored the earlier code as a new
version. In the same way, a vat that had been raised to 5 replicas returned to 3.

**Cause:** the directory recognized a repeat only by the nonce of the latest deploy, and a move had no id.

**Fix:** the directory keeps a row for the id of each deploy and each `StartMove` (`leader/repeats.rs`). A late copy gets the first one's version, or only checks
the move. A final refusal is stored too, before it is reported, since a late copy could otherwise pass once the objects in its way were gone.

Dropping an operation whose connection has closed would not stop a command that is already on its way to the directory.

**Tests:** `a_paused_node_does_not_repeat_a_deploy_on_top_of_a_later_one` and `a_late_copy_of_a_refused_deploy_is_refused` failed before.
`a_late_copy_of_a_move_does_not_replace_a_later_move` uses the new request, so it cannot run without the fix.

**Cost:** a permanent row of under 20 bytes for each such command, and one more log entry for a refused deploy.

**Remains:** the `timeline move` of 0.2.0 sends no id (`clients/paused_node_reverts_move_of_old_command`, open). A request that waited in the socket of a paused node
equals a new one, so a node can only refuse every move of that command. That would break it for all its users, to prevent a wrong placement that loses no data.
