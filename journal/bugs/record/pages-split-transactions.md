# A follower that stored its pages as advised saw parts of transactions

**Found by** a model that tried Vatline as a new user. Its warehouse had sales without their royalties after 25 of 27 pages.

**Cause.** A page had the next turns of each timeline, with no order between timelines. The manual said so, and also advised storing each page
atomically with its cursor, while the README promised that no reader sees part of a transaction.

**Fix.** [A node assembles whole transactions](../../decisions/record/whole-transactions.md). With transfers between 30 vats, the balances
did not sum to 0 after 35 of 37 pages of release 0.5.0, and after none of 12 pages now.

**Tests.** `record_transactions.rs` of `cli`, and the random histories of `follower`. The fault tests read the record a second time in whole transactions.
