# A changed copy of an entry must itself be stored

## Problem

A collection returns copies, so a change without `set` is lost. Earlier rules accepted a change if a later value of the entry
seemed to derive from the copy. They compared values, and two patches of QuickJS followed spreads and unread insertions.
[Three rounds of fixes](../../bugs/runtime/equal-value-hides-lost-entry-change.md) left wrong commits, because a forgotten `set` and
a correct program can have the same objects, accesses and stored values.

## Options

- **More inference.** It cannot separate `set(key, { ...copy }); copy.count++` from `set(key, { ...copy }); return ++copy.count`.
- **Live entries.** Programs that change a copy as a scratch value would silently store it.
- **Identity (chosen).** The changed object itself must be passed to `set` after its last change.

## Decision

`crates/script/src/execution/entry_copies.rs` keeps each copy with its encoding, and compares the two at the end of the transaction.
This includes the copy of a read that was pending at a write. The comparison of values and both patches are deleted. Two additions
keep what earlier releases did:

- A `set` aborts at once if another copy since the previous `set` is changed. Otherwise a transfer from an account to itself, which
  changes two copies and stores both, would commit with one of its changes.
- A value that was never read is released when another such value replaces it before any read of the entry. A `set` of its changes
  before that replacement would have had no effect, and a loop of `items.push(item); map.set(key, { items })` changes all earlier values.

## Costs

- `copy.count++; map.set(key, { ...copy })` and `list.push(item); map.set(key, list.slice(-10))` now abort. The error names both remedies.
- A copy that a spread replaces is encoded twice, and stays in memory until the transaction ends. The time was not measured.
- A released value can be changed without an abort.

## Tests

In `crates/script/tests/engine/entry_copies.rs`, 2,000 seeded programs of reads, pending reads, changes, spreads, deletions and failed
`tryCall`s must abort exactly if an oracle does, and otherwise store its entries. Another test runs each remedy.
