# `import` dropped, misread or repeated rows, and exited with 0

**Found by** independent testers, models, on real processes.

| Script in `open/` | Symptom | Cause |
|---|---|---|
| `reports/unclosed_csv_quote_drops_rows` | 997 of 1,000 rows ended up in one field | The `csv` crate has no error for bad quoting |
| `tools/import_misreads_separator_and_title` | Semicolons, tabs, a title or empty rows were committed as data | Only the names of the header were checked |
| `leads/import_names_wrong_row_after_blank_lines` | A rejection named another row | The number counted records, and the crate skips blank lines |
| `tools/import_misreads_file_rewritten_during_run`, `leads/import_reads_replaced_file` | Unchecked, truncated and repeated rows | The second pass opened the path again, and nothing compared it with the first |
| `tools/one_invalid_token_blocks_import` | No repeat got past one row | Only an abort split a batch, and a bad token gives a refusal |
| `access/converted_import_cannot_continue` | A converted file counted as another one | The digest covered the codes of tokens |
| `tools/repeat_after_revoke_stored_imports_twice` | Every row was imported again | Keys are scoped to a reference, and `root` named a new one |

**Fix.** An import reads one content.

- The file is opened once. The first pass keeps a digest of each batch, and the second sends only a batch with that digest.
- A strict reader replaces the crate, which remains as the oracle of its test. The header decides the separator. Two kinds of separator in it, or a value in an unnamed column, are ambiguous, and refused with their line.
- A refusal that an argument can cause is settled by an outcome request, and the batch is then split like an aborted one.
- One marker is scoped to the object instead of the revision of its reference. A repeat through another revision finds it, and is refused. `job run --id` had the same fault, and uses the same marker.

**The first version had two faults,** which a tester, a model, found. An attempt with an already replaced token took that marker, and blocked the current token; the command now first checks its reference
(`reproductions/revoked_token_blocks_later_import`). And only the first two records decided the separator, so two title lines or an empty first row were misread (`reproductions/import_misreads_file_with_two_title_lines`).
The first row with text now decides, and in a file of one column every value with a separator needs quotes. A holder of a replaced token who guesses the id can still take the marker by a raw call; a new `--id` helps.

**Rejected.** Scoping all keys of an import to the object would let it continue through the new reference. But the holder of the replaced one could then read the results of later batches, or abort them.
A private copy of the file is simpler than digests, but needs as much temporary space.

**Cost.** Two more aborted calls for each run. The content's digest has changed for files with tokens, empty rows or another separator, so an unfinished import of such a file must end with the earlier command.
A new facet is another holder, and keeps a scope of its own. A title that fills every column cannot be told from a header.

**Tests.** Five in `end_to_end/import.rs`, each of which fails without its fix. `content.rs` tries every truncation of a file, and `csv_records.rs` every text of up to six special characters.
