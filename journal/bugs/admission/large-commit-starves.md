# A large commit was refused for as long as smaller ones overlapped

An independent tester, a model, found it. Script: `open/stress/large_call_starves_beside_medium_ones`.

**Symptom.** On nodes of 256 MiB, a call that wrote 16 MB got `overloaded` 123 times in 45 s, without a retry hint, while calls of 300 KB committed.

**Cause.** It was admitted only at an instant without any other commit of over 256 KiB, and nothing reserved that instant.

**Fix.** The oldest commit without room sleeps at its root, and younger ones count its bytes as used (`executor/large_commits.rs`). It executes again once it has its room.
The others are refused with a hint, and their repeats keep their age. A transaction that sleeps for another reason returns its bytes, so a stalled handler holds back nothing.
A reservation for the client's repeat was rejected: a caller that never returns would have held back all others.

**Test.** `large_call_commits_while_smaller_ones_keep_overlapping` (simulator).

**Cost.** Younger large commits of that shard are refused during the wait, which takes about one commit.

**Not changed.** A receiver gives its one exemption for uploads to whichever attempt comes first. An upload that fits does not take it, so size is no disadvantage there. That is from reading.
