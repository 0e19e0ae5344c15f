# The compiler: module state and guards

## Module state

A method runs on any node and more than once, so a value that outlives it gives wrong answers. Freezing cannot protect a
`let`, a closure's variables or the content of a `Map`.

| Option | Result |
|---|---|
| A new JavaScript context for each turn | Not built. Every turn would evaluate all modules again. |
| Run any top-level code, then refuse results that contain functions | Not built. It has no source line to report, and `Math.random()` in a helper would still differ between nodes. |
| An allow-list of top-level forms, with a deep freeze | Chosen. |

A list without any call refuses `const FEE = percent(5)` and `Object.keys(TABLE)`. Allowing calls by method name is unsound:
`[0].map((n) => () => n++)` builds a counter, and so does an object with its own `map`. The rule is therefore that no
function can be created inside a call, and that a method's receiver must visibly be an array or a string. The tests have
27 forms of state that are refused. Writes through an alias are invisible to the compiler, and throw when they run.

The list is meant for mistakes. Code that is written to evade it can still run a `valueOf` method or an iterator while its
module loads, and store a closure in a constant that is not yet frozen.

The cost: `const CURRENCIES = new Set([...])` is refused, and so were npm packages with top-level state, until
[libraries.md](libraries.md).

## Guards

The compiler has no type checker, so it evaluates type syntax itself. Evaluating a type eagerly cannot handle
`interface Base { items: Derived[] }` with `interface Derived extends Base`, because `Derived` needs the properties of
`Base` while `Base` is unfinished. So the children of a guard are slots that are evaluated on demand.

- A type that cannot be evaluated is a compile error. Accepting everything would hide that an argument is unchecked.
- Object guards allow further properties. TypeScript lets a wider object pass between methods, so refusing them would
  abort code that passes `tsc --strict`.

A wrong guess: that one resolution of an import serves both values and types. A trial with a package that has separate
`.js` and `.d.ts` files failed with "no export named", so types now have a resolver of their own.
