# Migrations are keyed by version

## Problem

An application wrote one `migrate(fromVersion)` with a condition for each step. A raised or missing condition ran a finished step again, which multiplied prices twice.
1,343 lines of the deploy plan parsed both bundles, compared statements as text, and evaluated their conditions. After ten fixes it still missed a condition in a constant,
a variable or `? :`, and an edited statement. It also refused a correct new step that resembled a deleted one. Whether two programs do the same cannot be decided from their text.

## Decision

`static migrations = { 2() { ... } }`. The highest key is the version, and the compiler generates the `migrate` with all its conditions. The engine is unchanged, so stored bundles run as before.
A plan compares only the keys, which the bundle records. A `migrate` of a stored bundle counts as having every key up to its version.

## Options

| Option | Verdict |
|---|---|
| Keep `migrate`, and hash each step | Needs the same parser, and cannot tell where a step ends |
| Pass the object as a parameter, as in `2(account) { ... }` | Every rewrite would have to replace `this`, and each function would need an annotation |
| Methods named `migrateTo2` | An existing method with such a name would silently become a migration. In a hierarchy they would override each other |
| Computed keys, such as `[VERSION]` | Raising the constant repeats the step, which was the bug |
| A `static version` beside the table | Two numbers that can disagree. It remains only for a class without any function, so that code without `migrate` needs no edit |
| Refuse an edit of a finished function, by its hash | Renaming a field or reformatting a string would need a confirmation, and an edit of a helper would still pass |

The type `Migrations<T>` gives `this` its type. It also keeps the static sides of a class and its subclass assignable, which two object literals with different keys are not.

## Costs

- Every application with a `migrate` must be edited before its next deploy. The error names the class's version and the rewrite. A bundle with a `migrate` from an earlier command is refused too, since nothing checks it any more.
- A statement that is added to a finished function never runs on stored objects, and no check says so. The comparison used to refuse that.
- Renumbering a finished function makes it a new one, which runs.

## Tests

`every_object_runs_each_function_of_the_accepted_deploys_once` draws deploys, hotfixes and reverts with late, deleted and moved functions. Each function appends its id to its object, and the oracle is the set of ids that the code expects.
