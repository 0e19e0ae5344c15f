# A start with a lower shard count deleted the last copies of lost vats

- **Finder:** an independent tester, which is a model.
- **Script:** `open/leads/removed_shard_deletes_last_copy`.
- **Symptom:** a node missed the move of its vats to nodes that were then lost. Its second start with fewer shards logged "removed an empty shard", and a salvage lacked that shard's accounts.
- **Cause:** the check for an empty shard counted only hosted replicas, and ignored the removed ones that a node keeps for a salvage.
- **Fix:** a shard stays while it keeps one. It drops each when a successor has confirmed a copy that is at least as recent.
- **Test:** `a_surplus_shard_is_kept_while_it_has_the_last_copy_of_a_vat` (end to end).
- **Cost:** such a shard keeps its threads and its directory.
