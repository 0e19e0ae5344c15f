# A salvage left a payment half applied, and did not say which

**Found by** the `backup` tester, a model: `backup/known_salvage_partial_transaction`. The documents had admitted it.

**Symptom and cause.** The payer's last replica was down during a payment, so the salvage has the credit without the debit.

**Why it stays partial.** Neither way to a consistent result was built. Completing the transaction needs the payer's writes, which are
on no disk. Cutting all timelines at the survivor's last clock needs earlier rows, which checkpoints have overwritten, and which the
record has only for values of up to 32 bytes. It would also discard every later commit of the healthy timelines, as the last backup does.

**What changed.** After a salvage, the command searches the survivors' record for turns whose root or participant is a salvaged timeline
without its own turn, and prints them with their changes. It names the timelines that it could not search and the start of the period,
and says that it cannot tell for messages. `restore` refuses a salvage without `--accept-salvage`.

**Test.** `a_salvage_names_its_partial_transaction_and_is_restored_only_on_request`, which fails if the search reports nothing. The original
script demands a whole payment, and cannot pass. Its replacement demands the exact list and the refusal. It passed three times, and so did
its control, with an empty list.
