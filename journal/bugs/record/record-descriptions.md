# The record described rows, and not what had committed

**Found by** the `leads`, `connectors`, `test-history` and `test-clients` testers, which are models.

| Script | Symptom and cause | Fix |
|---|---|---|
| `leads/record_misdescribes_moved_map` (D32) | Every changed descriptor read as a new, empty collection | The action `move`, if another field had the collection's id. Moves come first, since later changes replace their sources |
| `history/record_sets_entries_of_dropped_collection`, `clients/record_sets_entries_of_destroyed_object` | Entry rows that the same transaction left to the purge read as `set` | No entry without a field, and no entry or facet of a destroyed object |
| `leads/record_has_null_for_handler_result` (D32) | A delivery stores no result, which read as `null` | A message has no `result`. The value has no recipient, and storing it would enlarge every prepare and amendment of a handler |
| `clients/record_omits_counter_that_replaces_collection` | A size and a count share a cell, which did not change | That cell is recorded anyway |
| `history/object_history_omits_replaced_reference` | Only the header changed, which was skipped | The effect `ReferenceReplaced`, if the header's revisions change |
| `history/object_history_omits_truncated_turn` | A full turn dropped the effects that name its objects, by which a history selects. A size whose entries were dropped read as a `set` of the field | Objects are always named, and sizes never recorded. A full turn of 0.2.0 is selected for every object |

The first three fixes are in the reader, so they also correct stored turns. A result that exceeds the limit of a turn read as `null` too,
and is now absent. A migration that changes no field still has no change, since it changes nothing that a program sees.

**Tests.** `changes_describe_the_committed_state`, `a_message_has_no_result`, `a_truncated_turn_is_in_the_history_of_every_object_that_it_changed`.

**Turns of 0.2.0.** The `break-record` tester, a model, replayed the record of random swaps of maps, lists and counters across an upgrade.
0.2.0 had recorded the size of an empty map whose cell went from 0 to absent, which read as `set` to 0 (`clients/old_turn_sets_empty_map_to_zero`).
The reader now omits an unchanged count (`an_unchanged_count_is_no_change`). A `Counter` that 0.2.0 put in place of a collection of the
same size stays missing, since those turns do not have its value.
