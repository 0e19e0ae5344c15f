# After 60 s of a partition, old code created objects of a dropped class

- **Finder:** the `operator` tester, a model.
- **Scripts:** `applications/retirement_expires_during_partition`.

## Symptom

A call debited a balance and created a `Payout`, which no deployed code could read.

## Cause

A node ended a retirement by its own clock. The directory would also store a deploy whose retirement had ended, as after a pause of the deploying node.

## Fix

The timeout now only starts a call to the directory, which raises an epoch. A deploy reads the epoch before its search, and is stored only if that is unchanged.
The node ends the retirement after the reply, and only if its map then has no later deploy. After a deploy the class stays retired, since any node may still
run the old code. A refused deploy reinstates only what it alone has retired: a repeat of the request is another requester, and so is an earlier leader's row.

## Test

`a_retirement_ends_only_if_the_directory_confirms_that_no_deploy_has_followed`, `a_dropped_class_stays_retired` and
`a_deploy_searches_again_if_a_retirement_has_ended_after_its_search`, all seen to fail without the fix. The two further kinds of requester have no test.

## Costs, limits and rejected options

After a failed deploy, creations wait until the directory is reachable. Each vat's row keeps one column for each dropped generation or method.

A lead said that the search does not wait for a sequencer's pending batches. Reading refuted it: each is a row in `KeySpace::Prepared`
(`get_pending_key`), and an amendment cannot raise a class count that its branch did not (`covers_addition`).
