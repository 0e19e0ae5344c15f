# Dates, Chinese text and a function's name differed from Node.js

**Finder:** the `reports` tester, a model, for all but the function's name, which has no script.

| Symptom | Cause | Fix |
|---|---|---|
| `new Date("Jan 5 2024 GMT+0100")` was in the year 100 | A signed number was an offset only after a time, and otherwise replaced the year | `date-parsing.patch`: it is an offset after a name of UTC too, and a second year is invalid |
| Ten fractional digits gave an invalid date | The parser stopped after nine | The same patch |
| `RegExp.escape` escaped `é` and emoji | It escaped all of Latin-1 and each surrogate | `regexp-escape.patch` |
| `(handler) = function () {}` named the function | The compiler's parser drops parentheses | `corrections.rs` emits `handler = (0, function () {})` |
| `localeCompare` put 主 before 丽 | The data of `icu_collator` orders ideographs by code point, and Node.js by radical and stroke count | `collation.rs` |

**Collation.** Baking ICU4X's "unihan" root needs ICU's export archive, which was not available. `scripts/generate-ideograph-order.mjs` reads the order from
Node.js instead, with the characters that sort like ideographs, such as radicals. The primary level is compared on texts whose ideographs are permuted,
and the other levels on the originals. One comparison with Node.js (ICU 78.2) of 319,260 pairs, which were all neighbors in its order of the assigned
characters and as many random pairs of two characters, found no difference.

**Tests.** Three new ones in `conformance.rs`, and more characters in `strings_collate_as_in_node`. Each failed without its fix.

**Scripts:** `reports/date_with_zone_and_no_time_misread`, `reports/chinese_text_sorts_unlike_node`.

**Cost.** A table of 163 KiB, and 0.8 MiB of memory after the first comparison that needs it. An array of Chinese text that an application stored sorted
has the old order. An offset above 23:59 gives an invalid date, with or without a time, where Node.js accepts it.
