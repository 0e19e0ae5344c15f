# Mistakes that committed a wrong result

## Problem

A first application in ordinary TypeScript lost writes and passed checks without any error. `tsc` accepted most of it, and
`vatline` does not check types at all. For each kind, the choice was between giving JavaScript's result and aborting.

## A changed copy of a collection entry

`(await this.m.get("a")).sold++` changed a copy.

| Option | Result |
|---|---|
| Write changed copies back | Programs that decorate an entry before returning it would silently start to write. Not built |
| Freeze the copies | Breaks the documented get, change, `set`. Not built |
| **Keep each mutable copy with its encoding, and compare at the end** | One more encoding per object entry, and its memory until the end. Numbers, strings and references cost nothing |

A `set` excuses the copy that it stores, or else the latest one of its key, because `set(key, { ...entry })` is common. It
does not excuse the others: a transfer whose two accounts are the same key would otherwise create money. Queries are
exempt. They have no write to lose, and an audit would keep every entry in memory.

## One object under two paths

A list and its index became two objects in the next transaction.

| Option | Result |
|---|---|
| Refuse it | `this.createdAt = this.updatedAt = new Date()` would abort. Not built |
| Back references in the value format | Released clients and every tool would need them, and they cannot cross fields. Not built |
| **Encode the tree as before, behind an annotation of the offsets that are one object** | Values without sharing keep their bytes. Others are as large as before, plus the annotation |

The annotation also holds missing prototypes and holes. Fields that share an object name each other and load together, so
other fields still do not conflict with them. Module constants are never linked: they come back mutable, and two fields that
start as one must not change together. At first every frozen object counted as one, so `indexOf` missed a frozen license.

## A copy of a constant

`this.tier === Tiers.Exclusive` is true in the transaction that assigns it, and false in every later one.

| Option | Result |
|---|---|
| Refuse to store a constant | Breaks `this.settings = DEFAULTS`. Not built |
| Make `===` true for an equal copy | Wrong for two constants with equal contents, and for `{ ...DEFAULTS }`. Not built |
| Refuse the comparison in the compiler | It knows no types, so it cannot tell whether `license.tier` was stored. Not built |
| **Abort when application code compares a constant with an equal decoded object** | Three flags on each object. Libraries are exempt, since a deep comparison tries identity first |

A `Map` or `Set` hashes addresses, so `prices.get(this.tier)` compared nothing. Hashing the contents fails because copies are
mutable. Instead each table remembers the flags of its keys, and a miss that could involve a constant compares every key.
Grouping licenses by their tier involves only copies, so the annotation records which objects were constants. Values that 0.1.0
stored lack that mark.

## Collation

`localeCompare` sorted "Zoe" before "ada". An exception would break the usual way to sort names, so it uses ICU4X, whose normalizer
`url` already needs. Two comparisons of strings with 16,000 combining marks then blocked a leader for over 10 s, so a run of
over 30 is refused.

## A promise in place of its result

`if (!this.m.has(key)) throw` passed whenever a later `await` let the read finish. Now a call fails unless it has awaited
each result of the API. Requiring that of every promise would refuse an async helper that is started and left alone, which
is valid JavaScript. So another promise must be awaited only once code has converted it to a boolean or another primitive,
which a patch to QuickJS reports. That covers `if (!this.isAllowed())` and `filter(async ...)`.

## Host objects as data, and options

A reference returned a function for every name, so `ref.owner` was always true, and references, counters and collections
looked like `{}`. These now fail at the read. Options are parsed by one function that refuses unknown names.
