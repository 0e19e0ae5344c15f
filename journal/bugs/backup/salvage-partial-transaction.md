# A salvage left a payment half applied, and did not say which

**Found by** the `backup` tester, a model: `backup/known_salvage_partial_transaction`. The documents had admitted it.

**Symptom and cause.** The payer's last replica was down during a payment, so the salvage has the credit without the debit.

**No general fix exists.** A salvage is a function of the surviving disks, and must either complete the payment or undo it.

- Take two runs in which the payer's method writes different values, and calls the payee with the same arguments. The surviving disks hold the payer's
  writes in neither, so nothing can complete both.
- Take two runs in which the payee's field had different values before, and a checkpoint has followed, as one does within 10 s. The rows are equal, and the
  record keeps only previous values of up to 32 bytes, for a while. So nothing can undo both. An undo would also have to discard every later commit
  that read the credit, in timelines that lost nothing.

**Rejected.** Cutting all timelines at the survivor's last clock works only until the first checkpoint after it. It could pass
`backup/accepted_salvage_has_partial_payment`, which salvages within seconds, and would help no operator. Replaying an archive onto the last backup up to that
clock would be consistent. It needs an archive, discards the healthy timelines' later commits, and was not built.

**Tried, and not kept: completing what a salvaged replica has prepared.** The salvage added an accepted commit to the acceptor of a prepared attempt
whose tag a committed turn had. All attempts of a call share that tag, so it had to cover a hash of the writes, which cost every transaction of several
timelines a pass over them on the commit path. Calls of streams, attempts of 0.2.0 and parts that send messages could not be completed. In eight runs of
`salvage_load.py` it completed only 3 of 46 listed transactions, and `peak::hot_leader_and_its_successor_survive_the_packets_of_600_nodes` failed with it,
for a cause that nobody traced. Those runs showed that [the list was wrong](salvage-lists-completed-transactions.md).

**What changed.** After a salvage, the command searches the survivors' record for turns whose root or participant is a salvaged timeline
without its own turn, and prints them with their changes. It names the timelines that it could not search and the start of the period,
and says that it cannot tell for messages. `restore` refuses a salvage without `--accept-salvage`.

**Test.** `a_salvage_names_its_partial_transaction_and_is_restored_only_on_request`, which fails if the search reports nothing. The original
script demands a whole payment, and cannot pass. Its replacement demands the exact list and the refusal. It passed three times, and so did
its control, with an empty list.
