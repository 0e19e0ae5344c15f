# An isolated node's map was taken for the cluster's

**Finder:** the `clients` tester, a model. **Scripts:** `clients/dead_letter_list_trusts_isolated_seed`, `clients/isolated_node_denies_new_vat`.

**Symptom:** `dead-letters list` and `logs` silently omitted a new node. `/v1/record`, `record`, `locate` and `timeline turns` said that a new vat does not
exist. `deploy --check` and `node add` failed although the directory had its majority.

**Cause:** the seed answered from its cached map, and the client took the first answer of any node.

**Fix:**

- A node denies a timeline, and answers the new `ConfirmMembers`, only after a `Synchronize` command of the directory.
- A request for any node moves on after `timeline_unavailable`, through up to three nodes.
- The list of dead letters takes members and vats from the one node that has confirmed its map, or else fails. `node add` and "is not a member" need a
  confirmation too. A location without a leader is asked for again on such a node.
- `logs`, `locate` and `rotate` must work without the directory, so they then warn. The console's list of prepared transactions and its page of a timeline then
  use a cached map, and name only the nodes that did not answer.

A survey of the directory's replicas would need no log entry, but their maps follow its commits by gossip, so a majority of them proves nothing.

**Tests:** `isolated_node_confirms_neither_an_absence_nor_the_members` and `request_for_any_node_leaves_an_isolated_node`.

**Cost:** one log entry of the directory for each such command. Without its majority they wait 3 s for each node that they try.
