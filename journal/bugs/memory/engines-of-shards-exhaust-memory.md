# The engines of many shards filled the memory budget for good

- **Finder:** an independent tester, a model.
- **Script:** `open/stress/engines_of_shards_exhaust_memory`.

## Symptom

A node with 16 shards and 256 MiB installed a deploy of 1 MB of source, and then refused every call.

## Cause

Each shard and each background thread loads its own copy of the application. Nothing compared those with the budget, and an idle thread kept its copy for 60 s at any pressure.

## Fix

`vatline deploy` measures one loaded copy, and refuses the deploy if a copy for each shard and one more exceed half of the budget of any node that answers. The message names the budget that suffices.
It asks no node about an application that fits the smallest budget with the most shards. Idle background threads end while the budget is exhausted.

A refusal by the engine at its load would be too late: the directory has stored the deploy by then, and the node may run no earlier code.

## Tests

- `a_deploy_whose_copies_exceed_the_memory_is_refused_until_the_budget_suffices` in `crates/cli/tests/end_to_end/shards.rs`.
- `idle_workers_end_when_memory_is_exhausted` in `crates/server/src/background.rs`.

## Limits

The check is in the command. It does not cover the Rust client's `deploy`, a node that is down, or a later change of `shard_count` or `memory_limit_bytes`.
