# Importing a file

## Problem

Loading a catalog needed a handwritten script, and an interrupted run could neither continue nor safely start again.

## Decision

A progress file cannot be written atomically with a commit, so idempotency keys are needed anyway, and they are enough. The hard part is a file that changes between runs.

| Identity of an import | What goes wrong |
|---|---|
| The hash of the content | Correcting one row imports all the others again |
| The file's name, with a key for each batch number | Deleting a bad row shifts later rows into batches that have not committed, and imports them twice |
| The name, bound to the hash and the batch size | Chosen. A changed file is refused before any call |

The binding is an aborted call with the hash as its argument, because the cluster keeps the digest of a keyed call for ever, and refuses the key with other arguments. It needs no credential and no new state.

So that nobody needs to edit the file, a failed batch is bisected and only its bad rows are left out. The split does not depend on the kind of error, because after 24 hours a replay gets only `error_expired`.
A replayed failure also looks like a new one. So runs are counted with the same kind of marker, and run n gives a row up to n failures.
