# A read next to the end of a concurrent function was not checked

- **Finder:** the `breakapps3` tester, a model, with generated programs that ran both concurrently and in sequence on three nodes.
- **Script:** `applications/read_next_to_join_is_unchecked`. 0.2.0 has the bug.

**Symptom:** a sale was charged the price that a later function had set. A total lacked a payment that had started before it was read.

**Cause:** a segment spans the end of a function and the code of its caller that resumes then, although another function can lie between them in serial order.
The detector kept only the last read of a segment, and ignored one that follows a write.

**Fix:** each read that is out of order with a write starts [the serial executions](reordered-writes.md), however it is classified.

**Tests:** `read_between_two_joins_races_with_the_second_function` and `access_after_a_join_does_not_hide_an_overtaken_read`. Both failed without the fix.
