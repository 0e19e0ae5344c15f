# Calls that read many long keys exceeded the memory budget

- **Finder:** an independent tester, a model.
- **Script:** `open/stress/long_keys_of_reads_exceed_memory`.

## Symptom

16 clients, each of whose calls looked up 16,000 keys of 3,900 bytes in another vat, took nodes with a budget of 1,024 MiB to 1,665 MiB. No call committed.

## Cause

A commit was admitted by the bytes of its written values. So these counted as small, and any number of them waited with their footprints, which parts, votes and log entries then copied.

## Fix

The result of a background job is admitted by its writes, keys, column names and scan bounds, also if the call has failed, since its reads are validated too.
A result with more than 256 KiB of keys takes that path whatever its step cost, which omits the keys of rows. An inline execution that returns is admitted by its keys too; one that fails is bounded by its heap of 4 MiB.
The script peaked at 880 MiB with 18 commits, in a development build.

## Test

`the_keys_of_reads_count_toward_the_size_of_a_commit` in `crates/transaction/src/executor/background.rs`, and
`inline_call_with_many_keys_is_admitted_as_a_large_commit` in `crates/simulator/tests/scenarios/large_commits.rs`.

## Cost

While memory is short, a call with more than 256 KiB of keys can be refused with `overloaded`, as one with that many written bytes is.
