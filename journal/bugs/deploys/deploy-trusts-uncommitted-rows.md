# A deploy relied on a leader's uncommitted rows

**Found by** the `breakcore4` tester, a model, by listing the readers of a leader's rows. Release 0.2.0 has the bug. Script: `history/deploy_trusts_uncommitted_destroy`.

**Symptom.** A deploy dropped a class that still had an object, whose calls then failed with `method_not_allowed`.

**Cause.** A leader answered the deploy's second search once the retirement was committed and its earlier attempts were gone. It read both the attempts and the class counts from
its newest rows. So it relied on a destruction that was lost with it. It could also rely on the abort of an attempt or [a recovered batch](../queries/query-sees-unchosen-batch.md)
that creates an object or a message, which a later leader can reverse.

**Fix.** When the last earlier attempt or the last object of a retired class is gone, the leader commits another entry before it answers.

**Cost.** A deploy that drops or changes a class or a method takes one more survey, 200 ms, if a vat has prepared attempts.

**Test.** `a_deploy_does_not_rely_on_an_uncommitted_class_count`.

**Other readers,** by reading. The rule is that nothing read from a leader's rows is relied on before a later entry is committed. No single place enforces it.

| Reader | Waits in |
|---|---|
| Calls, outcomes, votes, messages and their acknowledgements, dead letters | `after_commit` and `after_paced_commit` |
| Queries | `reply_after_confirmation` |
| A backup's cut | `check_cut` |
| A deploy's second search | `poll_search` |
| A deploy's first search | Nothing: it can only refuse |

The search for messages still trusted a deposed leader, until [a later fix](deposed-leader-omits-pending-message.md).
