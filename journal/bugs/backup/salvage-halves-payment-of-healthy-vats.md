# A salvage halves payments between two healthy vats

**Found by** the `operator3` tester, a model: `backup/salvage_loses_payment_between_healthy_vats`. It is fixed unless the mirror's entries are lost too.

**Symptom.** A hot object in a healthy vat had joined the stream of another vat. The sequencer and the mirror lost their majorities. After a salvage, 39, 30 and 7
payments in three runs were in only one of their two healthy vats. 60 of those had been acknowledged, and the salvage had listed none.

**Cause.** A branch stores only its predicted writes. The decision and the amendment with the true writes are in the logs of the sequencer and the mirror. The salvaged
sequencer lacks the batch, and so aborts every branch that has not yet applied it. The list considered only participants, and a sequencer need not be one.

**Fix.** A salvage also reads the mirrors' copies. It gives a salvaged sequencer the batches that it lacks, from the directory's closure or else from the copy
(`transaction/src/stream/salvage.rs`). They are pending and have no writes in the sequencer's vat, so the ordinary recovery chooses them. The copy itself is still not restored,
since a short one would abort commits. A call that also wrote the sequencer's vat thus keeps its other parts, as it would have after a live recovery, and is listed.

**Test.** `a_salvaged_sequencer_recovers_its_lost_batches_from_the_mirror` requires halved payments without the added rows, and none with them. It does not cover a closure as
the source. With `--current-mirror` the script failed before the fix, and then passed three times, with four salvages each.

**No general fix exists while two timelines acknowledge a streamed call.** Take two runs whose sequencers order two calls differently, so that their amendments differ.
If the sequencer's and the mirror's disks are lost before a branch has logged its commit, that branch's rows are the same in both. Waiting for every participant
[was rejected](../streams/hot-object-blocks-without-directory.md).

So the script still fails if the mirror's survivor lags too. The salvage listed every partial payment of those runs as uncertain.

**Later runs.** With a current mirror, a second tester omitted the sequencer's vat in three salvages, and took the directory's majority in three. No payment between healthy vats was partial or lost.

**Duration.** A salvage that lacks every replica of a vat waits 20 s for one, and 3 s for each round of requests to the lost nodes. With 3 and with 108 such vats, omitting them took 30 and 31 s.
With 3, the refusal without `--omit-missing-timelines` took 79 s, because it makes three attempts.

**A stated limit.** Two lost majorities are outside the fault model. `a_salvage_lists_every_partial_payment_after_the_loss_of_a_sequencer_and_its_mirror`
(end to end) replaces the script, and requires that the list is complete.

Its runs had 97 to 157 partial payments. With a different payer for each concurrent call, none of 19 runs had one between healthy vats. With shared
payers, 6 of 19 had 4 to 33, and all of those were listed.

**Seen once.** In 1 of 39 runs, the first version of the test reported three of the last payments as unlisted, each with one of its three parts. That version read the old
cluster's tags only from healthy vats. So it had to fail for a payment that only the salvaged root had committed, even if that was listed. It now also takes the tags from the listed
turns. The run's data was not kept, and 37 further runs of that version passed, so this cause is not confirmed.
