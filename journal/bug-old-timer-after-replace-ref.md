# Open: an object's own timer of 0.1.0 becomes a dead letter after `replaceRef`

**Finder:** the `access` tester, a model. Script: `access/own_timer_of_old_release_lost_at_replace_ref`, which still fails.

**Symptom:** an object sets a timer to itself under 0.1.0. After the upgrade and a `replaceRef`, the timer becomes a dead letter with
`reference_revoked`. `dead-letters retry` delivers such letters, so it is delayed and not lost.

**Cause:** later releases mark a message of an object to itself when they store it. Release 0.1.0 stored only the due time, the target, the
method, the arguments and the deploy.

**Why it is not fixed:** the row has no sender. An object's own timer and one that another object of the same vat set through the old reference
are the same bytes, and the first must arrive while the second must not. Delivering both would let a revoked holder act after the revocation,
which cannot be undone, whereas a dead letter can be retried.

**No other stored data tells them apart.** Take a method of `A` that, depending on `Math.random()`, either sets the timer itself or passes its
reference to `B` in the same vat, which sets it. Both executions write the same timer row and no field. The key of that row leads to the turn, but
a turn of 0.1.0 names only the root object and its method, which are equal too, and has no seed. So any rule gives both the same answer, and one
of the answers breaks the promise. Rules that were considered:

| Rule | Counterexample |
|---|---|
| Deliver if the timer is in its target's vat | `B` above |
| Deliver if the target was the root of the sending turn | `B` above |
| Deliver if the code sends that method only to `getRef(this)` | 0.1.0 kept only its last bundle, and an earlier one may have set the timer |
| Refuse `replaceRef` while such a timer is pending | Blocks the revocation of a leaked token for as long as the longest timer |
