# Derived types missed rest and type parameters, and changed with any method beside `getRef(this)`

- **Finder:** an independent tester, a model.
- **Scripts:** `parameter_type_changes_unchecked` (0.4.0 has it too), `unrelated_method_edit_changes_derived_type` (a regression).

| Symptom | Cause | Fix |
|---|---|---|
| A property was renamed in the type of a rest parameter, or in the constraint or default of a type parameter. The deploy passed, and stored entries read `undefined` | The source of a method had only its plain parameters, and that of a class lacked its type parameters | Both count |
| An edit of any method was refused as a change of a type whose source has `getRef(this)` | A bare `this` adds all public members | `getRef(this)` counts like `Ref<Class>`: only the members that the sources name |

**Tests.** New cases of `a_rename_is_found_through_each_derivation` and `an_edit_that_keeps_a_derived_type_needs_nothing` failed without the fix. One case shows that a named member still counts through `getRef(this)`.

**Open.** A string or a method name in a library's schema still counts as the name of a member.
