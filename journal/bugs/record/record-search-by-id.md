# A search by id denied calls that it could not see

**Found by** the `break-record` tester, a model, by reading `find_calls`.

| Script in `clients/` | Cause | Fix and test |
|---|---|---|
| `search_by_id_trusts_call_of_other_object` | Any match in the vat skipped the confirmation of its end, though an id is unique only for its target | Only a call of the named object skips it. `a_call_of_another_object_does_not_end_a_search_by_id` |
| `search_by_id_ignores_former_replicas` | The leader's answer counted for the whole record, though a move copies no turns | No match and an unreachable node make the search incomplete. `a_search_by_id_denies_no_call_while_a_node_is_down` |

**Cost.** While any node is down, an unknown id gets "may be incomplete" instead of a denial. Both have exit status 1.

## A call on the nodes hid an archived one

The same tester showed that with `clients/search_by_id_omits_archived_call`. The search read the archive only if the nodes had no match.

**Fix.** It now reads it unless a node has the call of the named target, 16 timelines at a time. The archive has no index of ids and grows without bound.
So a search that already has a match, and no `--since`, reads for 10 s, and then fails after its output. An index would avoid that, but the objects of
earlier releases would lack it.

**Cost.** With a large archive, `record --id` alone takes 10 s and has exit status 1.

**Test.** `expired_turns_are_read_from_the_archive` got only the later call without the fix. The script passed three times. No test reaches the timeout.
