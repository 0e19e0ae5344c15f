# One large request made its shard refuse small ones

An independent tester, a model, found it. Script: `open/review/large_request_makes_shard_refuse_others`.

**Symptom.** On a node with several shards, one query of 10 MB at a time caused refusals of small queries and outcome requests of other vats.

**Cause.** A shard's mailbox had one limit on the bytes of unread requests, which one permitted request could exceed.

**Fix.** Requests of up to 16 KiB, of up to 1 MiB and larger ones each have that limit for themselves.

**Test.** `unread_large_request_leaves_room_for_smaller_ones`.

**Cost.** The mailbox of a stalled shard can hold 3/32 of its budget instead of 1/32. Requests of one size class can still cause each other's refusal.
