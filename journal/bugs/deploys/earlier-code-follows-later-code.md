# Nodes ran earlier code on the data of a later deploy, and after `deploy` had returned

- **Finders:** the `applications`, `partitions` and `leads` testers, which are models.
- **Scripts:** `open/applications/old_code_runs_on_value_of_new_code`, `open/partitions/returned_node_runs_old_code_on_new_value`, and in `open/leads/`:
  `old_code_runs_after_deploy_has_returned`, `faulty_migration_runs_after_hotfix` and `watch_returns_to_previous_deploy`.

## Symptom

A withdrawal committed from an account that the new code had frozen. A replaced `migrate` erased balances after `--hotfix`. A watch went back to the price of the previous deploy.

## Cause

A node executed with the code that it had, while it loaded a deploy or had not heard of one. Only an object's header named a deploy, and only an upgrade rewrote it.
`deploy` also returned after 3 s although running nodes were still loading.

## Fix

1. Each node has a required deploy, and every frame announces it. Earlier code executes nothing.
2. A node handles rows, votes and acknowledgements only when the announced deploy is on its own disk. Until then it holds them, and fetches the map. So a restart forgets
   nothing, and no node requires code that it cannot load by itself.
3. A background execution, a cached result or an attempt that has not proposed is discarded when its code is no longer the required one.
4. A node confirms an installation only when the leaders of its active vats have announced the deploy, or have been replaced. Otherwise a leader could propose an entry of
   earlier code after the reply, and have it committed when it returns.
5. `deploy` leaves out only the nodes that answer no question at all.

## Options

| Option | Verdict |
|---|---|
| Hold executions during a load | Misses a node that has not heard of the deploy, and stops every node for the whole load |
| Raise the header's deploy at each write | Misses old code on objects that the new code has not written. Each first write would conflict with every call of a hot object |
| Store the highest announced number | A node that hears the number and never gets the bundle would stop its vats, and those of its peers |
| **Announce in frames, and hold messages until the bundle is stored** | Chosen. It covers counters, collections, queries and migrations alike |

## Tests

`simulator/tests/scenarios/earlier_code.rs` checks both rules for seeded random calls and queries. Its four random tests failed without the fix. They pass for 150 seeds.
The random tests did not notice the removal of step 4, or of the abort in step 3, so each has a scripted test that does.

## Costs

- Two bytes and one map insertion for each frame. The announcement is a new message, so the rules apply from `upgrade finalize` on.
- The calls of a node wait for as long as its load lags behind the fastest node's. A long execution that spans the change of code runs again.
- `deploy` can take one heartbeat longer, and 2 s if a vat is electing a leader in vain.
- A node that restarts requires the stored deploy. If no node can load that one, the others then stop executing too, until the next deploy.
