# A migration moved a renumbered enum member without converting it

- **Finder:** the `breakapps4` tester, a model.
- **Script:** `applications/moved_enum_member_is_misread`.

**Symptom:** a sold license read as reserved after a migration that only removed an earlier element of its array, `Set` or `Map`. So did the key of a `Record`, and a value whose conversion a failed `tryCall` had undone.

**Cause:** [the check](renumbered-enum-left-unconverted.md) paired elements by position, ignored property names, and counted undone writes.

**Fix:** `script/src/renumbering.rs` pairs entries by key, and requires the entry of a renumbered key at its new one. It also counts the scalars of each path, whatever their indexes. A member is unconverted
if its old value remains and its new one is rarer than the old one was. The undo log restores the sets of written fields and entries.

**Test:** `conversions::a_renumbered_enum_member_is_found_after_a_move_or_an_undone_write`. It failed without the fix.

**Costs and limits:** a correct migration aborts, until it has the self-assignment, if it drops elements of one member in place while another member takes that number.
A move that gives exactly the counts of a conversion [passed for one](moved-enum-member-passes-for-converted.md), and [a second enum](second-enum-aborts-migration.md) could cause an abort. Both are fixed.
