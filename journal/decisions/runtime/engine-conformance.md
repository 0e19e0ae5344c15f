# Making the JavaScript engine give the language's results

## Problem

Ordinary code committed wrong answers. `-1000n < -100.5` was false, so an overdraft check passed. Closures in a loop with
`continue` shared the loop variable, so deferred payments went to one payee. `Object.assign(this, patch)` could overwrite a
`#private` field. The faults had three sources: QuickJS, oxc, and our own rewrites and wrappers.

## Applying patches

| Option | Result |
|---|---|
| `[patch.crates-io]` with a copy or a fork | Not built. It carries the engine's source, and `cargo package` drops the section. |
| Work around each fault in the compiler or in JavaScript | Not built. Operators cannot be wrapped, stored bundles would stay wrong, and wrappers were a source of faults. |
| Compile patched sources in `build.rs`, and link them ahead of `rquickjs-sys` | Chosen. It compiles QuickJS twice. The binding calls functions that only the patches define, so linking the wrong archive fails. |

`rquickjs-sys` does not export its directory. `cargo metadata` on the workspace would need the dev-dependencies, which
`cargo install` does not download, so the script asks about a manifest with that one dependency.

## Removing our own changes of meaning

| Before | Now |
|---|---|
| 177 lines of wrappers announced the work of built-in functions. They skipped `Symbol.split`, `Symbol.species` and getters of `length`. | QuickJS polls in its slow paths for elements, in native iterators, sorting, string search and backreferences. Three documented limits are gone. |
| A `Date` wrapper guessed by regular expression whether a text had a zone. | QuickJS's local zone is UTC, and its constructor calls `Date.now`. |
| `#x` became the string key `#C.x`. | Private members are native. On a persistent object QuickJS passes the private name to the host, which maps it to the same column `#C.x`. |

A stored bundle still uses the string key, and runs as before, because it lacks the generated method that reveals a private name.
Native private fields escape `Object.freeze`, so they would have become module-level state; the patch freezes them too.

## Finding unknown faults

A grammar generates cases that log every conversion, iteration and promise job, and Node.js gives the expected log. The first
30,000 cases had 823 differences. After the known faults, it found these:

| Case | QuickJS gave |
|---|---|
| `for (const p of [1, 2, 3]) try { const x = p; list.push(() => x); throw 0; } catch {}` | 3, 3, 3. Only 1 of 40,000 cases showed it. |
| `new Date("2024-01-02 10:00:00-05:00")` | 05:00 UTC |
| `new Date("2038/12/32")` | A date in 2032 |
| Several pending `next()` calls on an async generator that ends | Promises that never settle |
| `String(2 ** 378)` | A digit too many |
| `Date.UTC(NaN, object)` | No conversion of the object |
| `Iterator.from(...).drop(n)` | A leak, seen as a failed assertion |

It also found that the compiler refused writes to the static fields of a class inside a function. A test of `Array.fromAsync`
showed that `for await` did not await the cleanup of its iterator after an exception, so the grammar now has that loop.

Node.js is not always right. The grammar avoids five cases in which V8 departs from the specification or the specification
is silent: ordering a bigint and an object, assertions inside a surrogate pair, `this.#x++` without a setter, the arguments of
a setter on an invalid date, and minute 60 in a date that is not ISO. It also omits `Math.sin` and the like, whose last digit
is the implementation's choice.

With the patches, 500,000 cases against Node.js 20 and another 500,000 against Node.js 26 showed no difference.

For native recursion, I listed the cycles of QuickJS's call graph (`gcc -fcallgraph-info`) that pass no check of the stack.
Besides the two known ones, only `JS_GetFunctionRealm` recurses over a chain that a method can build. Calls through function
pointers are not in that graph.

AddressSanitizer found no invalid access in the engine's tests, but two leaked blocks. I traced one to `**` on bigints, when an
allocation is refused. Reloading the application was meant to reclaim such blocks, and did not, because freeing a runtime frees
only what it can reach. The allocator now tracks its blocks and frees the rest.

## Cost

A Furlong purchase took 312,847 instructions before these changes and 311,167 after them. That is the difference between
`measure_turns purchase 2 2500` and `purchase 2 500` under Cachegrind, divided by the 18,000 further calls.
