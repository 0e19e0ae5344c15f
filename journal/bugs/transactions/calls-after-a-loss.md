# Calls that started after a loss locked healthy objects

**Found by** the `history` tester, a model (D76). Script: `history/call_made_after_a_loss_locks_healthy_objects`.

**Symptom.** Two of five nodes were killed while the cluster was idle. Of 50 payments to lost vats that started 5 s later, 8 to 14
got no refusal, and their payers in healthy vats stayed locked until the nodes returned.

**Cause.** The router called every timeline healthy that no probe was running for, whatever the failure detector knew. A call on a
guessed row fetches nothing, so it prepared at once. The same test chose a second lost timeline as an acceptor, and no ballot could finish.

**Fix.** `Router::check_health` also reads the failure detector. It suspects and probes a timeline whose majority is suspected or silent,
unless its leader has answered a probe in the last 600 ms. The exception keeps a node with cut links or a stale placement working.
Guesses, the start of every attempt, and the choice of a stream use it. The choice of acceptors reads the detector without starting probes,
because it looks at up to 32 unrelated timelines for each attempt.

**Cost.** A lookup for each replica of each participant and acceptor. Not measured.

**What it does not cover.** The detector watches only nodes that share a timeline with this one, and others only through a reset connection or
a probe. If unwatched nodes lose power, the first calls to their timelines still prepare. Acceptors share at most one node where the placement
allows, so that locks only if three or more nodes are lost. It is then the loss of two acceptors that `docs/guarantees.md` lists (D81).

**Test.** `holders::calls_that_start_after_a_loss_are_refused_and_lock_nothing` loses each pair of five nodes. Without the fix, the first pair left 57 prepares.
A first version lost only one pair, with one payee for most calls, and passed without the fix.
