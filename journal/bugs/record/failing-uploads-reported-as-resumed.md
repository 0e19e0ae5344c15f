# Uploads that could never succeed were reported as resumed

**Found by** an independent tester, a model: `open/leads/failing_uploads_are_reported_as_resumed`.

**Symptom.** After an accepted rollback, `vatline_archive_is_failing` kept returning to 0, so its alert could not fire.

**Cause.** Each retry starts with an object that has only reports, and its success cleared the flag before the divergent run failed again.

**Fix.** The flag lasts until the spool files from before the retry are gone. Captures resume with the first success, as before.

**Test.** `uploads_keep_failing_while_a_divergent_run_is_in_the_spool`, which failed before.
