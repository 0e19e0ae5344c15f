# Wrong answers about dead letters

Found by the `transactions` tester (D33, K5) and the `connectors` tester, both models. Each test failed before its fix.

## A listed letter never committed

Script: `transactions/uncommitted_dead_letter_is_listed`. The list of all timelines, and the count, came from leaders' uncommitted rows. After a
failover the letter was gone and its handler committed.

Both now wait for each leader of the node that has an uncommitted change of its dead letters, and are interrupted if one of those
leaderships ends. Idle timelines log nothing. Test: `node_neither_lists_nor_counts_a_dead_letter_before_it_is_committed`.

## The list was empty during a failover

Script: `clients/dead_letter_list_omits_timeline_in_failover`. A node listed the timelines that it led without naming them, and the command looked
for leaderless timelines only later, when the election was over.

A new request, `ListNodeDeadLetters`, names them. The client asks the leader of every other vat, and the command fails if one does not answer.
Test: `list_of_dead_letters_is_complete_or_fails_during_a_failover`.

That still trusted a deposed leader, until [a later fix](deposed-leader-omits-dead-letter.md). The console's count needed
[another](../tools/console-miscounts-dead-letters.md).

## A refused retry ran

Script: `clients/dead_letter_retry_is_refused_but_runs`. The client took only calls for requests with an effect, so it reported a refusal although a
leader had proposed an earlier copy.

It now reports a timeout in that case, and the command says how to find out. Storing each resolution would give a definite answer, and was not built.
Test: `retry_of_a_dead_letter_is_refused_only_if_no_leader_may_have_proposed_it`.

On three nodes the script lost its trigger: a node now [serves an operator](../secrets/node-with-outdated-secrets.md) only while it reaches the majority of
some timeline. On five, with the same assertion, it and both variants fail with 0.2.0 and pass now.
