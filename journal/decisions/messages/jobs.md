# Jobs over a class

## Problem

Objects could not be listed, so a monthly statement needed a registry, and silently skipped the one account that the registry lacked.

## Options

The plan was a third `ScanJob` beside the backfill and the dry run. It was rejected on paper, and not built.

| Question | On the backfill's scan | As objects (chosen) |
|---|---|---|
| Exactly once | The scan keeps nothing durable. An upgrade can be repeated because it changes the header; an arbitrary method needs a new cursor row, and tasks that end out of order need a set | A cursor lists a batch and sends a message for each object in one transaction |
| Start from the root | A transaction cannot write the directory's map | It is a `create` |
| Dead letters, backups, moves, idle vats, `vatline test` | Each needs code | They exist for messages and objects |
| Rate | One node's share of its thread | One object grants all batches, so the limit is exact for the cluster |
| Calls in one vat | 64 at a time | One at a time, as for any channel |

The engine adds only enumeration. Its scan of 64 object rows is validated like a map's. An unvalidated scan would conflict with nothing, but could miss an object whose creation
has been acknowledged and is still only prepared in its vat.

A node's map can lack a vat that another node has already used. So the first listing for a job waits for a call to the directory. Only an inline turn can ask for the listing, and a turn that creates 32 cursors can
exceed the inline budget every time. That is why selecting vats and opening them are two turns.

A message straight to the object would give a plainer dead letter. But the job could not count failures, and an object that is destroyed or replaces its reference after the listing would leave a false one.

An `import "vatline/jobs"` would spare other applications two classes. It would also make the operator's command fail until someone edits the application, so the compiler always adds them.

## Not built

- A list of the jobs, and the deletion of finished ones. Each stays as one small object.
- A deploy does not check the method of a running job. If it removes that, the remaining calls become dead letters.
- Since jobs do not use the backfill's scan, its end rule is unchanged: a class count that is too high still keeps a backfill from ending. A job ends regardless.
