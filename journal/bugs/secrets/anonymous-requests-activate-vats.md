# Requests without a valid token activated idle vats

- **Finder:** the `access` tester, a model.
- **Script:** `open/access/requests_without_token_activate_idle_vats`.

## Symptom

One anonymous connection caused 120,000 elections, took the nodes beyond their memory budget, and made valid calls fail.

## Cause

An `Acknowledge`, which has no token and is also the clients' probe for a leader, activated its vat. An idle replica answered an invalid token with `NotLeader`, so the client probed.

## Fix

An `Acknowledge` never activates a vat, keeps one active or starts a probe between nodes. An idle replica with a majority in reach answers it with `Done`. So a client of any release
sends its real request there, and that activates the vat. An idle replica refuses an invalid token itself, after the usual confirmation of its secrets.

## Test

`simulator/tests/scenarios/anonymous_requests.rs`.

## Cost

A result whose acknowledgement finds the vat idle stays until it expires.
