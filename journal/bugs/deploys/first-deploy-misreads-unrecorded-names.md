# The first deploy over the code of 0.1.0 or 0.2.0 accepted renamings

**Finder:** an independent tester, a model. **Script:** `open/upgrade/first_deploy_after_upgrade_misreads_data`.

**Symptom:** a renamed optional property lost a stored discount, and a pending timer committed with exchanged arguments.

**Cause:** those bundles record types only in part. The dry run allowed undeclared properties, and the plan replaced each stored signature by the candidate's.

**Fix:** the dry run of that deploy refuses a stored property that the new code does not declare, and an undeclared field beside a new optional one, unless `--accept-change Class.field` confirms it. A stored signature
keeps the properties of its guards, and gets the names of its array patterns from the stored JavaScript.

A confirmation for every class would have refused all unchanged source, and the comparison of sources in 0.3.0 never converged. Now unchanged source needs one only for objects with such values.

**Tests:** `the_first_deploy_over_format_1_needs_a_confirmation_for_an_undeclared_property` (engine) and `the_first_deploy_cannot_change_the_arguments_of_a_pending_message` (plans).
