# A deploy was reported as refused, and was installed

**Finder:** the `clients3` tester, a model. **Script:** `clients/refused_deploy_is_installed`.

**Symptom:** without a majority of the root's vat, `deploy` printed `refused: timeline_unavailable` after 60 s, while all nodes ran the new code.

**Cause:** the client returned the error of its last request as that of the deploy. That could be the call that creates the root, or a repeat of a copy that may have been stored.

**Fix:** these are `Error::Unresolved`, with a message that the version is installed, or that the deploy may still take effect. It cannot succeed instead, because only the
root's vat knows whether the root exists, and its token. The script first demanded exit status 0, and now also accepts that message.

**Test:** `a_deploy_without_the_majority_of_the_root_is_not_reported_as_refused`, which failed before.

**Cost:** a deploy that has reached no node also says that it may take effect.
