# The type `Ref<T>`

`Ref<T>` must show the methods of `T` as asynchronous, work for a class that holds references to itself, and work for
`getRef(this)`, where `T` is the generic type `this`.

| Form | Result |
|---|---|
| Keep only the keys whose type is a function | Not built. The filter cannot be evaluated for `this`, which would leave `send(getRef(this))` without methods. |
| Filter keys by name only, and give fields an unusable type | `this.license = await facet(this, ...); return this.license;` failed with TS7023 and TS2615. Comparing `Ref<this>` with `Ref<Right>` by structure needs the return type that is being inferred. |
| The same with the variance annotation `out` | Chosen. The comparison now looks only at the type arguments. |

`return send(getRef(this)).close()` inside `close` failed in the same way while `Sender` matched methods against
`=> unknown`. Matching against `=> void` does not evaluate the return type.

The cost is that completion lists the fields of a reference. Their type says to add a method.
`packages/vatline/test/application.ts` has the cases; they passed with TypeScript 5 and 7.
