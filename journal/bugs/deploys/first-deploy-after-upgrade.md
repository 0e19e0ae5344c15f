# Nothing enforced the deploy of the unchanged source

- **Finder:** a lead from the limits of earlier fixes, reproduced by a model.
- **Script:** `applications/first_deploy_after_upgrade_is_unchecked`, also with `--first-release`.

## Symptom

After an upgrade from 0.1.0 or 0.2.0, the first deploy accepted six kinds of change that any later one catches. An edited computed initializer (0.1.0 only), or an edited function that an
initializer or a pending step calls, committed 100 instead of 50. Exchanged names in an array pattern made a timer pay -495. A renamed `declare` field made a sold item unsold, and exchanged
labels of a tuple gave a price of 5 instead of 500.

## Cause

Those releases recorded too little, so the first new bundle describes the stored objects in their place. That is true only of the same source. The changelog asked for it.

## Fix

The directory compares the JavaScript of both bundles, by top-level statement and class member, and refuses a difference (`bundle/src/schema/source_changes.rs`).

| Option | Verdict |
|---|---|
| Derive each missing description from the old JavaScript | Done four times before, and each left a gap |
| Refuse without an exception | A source that the new compiler refuses, or that is lost, could never be replaced. So `--accept-changed-source` applies only the earlier checks |
| **Require the same code** | Chosen |

The 26 applications of both releases' repositories and of a probe with private members and `super.migrate` were deployed by the old binary and then by the new one. One was refused at first, for the module that holds
its libraries' load time.

## Test

`earlier_histories::the_first_deploy_needs_the_unchanged_source`, and `an_application_of_an_earlier_release_can_be_deployed_again` with real bundles. Both were seen to fail without the fix.

## Costs and limits

The old bundles have no types, so an edit of only types passes. The engine [checks such values when it reads them](untyped-value-misread.md), which does not notice exchanged labels of a tuple.
Packages are [compared too](first-deploy-ignores-packages.md). The few constructs that a later compiler corrects, such as an enum member with a computed value, count as changes and need the option.
