# A salvage searched only the record of each node's first shard

**Finder:** two salvage tests, run with `VATLINE_SHARDS=2`.

**Symptom:** `backup --salvage` did not report a partial transaction whose surviving turn was on another shard than the first.

**Cause:** the search took its nodes from `DescribeMap`, which lists hosts. A record request to a host reaches only its first shard.

**Fix:** it takes them from `ListMembers` of the node with the latest map, which lists shards.

**Test:** `salvage_searches_the_record_of_every_shard`.

**Other callers,** by a search of the code: dead letters, archive uploads, drains, `accept-rollback` and the console's lists ask every shard. Logs, secrets and
node reports ask hosts, and belong to the host. Three memory limits were a fraction of the whole budget on every shard: live queries, received parts of large
transactions, and the rows of queued jobs. They are now fractions of the shard's part.
