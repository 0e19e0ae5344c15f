# A paused node applied an interrupted deploy or move, or a refused drain

**Finder:** the `breakdir3` tester, a model. **Scripts:** `clients/interrupted_deploy_reverts_later_deploy`, `clients/interrupted_move_reverts_later_move`
(it showed the bug in 3 of 6 runs) and `clients/refused_drain_starts_later`.

**Symptom:** a command waited for a paused node, and was interrupted. The operator then deployed other code, or moved the vat to 5 replicas. When the node resumed,
the earlier request replaced that. A drain that another node had refused started once the operator had added a node, as the refusal asked.

**Cause:** the [earlier fix](late-copy-reverts-deploy.md) recognized only ids that the directory had seen, and random ids have no order. A drain had no id.

**Fix:** a deploy names the version that it replaces. If that is outdated, only a client that still runs sends it again, with the same id. So concurrent deploys
still both succeed. Moves and drains take increasing ids from the directory, which keeps the last id and its refusal for each timeline and node.
A repeat of a refused move now gets that refusal, and no longer "replaced by a later move".

**Tests:** `a_deploy_that_outlives_its_sender_does_not_replace_a_later_one`, `a_deploy_with_an_outdated_previous_version_can_be_repeated`,
`a_move_that_first_arrives_after_a_later_one_does_not_replace_it` and `a_late_copy_of_a_refused_drain_is_refused`. Each failed with its comparison disabled.

**Cost:** one more request for each of these commands. An interrupted command can still take effect late if no later one has; its outcome was unknown.
