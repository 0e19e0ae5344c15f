# A compiled class had callable private methods and no guards

A package exported a persistent class as `.js` with a `.d.ts`. The compiler reads modifiers and parameter types from the class's own source, where
`tsc` had removed them. A client could call the private `setBalance`, and pass a string as an amount.

| Option | Verdict |
|---|---|
| Apply the declaration file | It omits the types of private fields, so deploys could not compare them. `stripInternal` omits whole members, and a bundler may rename the class, so the two files need not match |
| Refuse every persistent class in JavaScript | Also refuses handwritten JavaScript, which declares nothing that is lost |
| **Refuse the class if its JavaScript has types in another file** | Chosen. The message tells the author to export the TypeScript source |

One declaration file often covers several chunks, so the refusal extends to the JavaScript that the typed module imports. A package that was compiled without
declarations cannot be told from handwritten JavaScript, and is accepted as such.

The first version still exposed the class in three layouts: an entry module `app.js` beside `app.d.ts`, `"types"` after `"import"` in `exports`, and `typesVersions`.
The last two came from our own approximation of how `tsc` finds types, which `resolve_dts` of `oxc_resolver` has replaced.

The tests are `compiled_persistent_class_is_refused_and_its_source_is_accepted` and `compiled_entry_module_is_refused` in `crates/compiler/tests/compile.rs`.
