# A salvage had objects that no deploy could read

A model found it by reading.

**Symptom.** A replica is down during a backfill and the next deploy, and its vat is then salvaged from it. Its objects failed with `method_not_allowed`, and no deploy could convert them.
The salvage did not mention them. A replica that misses only the active deploy's backfill is unaffected, since a restore repeats that one.

| Option | Why not |
|---|---|
| Keep all generations in the bundle | That is the history which two generations replace, and the steps of `migrate` can be deleted anyway |
| Run `migrate` from the header's version | A deleted step that keeps the type, such as a change of unit, would be skipped silently. A header also has only one version of a hierarchy |
| Let the restore change the bundle | It has no dry run, and the salvaged code can lack the steps |
| **A deploy that gets the earlier source** | Chosen |

**Fix.** The salvage lists each nonzero class count that is neither a source nor a target. `deploy --convert GENERATION=EARLIER.ts` makes that generation the source of its class again,
with the earlier declarations. The ordinary dry run and backfill do the rest. The object's error names that command.

**Limit.** Only the dry run checks that `EARLIER.ts` has stored the objects. A generation of a release up to 0.3.0 can have several versions, and all its objects get that of `EARLIER.ts`.

**Test.** `a_salvage_lists_the_objects_from_before_a_backfill_and_a_deploy_converts_them`, on five processes.
