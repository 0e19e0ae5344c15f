# A compiled class had callable private methods and no guards

A package exported a persistent class as `.js` with a `.d.ts`. The compiler reads modifiers and parameter types from the class's own source, where
`tsc` had removed them. A client could call the private `setBalance`, and pass a string as an amount.

| Option | Verdict |
|---|---|
| Apply the declaration file | It omits the types of private fields, so deploys could not compare them. `stripInternal` omits whole members, and a bundler may rename the class, so the two files need not match |
| Refuse every persistent class in JavaScript | Also refuses handwritten JavaScript, which declares nothing that is lost |
| **Refuse the class if its JavaScript has types in another file** | Chosen. The message tells the author to export the TypeScript source |

One declaration file often covers several chunks, so the refusal extends to the JavaScript that the typed module imports. Release 0.4.0 took a package that was compiled without
declarations for handwritten JavaScript.

The first version still exposed the class in three layouts: an entry module `app.js` beside `app.d.ts`, `"types"` after `"import"` in `exports`, and `typesVersions`.
The last two came from our own approximation of how `tsc` finds types, which `resolve_dts` of `oxc_resolver` has replaced.

The tests are `compiled_persistent_class_is_refused_and_its_source_is_accepted` and `compiled_entry_module_is_refused` in `crates/compiler/tests/compile.rs`.

## Without declarations

- **Finder:** an independent tester, a model.
- **Script:** `open/access/compiled_package_exposes_private_method`.

`tsc` and bundlers emit no declarations by default, so the private `setBalance` of such a package stayed callable. That code cannot be told from handwritten JavaScript.
Now a class in JavaScript that adds a public method needs `static publicMethods`, and exposes only those. Without it the compiler refuses the class and offers a list:
exposing nothing would withdraw working calls silently.

The list also applies in TypeScript, so a package has the same methods as source and compiled. An override of a public method needs no entry, because TypeScript allows no private one.

The cost is one line in each handwritten class, and a package without it must be changed. Arguments in JavaScript stay unchecked, as documented. A stored bundle keeps its methods until the next deploy.

The tests are `class_in_javascript_exposes_only_the_methods_that_it_lists` and `list_of_public_methods_has_the_same_effect_in_typescript`.
