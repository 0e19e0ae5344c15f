# A refusal for a counter's bounds returns the row

## Problem

A call that withdraws from another node's counter runs on a guess with enough funds. If the true counter has too little, its participant refused only after a log entry had
committed, and the retry took a reservation to get the row. Such a purchase took 18 trips instead of 12. Furlong has 2% of them, so they were part of its p99.

The failed execution then made the empty account the sample of its class. The next calls failed on that guess, and each executed again and fetched.

## Options

| Option | Added trips | Verdict |
|---|---|---|
| Refuse after an entry, then reserve | 6 | Before |
| Refuse at once with the true row, and execute again without a reservation | 2 | Chosen |
| Fetch every bounded counter with the other rows of a plan | 0 | Two more messages for every purchase, and nothing for calls without a fetch |

The shortcut applies once in a call, and only if the addition alone leaves the bounds. A refusal that prepared additions have caused still takes the exact lock, without which the retry
could spin. The gate of a refusal was never needed for safety, and the model of Paxos Commit now runs without it. Only a successful execution provides samples.

`call_on_a_guess_that_lacks_funds_fails_one_round_trip_later_than_it_would_commit` measures the 2 trips. A branch of a stream already refused at once, and still takes its reservation.
