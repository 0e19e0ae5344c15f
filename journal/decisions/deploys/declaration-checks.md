# Deploys compare declarations, and nothing else

## Problem

Up to 0.3.0 an object could skip any number of deploys. So a deploy had to prove that an idle object would get the values of one that was
called after each, from the statements of `migrate`, the initializers, and all code that those reach. That is program equivalence. Each fix
exchanged a wrong acceptance for a wrong refusal: 80 of the first 369 bug entries are about it, 44 of them in the last third, and nine were open.

## Decision

A class has objects of a target generation and of at most one source, and later deploys wait for the backfill. Every object then runs the
same code, and there is nothing to prove. `bundle/src/plan` compares the candidate's declarations with the active deploy's, and stores a
`Conversion` that the engine executes and checks on values ([object-conversion.md](object-conversion.md)).

| Lines | 0.3.0 | Now |
|---|---|---|
| `bundle/src` | 5,059 | About 3,550, of which 1,084 are the frozen `legacy` module |
| `compiler/src` | 7,911 | About 6,860 |

The alternatives below were rejected by argument, unless a test is named. None was timed.

### The plan takes no counts

A count is out of date when the plan ends, and is unknown while a vat is unavailable. So a refusal that matters only if objects exist is part of the
plan, and the directory verifies it with its retirement, as before. A hotfix and a revert assume that both generations have objects, and need no search.

### A revert reuses the source's id

A third generation would break the invariant. The unconverted objects become current without a write, so their headers keep an old version, and
versions come from the generation. Each deploy computes the conversion again from the source's fields, so a hotfix before a revert and a revert of a
revert need no case of their own. `no_sequence_of_deploys_strands_or_misreads_an_object` checks 300 random requests.

The first version compared a revert's enums only with the active deploy. A revert that kept a renumbered enum then had the source's guards, and would
have misread every unconverted object. The bundle now keeps the source's enums too.

### Resuming a legacy backfill is a deploy

In formats 1 to 3, an outdated object can be in the current generation, with another initializer hash or header version. So the counts cannot show
progress, and all objects must move to a new generation.

| Where its id comes from | Verdict |
|---|---|
| A constant that the decoder assigns | Rejected. A node that is one deploy behind would give that id to objects of the previous shape. Every access would also write, before the operator has confirmed anything |
| A hotfix with the active code, which stores format 4 with the legacy history | **Chosen.** Until then the engine does exactly what 0.3.0 did, and afterwards the states are those of any deploy |

The new compiler gives a parameter property no initializer, which an unconverted object may still need under a hotfix. The plan keeps the earlier constant for it.

Those releases also kept the values of removed fields, and their backfill must too. `stale_paths` remembers the names, and declaring one again needs `--accept-change`.

Over formats 1 and 2 all values are checked. A recorded type still counts as changed if neither it nor the new one includes the other, because a check that
allows undeclared properties passes a renamed optional one. The cost is a false refusal if format 2 missed one part that widens a type and another that narrows it.
A test with a merged enum and an inferred default in one parameter list showed that. The remedy is a higher version, or waiting for the messages.

### The encoding

| Option | Verdict |
|---|---|
| Postcard with appended sections, as in format 3 | Rejected. Nested additions became parallel lists, and [six layouts had one version](../../bugs/deploys/unreleased-bundle-does-not-load.md) |
| JSON | Rejected. It has no infinite number, which a literal type can be |
| CBOR with named fields (`ciborium`) | **Chosen.** A new field needs `#[serde(default)]` and a higher version. Source maps stay one string of varints, so that names do not multiply their size |

## What stayed, although it looks like analysis

- **The hash of a computed `Counter` bound** follows the code that the bound uses. It decides only whether a version is required. The stored bundle of 0.3.0 in
  `script/tests/plans` shows that the smaller `name_uses.rs` still gives its bound the same hash.
- **Enums within a field's type.** Comparing all declarations misses a field that changes from one enum to another while both stay.
- **Moved migrations.** 0.3.0 recognized a `migrate` that moved within a hierarchy by its hash. Declarations cannot tell that from one class deleting its steps while another gets its
  first, and either guess is silently wrong for the other case. So both need `--accept-change`. The first rule required the loss and the gain in one deploy; an earlier
  test of a move over two deploys showed that this was too narrow.

## What is no longer refused

- A step that is added to an existing `migrate` without a higher `version`. It does not run. A class's first `migrate` is a declaration, so that refusal of 0.3.0 was restored after the
  first version had dropped it. After 0.4.0 [each new statement is refused again](../../bugs/deploys/added-step-never-runs.md), by its text alone.
- After `--accept-change`, a `migrate` that leaves the old value of a renumbered member.
- A step whose own condition skips it. Every object gets the same result, and `deploy --check` prints samples.

## Checked on real processes

The 12 scripts on the first deploy after an upgrade ran once more, with `migration resume` added, and were then deleted with the comparison of sources. Of the eight on wrong answers, four gave the
right value and four were refused for lack of a confirmation. The four on false refusals passed once the listed names were confirmed.

The examples of each release deploy unchanged over that release's data, except that Furlong over 0.1.0 and 0.2.0 asks to confirm one labeled tuple.
