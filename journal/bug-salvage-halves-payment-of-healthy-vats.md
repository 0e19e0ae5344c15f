# A salvage halves payments between two healthy vats

**Found by** the `operator3` tester, a model: `backup/salvage_loses_payment_between_healthy_vats`. It is open.

**Symptom.** A hot object in a healthy vat had joined the stream of another vat. The sequencer and the mirror lost their majorities. After a salvage, 39, 30 and 7
payments in three runs were in only one of their two healthy vats. 60 of those had been acknowledged, and the salvage had listed none.

**Cause.** A branch stores only its predicted writes. The decision and the amendment with the true writes are in the logs of the sequencer and the mirror. The salvaged
sequencer lacks the batch, and so aborts every branch that has not yet applied it. The list considered only participants, and a sequencer need not be one.

**What changed.** The salvage lists these transactions as uncertain, and `docs/backup.md` no longer says that other timelines lose nothing.

**No general fix exists while two timelines acknowledge a streamed call.** Take two runs whose sequencers order two calls differently, so that their amendments differ.
If the sequencer's and the mirror's disks are lost before a branch has logged its commit, that branch's rows are the same in both. Waiting for every participant
[was rejected](bug-hot-object-blocks-without-directory.md).

**Not built.** A surviving replica of the mirror often has the batches, and a salvage omits its copy. It could put them into the salvaged sequencer as chosen batches.
