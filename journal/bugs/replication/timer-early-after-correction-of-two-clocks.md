# On two nodes, a timer that was set on a clock that was behind fires early after its correction

**Open.** A tester, which is a model, showed it with `open/recent/timer_fires_early_after_correction_on_two_nodes`.

**Symptom.** Node 2 of two starts an hour behind, and sets a timer of 30 minutes. It restarts with a correct clock, and the timer fires at once.

**Cause.** With no third clock, each node sets due times by its own clock, and the stored due time is absolute.

**Attempt.** While its time is unconfirmed, a leader added the lead of the latest peer's clock to each due time. It still fired by the earlier clock, and `Date.now()` was unchanged.

| On two real nodes, two runs each | Without the rule | With it |
|---|---|---|
| Node 2 is an hour behind, and sets a timer of 30 minutes | Fires within 6 s of the correction | Does not fire |
| Node 2 is an hour ahead, and is corrected. Node 1, whose clock was always right, has set a timer of 2 s | Fires | Has not fired after 20 s; its due time is an hour later |

The rule was dropped. The delay is stored, so it outlasts the correction, and it equals the peer's error, which can be years. It would also affect a larger cluster whose nodes start one after another, until the third is heard.
That is when overdue recurring timers set their successors.

**Why no rule is right in both cases.** Let node 2 read `E` less than node 1, and set a timer of delay `d`. Both nodes stop, the wrong clock is corrected, and both start again.

1. Node 2 was behind, and the outage lasted `x < d`.
2. Node 1 was ahead, and the outage lasted `x + E`.

Every disk, message and clock reading is the same in both histories, so the timer fires equally long after the restart. Unless it is early in the first, that is at least `d - x`. In the second it is then late by at least `E`,
although the clock of its node was always right. So a rule either fires a wrong node's timers early, or lets a wrong peer postpone a right node's timers without bound. The present rule confines the damage to the wrong node's timers once the clocks agree.

**Not built.** Two designs avoid the guess.

- A timer could store the peer's boot and monotonic due time. That decides only while the peer keeps running, and needs new forms of the footprint and of the timer's row.
- A node could refuse calls that set timers until the clocks agree. That would stop programs that run today on two nodes with unsynchronized clocks.
