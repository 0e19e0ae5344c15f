# Two old copies from one stop lose commits

A model found it by reading. The `emptydisk6` fixer, a model, reproduced it with `replication/two_old_copies_lose_commit`.

**Symptom.** All three nodes stop, and the directories of nodes 1 and 2 are copied. Those two commit, and then return to the copies.
With node 3, which has been down since the stop, the vat serves without the commit.

**Cause.** No disk has seen a later write of another, so none objects. The data directories are exactly those of the whole cluster at that stop.

**Why it is open.** Without the logs' witnesses, as on new machines, every node has the same bytes as after a move of two current directories, which must work. No fix exists for that.

With the witnesses, both nodes know that they were rolled back, and log a warning. They could refuse to vote. But a return of the whole cluster to one stop
[is documented](../../../docs/storage.md#limits) and tested, also with a node that has been down since, and it produces the same files. Only the operator can tell the two apart.
The remaining option is to require that consent, by the deletion of the witness, [as one or two nodes do](single-node-serves-rolled-back-data.md).
It was not built. It changes that procedure, and a node would have to store its refusal, because a single rolled-back node must still start and catch up without an operator.

**Superseded.** [One disk state](../../decisions/disks/disk-state.md) has since replaced these checks, and `vatline node accept-rollback` ends the outages.
