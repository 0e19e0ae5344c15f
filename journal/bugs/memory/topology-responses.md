# With several shards, topology requests without a token took gigabytes

- **Finder:** the `access` tester, a model.
- **Script:** `open/access/topology_requests_exceed_memory_with_shards`.

## Symptom

900 KB of requests took a node with a budget of 1 GiB to over 2.5 GiB.

## Cause

A shard's queue had thousands of requests before their connection was found to be backlogged. The shard passed their responses, each with up to 2^20 timelines, to the host without a bound.

## Fix

A shard handles no request while the responses that the host has not taken exceed the limit of its request queue. A page has at most 1,024 timelines without the operator's credential.
The script's peak is 360 MiB.

## Test

`requests_wait_until_the_host_has_taken_large_responses` in `server/src/threads/shard_loop.rs`.

## Cost

Two atomic additions for each batch of responses, with several shards.
