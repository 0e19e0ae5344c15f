# The messages of a backfill refused the calls that send to the same vat

An independent tester, a model, found it. Script: `open/stress/messages_of_migration_refuse_senders`.

**Symptom.** While a `migrate` sent 2,000 messages for each object to one vat, 5 of 283 calls that sent one message there committed, with gaps of 11 s.

**Cause.** Upgrades and calls shared one credit. An upgrade took it below zero by all its messages, and the backfill's 64 retries got the next credit first.

**Fix.** The messages of a backfill take none of the credit of calls. Its upgrades wait from half of the limit on, and have a credit of their own: one message for each 16
that are handled. So the backfill ends under any load of calls, and both credits together are below the handlers' rate. That credit falls with the delay, because handlers can send further messages.

**No format has changed.** The session id of a backfill ends in a fixed suffix, from which each execution marks its messages. The mark is not encoded.

**Tests.** `calls_that_send_commit_beside_the_messages_of_a_backfill` had 397 of 400 calls refused without the mark. `backfill_ends_with_a_bounded_outbox_while_calls_overload_the_handlers` and
`backfill_and_endless_calls_share_the_handlers_with_a_bounded_backlog` guard against the opposite mistake. The script committed all of its 283 to 285 calls in 3 runs.

**Cost.** While calls alone overload the handlers, a backfill that sends to them is slower. In the simulator it upgraded 682 objects in 100 s, and had upgraded all 1,500 before.

**A regression,** which another tester showed with `open/recent/backfill_stalls_behind_backlog`: behind a backlog of 2 minutes, a backfill upgraded 2 of 300 objects in 40 s, although no call sent.
It now also gets the credit that calls leave unused. `backfill_behind_a_long_backlog_takes_the_credit_that_calls_leave` failed without that.

**What remains.** If `migrate` calls an object on another node, and that object sends, its leader gets no mark and treats the upgrade as a call. The mark would need a new variant in the prepare.
The message of a call still waits behind the earlier ones of its channel. Up to 64 large upgrades of a vat can pass the check before the first is charged.
