# Logs had the session of a numbered id, with which one caller could decide the outcomes of others

- **Finder:** the `access` tester, a model.
- **Script:** `open/access/slow_call_log_reveals_http_session`.

## Symptom

With one `slow call` line and a read-only facet, a caller used up the next ids of a node's HTTP API. Other callers got `cancelled`, or `committed` for calls that never ran.

## Cause

The session is the only credential of its ids. The line and the call's console output had the id in plain form, as had the text of the clients' timeout errors.

## Fix

A node logs a numbered id sealed for the call's reference, as the HTTP API returns it. `record --id` and `outcome` accept that form, and no other id follows from it.
The clients' errors have the id only as a field. A logged method name is redacted too.

The record [abbreviates the ids of the HTTP API](record-shows-gateway-sessions.md). It has the others whole, because its documentation promises that. Scoping numbered ids to a reference would make the session harmless,
but needs new outcome rows, and one run of numbers for each reference instead of each client. It was not attempted.

## Tests

`console_lines_have_a_sealed_id_that_the_record_resolves` in `cli/tests/end_to_end/access.rs`, `slow_call_is_logged`, and one test in each client.

## Cost

Two keyed hashes for each logged line with a numbered id.
