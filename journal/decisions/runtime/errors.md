# Handling errors

## Problem

A `catch` or an `allSettled` around a call through a reference compiled and never caught anything, so a cart could not skip
a sold-out item. Code could not ask whether a reference still worked. A client got only `application_error` and a message,
so it could not tell "sold out" from a bug.

## Trying a call

| Option | Result |
|---|---|
| Let `catch` see the failure, and undo the call | Every call needs a savepoint, and a `catch` that was meant for something else commits a half-paid royalty. Not built |
| Start the transaction again, and fail that call at once | `n` failures cost `n` executions, and the reads of the failed ones must be carried over. Not built |
| Run the call in a runner of its own, and copy its changes back | A callback into the caller would not change the arrays that the caller holds. Not built |
| **`tryCall(ref)`, with a savepoint of the turn and an undo log** | Other calls pay one test per field access and per row |

It returns `{ ok, value, error }` instead of throwing, so that the types force a check.

Values are restored in place (`js/restore.js`), since the caller can hold any part of them. The copy is made at the first
touch of a field within the tried call, and only if the field was decoded before.

An undone addition to a bounded counter stays in the work with a delta of 0. Its success decided which error came later,
so it must be validated, and marking the counter as read would conflict with every other addition.

## The diagnostic

It is a warning. The compiler has no types, so it goes by method names, and a `try` can be meant for its other statements.
A refusal would reject documented programs whose results are right.

## The name and the data

A failure is stored in outcomes and dead letters, and sent to clients, in postcard, which cannot add a field.

| Option | Result |
|---|---|
| Append them to the message or the stack | Released clients would show them, and programs compare messages. Not built |
| New variants of every enum that holds a failure | Each stored type needs its own migration. Not built |
| **A third variant in place of the stack's `Option`** | Stored rows decode unchanged. A node omits it for a client of protocol version 1 |

Only `data` is sent, not every property of the error, because existing programs did not write their errors for clients to
read. It cannot hold a reference, since errors are logged and shown to operators.
