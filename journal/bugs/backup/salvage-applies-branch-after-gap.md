# A salvaged vat applied a stream's commit without its predecessors

**Lead.** A tester, a model, once saw a count of 39 beside 38 entries after an upgrade from 0.2.0 and a salvage. Once, a query in a restored salvage timed out for 40 s.

## Search

Each call increments a count and appends to a `PersistentList` in four vats. Two of five nodes are killed under that load, so three of the vats are salvaged.

| Load | Binary | Salvages with missing list entries |
|---|---|---|
| One client, 2,600 appends per vat and call, for parts and fragments | 0.3.0 | 0 of 6 |
| One client on 0.2.0, whose nodes are all killed, for legacy attempts | 0.3.0 | 0 of 4 |
| 24 clients on 0.2.0, likewise | 0.3.0 | 0 of 4 |
| 24 clients, whose calls form a stream | 0.3.0 | **3 of 6**, with 10 to 18 missing |
| The same | With the fix | 0 of 12 |

Pages from different positions were a wrong guess: the command compares the position of every page with the first.

**The timeout was not reproduced.** No query took over 0.2 s in those 32 restores, and no attempt stayed prepared in the 600 simulated ones below.

## Cause

A branch has absolute values, which the sequencer has computed from the earlier commits. A participant takes a predecessor that is not prepared for applied.
A salvaged replica breaks that in two ways. It can lack the predecessor's vote, since votes are not in stream order. Or the lost replicas have applied the predecessor,
so that the stream has forgotten it, and it aborts. The later branch then writes a length beyond entries that are missing, and no method of a list can repair that.

## Options

| Option | Why not |
|---|---|
| Remove every branch of a salvaged vat | 6 of the 12 salvages had no partial transaction, and 14 to 34 uncertain ones. Their parts in those vats would be lost |
| Remove a branch if the record shows an earlier missing turn | A call that touches only the salvaged vat has no turn elsewhere |
| **Keep a branch only if its predecessor is certain to precede it** | Chosen |

A prepared predecessor must be in a known batch, and be kept itself. Any other has been applied if its slot, or the branch's, is not above the replica's clock.
The salvage removes the branches before it classifies the transactions, so it reports their vat as missing.

`Confirm` made the same assumption: an attempt that the vat never had confirmed all earlier slots, so the sequencer could forget a kept branch before its inquiry.
That was found by reading only. A participant no longer answers while it has a branch with an earlier vote.

## Tests

`a_salvaged_vat_applies_no_commit_of_a_stream_without_its_predecessors` restores each salvage with and without the removal. In a sweep of 300 crash times and lags, 55 were inconsistent
without it, and none with it. `an_unknown_attempt_is_not_confirmed_while_a_possible_predecessor_is_prepared` covers `Confirm`.

## A second gap, behind a later vote

The first fix kept every branch that names no predecessor, and the sequencer named none if it knew that commit to be applied. The branch's own vote normally supplies that knowledge.
A later vote can too, if it is refused or joins the same batch. A replica that ends between the two votes then lacks the predecessor. None of the 300 runs above showed that.

| Test | Before the second fix |
|---|---|
| The model's invariant `NAMED_PREDECESSOR`, with three attempts | First violated by seed 589, in 9 steps without a fault |
| `a_salvaged_vat_applies_no_branch_whose_lost_predecessor_a_later_vote_has_reported` | The shared register had 2 appends, and only 1 call had its other write |

Now a branch names the previous commit unless its own watermark covers that. The sequencer keeps one id and slot in memory for each participant of a stream.
Always naming it would be simpler, but a salvage cannot date a forgotten commit, so it would also remove the branches of vats that had long been idle.

## The effect of a withheld confirmation

A model reviewed it. To the sequencer it is a lost message, so it is safe. `Applied` only deletes chosen batches, and no quorum waits for that, so no cell stays locked longer.
The branch with the earlier vote is decided by its own inquiry, and `Confirm` is repeated. Until then, the sequencer keeps the batches.
`two_attempts_reach_a_withheld_confirmation` shows that the enumeration of two attempts, which checks all four quorums, includes that state. The model of streams has no salvage.

## What remains

`node accept-rollback` removes no branches, so [the participant detects both gaps itself](../../decisions/record/cluster-histories.md#streams). A batch that an earlier release has appended names its predecessors by the old rule.
