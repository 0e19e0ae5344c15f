# After a salvage, the participants of one attempt applied different decisions

A tester, a model, suspected it by reading. The `record3` fixer, also a model, showed it in the simulator. No script shows it on real processes.

**Symptom.** One participant of a restored salvage commits an attempt, and another aborts it, although both have their writes.

**Cause.** The recoveries agree because their quorums intersect in an acceptor that forgets nothing, and a participant that hears `Closed` applies
its own acceptor's value. A salvaged root has lost its acceptance or its record, and a lost directory its records. So a participant that had accepted
`Commit` committed after another had applied a recovered abort, and a stale one aborted a commit that the others had accepted.

**Fix.** The command searches the record before it writes the manifest, and chooses one decision for each prepared attempt
(`transaction/src/leader/salvaged_attempts.rs`). It writes that value into all of its acceptor rows, so every recovery finds the same one.

| The first that applies | Decision |
|---|---|
| A participant has the record of a recovery | That one |
| A committed turn has the attempt's tag and an accepted clock | Commit |
| No acceptor has a value, or the highest is `Abort` | Abort |
| A participant that lost nothing is no longer prepared, and the search has shown that it has no turn | Abort |
| Otherwise | Commit, since the client may have been answered |

**What remains** belongs to [partial transactions](salvage-partial-transaction.md), and is listed. A participant that never prepared cannot commit.
If all that had accepted have also applied and forgotten the commit, nothing ties a stale participant's attempt to their turns, and it aborts.
The decisions of streams and of attempts of 0.2.0 are not rewritten.

**A related omission.** The `operator3` helper, a model, noticed that a transaction can be in a stream whose sequencer it does not touch. With only that
sequencer salvaged, it was in no list. It is now uncertain.

**Participants that only read** are still listed as missing. That lead is true, and was not changed: only the lost turn says whether it wrote.
The root's turn could name its writers, with a new format of turns. Such a transaction would still need a look, since what it read can be lost too.

**Cost.** The manifest follows the search, so a salvage that is interrupted during those up to 5 minutes must be repeated. No format changes.

**Tests.** `all_participants_of_a_salvaged_attempt_apply_one_decision` restores six combinations of lost rows.
`an_undecided_transaction_is_uncertain_if_its_sequencer_is_salvaged` covers the omission.
Both failed with their fix disabled, the first with a commit in one of three participants.
`backup/salvage_lists_completed_transactions` passed five times with both fixes, three of them `--without-directory`.
