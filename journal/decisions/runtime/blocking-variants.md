# Awaiting without promises

## Problem

Purchases are 8% of the mix and about three quarters of the engine's instructions, and a hot leader executes every hot
one again. One purchase creates ten promises and suspends five times. QuickJS gives each promise two function objects
with two properties each, and each `await` two more objects, two reactions and a job. `JS_NewPromiseCapability` alone was
11% of a purchase's executions, `Promise.all` 11%, and freeing objects 15%.

The order of calls and jobs is documented, and must not depend on which rows are cached.

## Options

| Option | Result |
|---|---|
| Run a callee at once if its row is loaded | Changes the order. Not built |
| Compile async methods to generators that the host drives | Estimated at 10%: each step allocates a result object, and `Promise.all` stays. Not built |
| Build promises from QuickJS's private structures, or patch QuickJS | Depends on a layout that no assertion can check, or carries a copy of its source. Not built |
| Return tickets everywhere, and restart the execution if code looks at one | Needs a rollback in `Turn`. Not built |
| **A synchronous variant of the method, which runs the scheduler above its own frame** | 217,267 to 136,600 instructions per purchase, with its incomplete pass; 389,689 to 248,179 per hot purchase. A call without `await` costs 104 more |

The compiler (`compiler/src/blocking.rs`) translates the forms of `await` in which no code can obtain the promise. The
engine (`script/src/execution/blocking.rs`) returns to the variant at the point where the job that resumes the original
would have run. Only one variant can be on the stack, so the first async method of an execution gets it, and nested ones
run as before. That covers both `Right.purchase` and `Release.sell` of `bench hot-object`.

| Method, in-memory turn, median | Original | Variant |
|---|---|---|
| Awaits 1 call; 4 calls | 2.7; 6.9 µs | 1.5; 3.5 µs |
| Awaits a helper function once; 4 times | 3.6; 10.4 µs | 4.4; 14.3 µs |

The first version translated every awaited call. After the second row, a method that awaits a plain function or a method
of `this` gets no variant. One that awaits a method of an ordinary object still pays that price, because the compiler
cannot tell it from a reference.

## Costs and differences

- The code of such a method is in the bundle twice, and a `map` callback under `Promise.all` three times.
- A stack trace can name another column of the same expression. The raw `stack` string of an error, if application code
  reads it, has further frames. Reported traces are cut at the scheduler's frame.
- An execution uses less heap and slightly more stack.

## Evidence that nothing else differs

`tests/engine/blocking.rs` builds programs from 41 statements, which include re-entrant calls, promises shared between
calls, thenables, pending jobs, a replaced `map`, and failures. It compares console output, results, failures, read sets,
fetch rounds and rows with a build that has no variants, in all three fetch modes. 3,000 random programs agreed once; CI
runs 256.

Five bugs were injected into the engine. The test caught three. It missed a skipped check for pending jobs and a returned
thenable that was not adopted, and caught both once the statements were extended for them.
