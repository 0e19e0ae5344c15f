# The record omitted changes of a large call

**Symptom.** A call that set 10,000 entries of 1,000 bytes committed, and its turn had `is_truncated`. A follower could not get the rest. A tester, which is a model, found it.

**Cause.** The record had three limits of its own, each below what a transaction may do: 8 MiB of details, against 24 MiB of writes; 4 MiB of arguments, against 16;
and 24 MiB of JSON, which 4 MiB of control characters reach.

**Fix.** All three are gone. An entry no longer repeats the field name of the previous one, so a stored turn stays near the size of its writes.
A turn with more than 8 MiB of JSON is sent as JSON Lines, in parts that can end within a line, and both clients join them below every reader.
A node converts only the changes of the requested part. A read request must name its part, so an earlier client is refused and cannot skip such a turn.

**Rejected.**

- Larger frames. JSON has no useful bound: six times the size for text, and more for small tagged values.
- Parts that end between changes. One value, or the arguments, can exceed a frame.
- Handing parts to the application. A cursor could then point into a transaction, whose changes a follower must apply atomically.

**Cost.** The log entry of the largest transaction holds its values twice, as rows and as changes, and also its arguments. The reader holds a whole turn in memory.

**Tests.** `the_largest_transactions_are_complete_in_the_nodes_and_in_the_archive` has 120,000 changes, 23 MB of values, escaped text and an argument of 15 MiB.
`record.test.ts` follows a turn with 42 MB of JSON.
