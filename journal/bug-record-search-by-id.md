# A search by id denied calls that it could not see

**Found by** the `break-record` tester, a model, by reading `find_calls`.

| Script in `clients/` | Cause | Fix and test |
|---|---|---|
| `search_by_id_trusts_call_of_other_object` | Any match in the vat skipped the confirmation of its end, though an id is unique only for its target | Only a call of the named object skips it. `a_call_of_another_object_does_not_end_a_search_by_id` |
| `search_by_id_ignores_former_replicas` | The leader's answer counted for the whole record, though a move copies no turns | No match and an unreachable node make the search incomplete. `a_search_by_id_denies_no_call_while_a_node_is_down` |

**Cost.** While any node is down, an unknown id gets "may be incomplete" instead of a denial. Both have exit status 1.

**Open.** A search without an object stops at the calls that the answering nodes have. It warns of unreachable nodes, but not of the
archive (`search_by_id_omits_archived_call`). Reading the archive in each such search would be right, and would take as long as the
archive is large, so it needs an index of ids first. That was not attempted.
