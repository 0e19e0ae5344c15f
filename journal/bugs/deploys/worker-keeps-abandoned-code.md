# A background thread kept the code of an abandoned deploy

**Finder:** a model, by reading. **Script:** none.

**Symptom.** On a node that had missed an accepted rollback, long calls could run the abandoned code after a new deploy had used its number again.

**Cause.** Background threads, and the engine's unfinished load, compared only deploy numbers.

**Fix.** A thread installs each deploy that the protocol thread has installed since its last job. An unfinished load is used only for the same bundle.

**Tests.** `a_worker_installs_each_deploy_once_even_if_its_number_is_used_again` and `a_prepared_deploy_is_not_installed_for_another_bundle_with_its_number`.
