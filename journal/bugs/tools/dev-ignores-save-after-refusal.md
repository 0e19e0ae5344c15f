# `vatline dev` ignored a save after a refused deploy

**Found by** an independent tester, a model. Script: `open/tools/dev_ignores_save_after_refused_deploy`.

**Symptom.** After the object that failed the dry run was repaired, saving the same code did nothing.

**Cause.** The loop skipped a compiled result that equalled the previous one, deployed or not.

**Fix.** A save after a failed deploy always deploys.

**Test.** `dev_repeats_a_refused_deploy_at_the_next_save`.
