# The backlog of messages grew without bound when handlers sent

**Found by** the `break-protocol` tester, a model. Script: `history/handlers_that_send_defeat_backpressure`. It was a regression of [the fix for starved senders](../transactions/starvation.md).

**Symptom.** Each order's handler sent two more messages. In 24 s of overload the backlog rose steadily to 22,000 messages, where 0.2.0 held it near 1,000.

**Cause.** Every delivery earned 7/8 of a credit, and only the messages of calls were charged. So each call earned the credit for 2.6 more.

**Fix.** The messages of handlers and timers are charged again, as a debt that takes only a part of each delivery's credit. Calls keep half a credit at a delay
of 1 s, and proportionally less at a longer one. So endless chains of handlers starve no call, and calls that each cause n messages stop adding to the backlog at n/2 seconds.
The script's backlog now stays near 1,700.

**Failed attempt.** With the debt limited to 5 s of work, as in 0.2.0, nine successors per message still gave a backlog of 88 s. Only timers have that limit now.

**Cost.** After one handler has sent a very large number of messages, calls have only their reserved share until that backlog ends.

**Tests.** `backlog_stays_bounded_when_handlers_send` and `calls_keep_a_share_beside_endless_chains_of_handlers` failed before the fix.
