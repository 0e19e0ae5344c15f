# The search for partial transactions began in the future after a clock had been ahead

**Finder:** an independent tester, a model. **Script:** `rollback_hides_partial_transfers_after_clock_was_ahead`. The salvage of 0.4.0 has it too.

**Symptom.** The last turn of an old copy had a time that was an hour ahead. `accept-rollback` and a salvage reported no partial transaction, although each of the ten later transfers was partial.

**Cause.** The search began a minute before that turn's time, and selected the turns of the other vats by their time. The bound of unread turns was a time too.

**Fix.** Both compare the hybrid clock, which is never behind a turn's time and is not set back. `TurnFilter::is_since_clock` asks the nodes for that.
The two timeouts of the search now also grow with the number of timelines. By reading, the fixed ones ended in a refusal above about 70,000 vats; no run has reached that.

**Cost.** While the hybrid clock is ahead, the search reads every turn since it jumped.

**Tests.** `a_partial_transaction_is_listed_although_the_salvaged_vat_ends_at_a_later_time` and `a_bound_of_the_clock_selects_turns_with_an_earlier_time`. The first fails if the search does not set `is_since_clock`, and the second if the node ignores it.
