# An idle object of 0.1.0 or 0.2.0 got a later initializer without a confirmation

- **Finder:** an independent tester, a model.
- **Script:** `open/leads/upgrade_gives_idle_object_later_initializer`.

## Symptom

One deploy added `fee = 1`, and the next had `fee = 9`. After `migration resume`, a called account had 1 and an idle one 9.

## Cause

Those releases stored only the last initializer, so the right value is lost.

## Fix

If an object has missed more than one such deploy and would run an initializer, its upgrade aborts, so the dry run names the object and the fields. `--accept-change Class.field` confirms the initializer,
in `migration resume` or in a hotfix that restores the earlier one.

## Tests

`an_initializer_that_may_have_changed_needs_a_confirmation` in `crates/script/tests/engine/legacy/missed_deploys.rs`, on stored bundles of that release. It failed without the fix.

## Costs and limits

The bundle has the new field `unconfirmed_initializers`, which 0.4.0 ignores. Before `migration resume` or a hotfix, an access still runs the last initializer, as that release did: aborting would make
objects unavailable as soon as the binary is replaced. If 0.3.0 has deployed since, its bundle does not show which deploys were those of an earlier release, and no confirmation is required.
