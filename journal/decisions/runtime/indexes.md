# Tuple keys and indexes

## Problem

Every index was a handwritten map with padded string keys, which each method that changed a field had to remember to update. A title search without one scanned 200,000 rights in 2.2 s.

## Tuple keys

A string element needs a terminator that sorts below all content. Escaping 0 as `00 ff` makes the bytes of `["a"]` a prefix of those of `["a\0"]`, so a prefix scan needs a special upper bound. CESU-8 has no byte `ff`,
so each byte is raised by 1 instead, and 0 ends the string. A prefix of bytes is then exactly a prefix of elements.

## Where the declaration lives

| Option | Outcome |
|---|---|
| `static indexes` in the class | Rejected on paper. A deploy can change it, and then old and new keys share one order until a backfill ends. The deploy plan would need another kind of difference, with reverts and hotfixes |
| A key function | The same, and a change of its code cannot even be detected |
| Field names, stored in the index | Chosen. A change is a new index and a job. A removed field fails in the existing dry run |

## When entries change

The engine knows the changed fields only in its final flush, when no call can run any more, and the transaction would not see its own entries. So it calls `_updateIndexes` after each call and each upgrade
of a subclass of `Indexed` that may have changed a field. That is within a `tryCall`, which undoes both. Other classes pay one branch for each call. All the rest is a library, like the task queue.

A member stores the keys that it has written. That makes its row larger, but it need not reconstruct them from the previous values of fields, which a migration may have converted.

## Not built

- An index over several vats, by range or by hash. One vat serves all its reads and writes.
- Unique keys, and joining without a call: an object must be given the index, and choose what it exposes.
