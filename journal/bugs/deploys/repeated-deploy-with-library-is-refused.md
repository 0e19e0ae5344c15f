# A deploy with `--accept-change` could not be repeated if a library had state

- **Finder:** an independent tester, a model.
- **Script:** `repeated_deploy_with_library_is_refused`.

## Symptom

The second run of the same command was refused for an unneeded option. Release 0.4.0 accepted it.

## Cause

The comparison with the active code included the module with the load time of libraries, which differs in each deploy.

## Fix

It compares the compiled modules only, with the function that the check of reverts uses.

## Tests

`a_repeated_deploy_keeps_its_acceptance_with_another_load_time` in `crates/script/tests/plans/legacy/histories.rs`. It failed without the fix.
