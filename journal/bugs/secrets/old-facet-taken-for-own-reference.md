# One in 2^20 facets of release 0.2.0 was taken for the object's own reference

**Finder:** an independent tester, a model. **Script:** `open/access/old_facet_is_taken_for_own_reference`.

**Symptom:** `dead-letters retry` ran any method through such a facet, although it was read-only and revoked. `rotate token` said that its working token was revoked.

**Cause:** both decided by the id alone, and ids below 2^44 are revisions since release 0.3.0. Only the object's header tells the two apart.

**Fix:** the retry asks the engine with the object's row, and widens only an own reference. The object answers a request for its revision with `facet` if the target has a facet's row, so
`rotate token` replaces that token, and `--revoke-stored` refuses it.

**Tests:** `a_retry_does_not_widen_a_revoked_facet_whose_id_looks_like_a_revision`, which failed before, and `revisions_and_low_facet_ids_of_earlier_releases_keep_their_meaning`.
