# Idle objects

## Problem

Testers broke the deploy check's guesses about `migrate` three times. Each guess asked whether a name occurs. None stated the rule: an object that is
idle during accepted deploys must end with the values of one that was called after each.

## Options

They were compared by counterexamples. Only the last was built.

| Option | Verdict |
|---|---|
| Keep the code of each deploy, and replay it | Exact by definition, but it also replays a faulty migration on the objects that a rollback was meant to spare. Old code calls methods that other objects no longer have. The bundle grows by a whole program for each new field, and the histories of 0.2.0 have no code |
| Upgrade every object before the next deploy | A deploy takes time in proportion to the data, and one failing object blocks its own correction |
| Refuse any change of an old step's text | Refuses each rename in an editor, and the documented rollback with a higher version |
| **Replay constant initializers, compare the statements of both paths, and verify assignments in the engine** | Chosen |

The compiler lists the statements of `migrate`, each with the versions that reach it. That replaced the markers in `assigned_names`, and a second evaluator
of upper bounds. For an object of version 1 and a deploy of version 3, the expected path is the last code of version 2 from 1, and then the new code from 2.
Each statement of it that changes a field must occur, in order, in the new code's path from 1. Version 2 has passed the same comparison, so one predecessor is enough.

## Result

`step_histories.rs` has six sets of random edits. Each fails on the earlier code. Each passed 400 histories once, and CI runs 32.

## What stays on trust

These have the same text as a documented repair, so only their arithmetic tells a mistake from one:

- A statement that only older objects run changes the field, so it counts as a direct conversion.
- The step of the latest version changes, which counts as its correction. That includes an edit of a method or a constant that it uses.

A step that resembles a rollback [is no longer trusted](../../bugs/deploys/replaced-step-taken-for-rollback.md).

A statement without an upper bound on the version runs once for an idle object, and once for each version for a called one. Under a condition that the
compiler cannot evaluate, a skipped step is found only if its field is new, stale or of another type.
