# Reordered updates committed wrong amounts

- **Finder:** a tester of [the race detector's fix](race-detector-misses.md), a model.
- **Scripts:** `applications/crossed_updates_commit`, `applications/reordered_test_changes_payment`, `applications/push_and_splice_abort`.
  Each passed three times running after the fix.

| Symptom | Cause | Fix |
|---|---|---|
| Two opposite transfers left balances that no order of the two gives | A function's updates were counted per location, so one of each of two locations passed for a single one | They are counted over all locations that several functions use, with a read and a write |
| `this.stage++ < 2 ? 100 : 0` paid 200 instead of 100 | Only the reordered locations were compared with the serial execution, and `stage` ends the same | Each number that is written after it was read is compared, as is each `Counter` |
| A `push` and a `splice` in each function aborted | A removal changed the array's representation in QuickJS, and each later write was counted several times | `pop`, `shift` and `splice` keep the representation while accesses are reported |

Not counting a write of an unchanged length also fixed the third, but an older test showed that it hid a second `length = 0`.

## Tests

In `crates/script/tests/engine/races.rs`: `crossed_updates_of_two_locations_abort_unless_they_commute`, and new cases in two older tests. All three failed without the fix.

## Costs

More calls with reordered updates are compared, and a compared execution also records its reads. A number that depends on the interleaving on purpose, such as
the peak number of running functions or a sum per worker, now aborts the transaction.

## What remained

A value that is no updated number follows the order of execution, as in Node.js: pushed elements, the last of two assignments, a new record, a message's arguments and a result.
`{ id: this.next++ }` and `{ cents: this.next++ < 2 ? 100 : 0 }` make the same accesses and both differ from the serial execution. So a comparison that aborts the
second also aborts each log and each generated id under `Promise.all`, although 0.2.0 documents that updates take effect in the order in which they run. It was not built. [A later fix](reordered-writes.md) commits the serial execution instead.
