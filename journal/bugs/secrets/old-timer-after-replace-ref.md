# A limit: an object's own timer of 0.1.0 becomes a dead letter after `replaceRef`

**Finder:** the `access` tester, a model.
**Test:** `an_own_timer_outlasts_a_replacement_and_needs_a_retry_if_the_first_release_has_set_it`, with a backup of each release.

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

## A second review, and a failed attempt

Another model confirmed in the source of 0.1.0 that `send_message` uses the sender only for the lock of an undelayed message. It then had 0.1.0 store both
kinds of timer for one object, in one call, and upgraded that cluster.

| After the upgrade | Own timer | Timer of the revoked holder |
|---|---|---|
| `rotate token --revoke-stored` | Dead letter, which `dead-letters retry` delivered once | Dead letter |
| The same, with a patch that delivers timers of the target's vat at revision 0 | Arrived, and the script passed | **Ran after the revocation** |
| `rotate token`, after which the old token got 403 | Arrived | Arrived, as its reference is not revoked |

The patch was dropped. The last row weakens one counterexample above: a leaked token can be replaced without `replaceRef`. Waiting or refusing still fixes nothing:

- It is not temporary. A timer cannot be cancelled, and a yearly renewal would keep a stored, leaked reference alive for a year.
- It would abort correct programs of 0.2.0. Their timers through a reference that was never replaced also have revision 0, and no row says which release wrote it.
- Timers are ordered by due time, so each first `replaceRef` would have to scan all of its vat's, within the limits of one transaction.

Keeping the timer until somebody who knows its sender decides is what the dead letter does.
