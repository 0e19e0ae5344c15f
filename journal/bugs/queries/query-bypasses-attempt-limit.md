# A query was an uncounted trial of a login

## Problem

A query failed only if a field differed when it ended. A login that increments `attemptCount`, and resets it for the correct PIN, answered `read_only` for
49 wrong PINs and `accepted` for the right one. None of the queries was counted, so its limit of 3 attempts had no effect.

## Options

| Option | Verdict |
|---|---|
| Fail at the first assignment | A login that writes only after a wrong PIN still gives two answers. Any rule that runs the method first does |
| Infer which methods write | Never complete: a write can go through a variable, a library or another object |
| Require a list in every application | Exact, but every existing query would fail after the next deploy |
| **A list, which applies to the whole application once any class has one. Without any, refuse the methods that visibly write to `this`** | Chosen |

A list for one class at a time would leave a new class open by default. Lists add up along a hierarchy, so that a subclass need not repeat those of a package.
The compiler reads the list, so it must consist of literals, and a misspelled name fails the deploy.

The engine refuses the first method of a query after it checks the facet, and before it checks arguments or upgrades the object. So every client interface and
`vatline test` get the rule from one place.

## What remains

- Without a list, a write that `compiler/src/this_writes.rs` does not see still allows the trial. That analysis is not to grow: the remedy is a list.
- A stored bundle of formats 1 to 3 has no verdicts, and a node does not compile. It keeps its behavior until the next deploy.

The tests are `crates/script/tests/engine/queries.rs`, and those on queries in `crates/compiler/tests/compile.rs`.
