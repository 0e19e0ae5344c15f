# A deploy changed the meaning of a pending timer, or removed its method

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/pending_timer_arguments_misread`, `applications/k18_deploy_check_gaps`.

## Symptom

A timer's `Action.Renew` arrived as `Refund`, its price and fee were exchanged, or a royalty became a dead letter.

## Cause

The check compared only the names of parameters, only with the previous deploy, and only if that one's text had `send(`. It knew nothing of
the pending messages.

## Fix

1. The bundle keeps each earlier signature with its range of deploys. A message has always stored its sender's deploy, so no row changes.
2. If the new code cannot handle a signature, each leader searches its timers and then its outbox, in pages. A match refuses the deploy.
3. The search repeats while such sends are retired, as creations of a dropped class are. The sender then runs on the new code.
4. A message that no search sees, such as a retried dead letter, fails with `invalid_argument` if it would be misread.

For a bundle of an earlier format, the values of enums come from its JavaScript.

## Options

| Option | Verdict |
|---|---|
| Only the dead letter | Never wrong, but an ordinary rename stops a payment |
| Refuse every change of a method that could ever be sent | The remedy, to wait, would never work |
| Count messages by method | A write for each message, and no counts for those of earlier releases |
| **Search when a signature changes** | Chosen. Messages pay one test of an empty map |

## Tests

`script/tests/engine/pending_messages.rs` and `deploy_histories.rs`, `a_removed_method_is_retired_...` in the directory's tests, and "a deploy keeps
the method of a pending timer" in `cli/tests/fixtures/test_api`. In one run on 3 real nodes, 60 deploys renamed the handler under load: 39 were
accepted and 21 refused, and all 372 messages took effect with the right arguments.

## Costs and limits

In an application that sends, a deploy that removes or narrows a method needs a leader in every vat, and reads every pending message twice. The search
compares types, not arguments, so it refuses a narrower type that the pending arguments happen to have. A message from before the last deploy of 0.2.0
counts as having that deploy's signature, since no earlier one was stored.
