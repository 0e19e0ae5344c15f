# Two changes of behavior for undeclared names were not in the changelog

- **Finder:** an independent tester, which is a model.
- **Scripts:** `write_with_removed_property_aborts`, `stored_property_hides_new_getter`.

Neither behavior was changed, because each is the fix of a wrong answer.

| Differs from 0.4.0 | Why it stays |
|---|---|
| A write to a retyped collection aborts if its entry has a removed property | A read cannot tell that entry from one that `migrate` has missed, so [it would be unreadable](retyped-collection-stores-unreadable-entry.md). Dropping the property would lose the value of a renamed one without an error |
| A stored undeclared field precedes a method or an accessor that a later deploy adds | The other order [hides stored data](member-hides-undeclared-field.md). The two programs are the same, and only their authors' intent differs |

The error of such a write advised a conversion in `migrate`, which had been done. It now says to store only the declared properties. `a_retyped_collection_reads_each_entry_that_it_has_stored` failed without that.
The manual has both remedies beside the rules for fields.
