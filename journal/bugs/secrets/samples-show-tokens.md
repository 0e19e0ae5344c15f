# `deploy --check` and `dead-letters list` printed the tokens in strings

- **Finder:** the `access` tester, a model.
- **Script:** `open/access/deploy_check_prints_stored_token`.

## Symptom

The sample of a dry run had a working token that an object kept in a link. So had the arguments of a dead letter.

## Cause

Both hid references, and passed strings on as they were.

## Fix

The engine applies `redact_tokens` to a sample before it truncates it, which also covers `migration resume`. `dead-letters list` applies it to each letter.

## Test

`samples_and_dead_letters_hide_the_tokens_in_strings` in `cli/tests/end_to_end/access.rs`.
