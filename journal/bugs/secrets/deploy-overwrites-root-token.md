# A deploy could overwrite a rotated root token

- **Finder:** a tester's lead. Testers are models.
- **Scripts:** none. Unit tests reproduce it.

## Symptom

Concurrent deploys warned "cannot replace root.token". A deploy that overlapped a rotation could write the old token back.

## Cause

Each deploy wrote the token of its reply, through one temporary file.

## Fix

A deploy writes only a token that differs from the file's, under the cluster directory's lock, and only if the file has not changed since its start.

## Test

The tests in `crates/cli/src/commands/deploy.rs`, seen to fail without the fix.

## Costs, limits and rejected options

A rotation does not take that lock to write. So a short window remains, but only if the deploy's token is a third one, as when the file was missing.
