# A deploy of a long expression ended a majority of the nodes

- **Finder:** an independent tester, which is a model. It was a regression of [the comparison of overrides](step-in-override-is-unchecked.md).
- **Script:** `deploy_with_long_expression_crashes_nodes`, also with `--upgrade`.

## Symptom

An application had a `migrate`, and a generated concatenation of 10,000 strings in another module. The directory's leader aborted with a stack overflow, and so did its successor.

## Cause

A plan visits the syntax trees of both bundles recursively, on a worker's stack of 2 MiB. The compiler has the 8 MiB of the main thread, and the engine reads a chain of operands in a loop, so neither refuses the source.
Release 0.4.0 had the same overflow for a module with both a `migrate` and such a chain.

## Fix

`crates/bundle/src/parser_stack.rs` gives each plan, and each decoding of formats 1 to 3, a stack of 256 times the size of the bundle, from 16 to 256 MiB. Those are the only places where a node parses JavaScript outside the engine.
Skipping the expressions at the top level was rejected: it leaves those within `migrate`, and the other visitors.

## Test

`a_plan_reads_long_expressions_on_the_stack_of_a_worker` in `crates/script/tests/plans/steps.rs`. It aborted without the fix.

## Costs and limits

A plan maps that stack, and only the used pages take memory. The bound assumes that the compiler's stack is not raised far beyond its default, as `ulimit -s unlimited` does.
