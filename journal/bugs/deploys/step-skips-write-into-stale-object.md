# A skipped write into a stale object counted as recomputing it

- **Finder:** a model, among the limits of [the earlier fix](step-uses-stale-object.md).
- **Script:** `applications/step_skips_write_into_stale_object`.

**Symptom:** after a rollback, the returning code read a total of 50 instead of 60. Its step wrote the total under a condition that was false. A step that wrote
only some properties, elements or entries had the same bug.

**Cause:** the deploy accepted any statement that writes into the field, and the engine did not verify what it wrote.

**Fix:** no stored part of a stale field may remain, unless the migration assigns the field.

| The field holds | The engine requires |
|---|---|
| A plain value | That no [marked value](#marks) remains. If only nested properties are stale, only those count |
| A collection | That each remaining entry was written |
| A `Counter` | An `add` or a `set` |

An empty container has no stored part, so a loop over no sales is correct. Later fixes cover [its key](step-leaves-stale-key.md) and [copies](step-copies-stale-element.md).

## Marks

| Option | Verdict |
|---|---|
| Compare the value before and after | Aborts a correct step for each object whose value was not stale |
| Always require an assignment | Refuses `this.totals.sum = 0` where that is the whole value |
| Use the race detector's reports of writes | They do not tell where `shift`, `splice` or `sort` put a value |
| **Mark each stored value** | Chosen |

A value of QuickJS has a 64-bit tag, of which `JS_VALUE_GET_TAG` reads half. Before a migration, the engine sets the other half in each scalar of the field
(`script/src/execution/stored_values.rs`). A move copies the mark, and a literal or a computed value has none. Only `JS_VALUE_IS_NAN` reads the whole tag, and QuickJS applies it only to
the results of its parsers. The tests fail if another release of QuickJS drops the marks.

**Tests:** `conversions::a_step_must_write_each_part_of_a_stale_field` and `a_step_must_write_a_stale_property_in_each_element_and_no_other_property`. Both failed without the fix. The first also runs the remedy.

**Costs:** a step needs `this.totals = this.totals` if it keeps a part on purpose, adds an element that a `Set` has already, or changes a `Date` or a `Uint8Array` in place.
The unreleased bundle format 3 gained the names of stale properties.

## What remains

Keys have no marks, so an old enum number stays as a key if the `Map` equals the result of a conversion.
