# A follower missed a rollback while no node could check its witnesses

**Found by** the `last4` tester, a model: `clients/rollback_hidden_without_witness_nodes`.

**Symptom.** A rollback of all nodes undid a vat's move, and the nodes that had issued the cursor's witnesses then failed. The follower got 5 of 10 new calls, without an error.

**Cause.** [Only the node that issued a witness can check it](cursor-witnesses-of-absent-nodes.md), and a cursor without a verdict was accepted.
A library's follower also checked nothing while it read a backlog, so it returned turns from after a rollback before it failed.

**Fix.** A cursor also has the digest of its last turn in the 16 timelines with the highest clocks. If no node has a verdict, the follower reads those turns again.
Another digest, a shorter timeline or a missing one gives `invalid_request`. A matching digest for every position confirms the cursor.
Otherwise the follower waits for the witnesses' nodes that are still members. After each batch, the nodes that served it confirm their witnesses, or else the whole check is repeated.

**Rejected.**

- Always waiting for those nodes stops a follower with a valid cursor whose vat has left failed nodes.
- A first version let the digest with the highest clock confirm the whole cursor. One timeline's clock can be ahead by any amount, so that turn may survive a rollback that discards others.
- A reconnect does not reveal every restart during a backlog, since requests can take a detour. A time limit would make the check depend on a clock.

**Cost.** A cursor of 20 vats grew to 1.9 KB, of which the digests are about 1.5 KB. Each batch takes one more round trip, and finding the end reads up to 16 turns, for at most 5 s.
A valid cursor that its digests cannot confirm waits while all nodes of its witnesses are down. The commit path is unchanged.

**Tests.** `digests_check_a_cursor_without_the_nodes_of_its_witnesses` stops such a node, replaces its disk and drains it. It failed before the fix, as did
`a_follower_does_not_continue_its_backlog_after_a_rollback` and the two rollback tests of `record.test.ts`.

## What remained until [epochs](../../decisions/record/cursor-epochs.md) replaced this check

A rollback goes unnoticed if all nodes of the witnesses have then been drained or have lost their disks, and no digest of the cursor reveals it.
`clients/rollback_hidden_after_drain_of_witness_nodes` shows that with 17 vats, and passes with 16.

- If the turn at a position has expired, no source has anything to compare. Refusing such a cursor would also refuse a valid one after an ordinary replacement of the nodes.
- A digest for every position would close the other case. At about 95 bytes each, a follower of 12,000 vats would store 1.1 MB with every batch, and finding the end would read a turn of each vat. That was not built.
