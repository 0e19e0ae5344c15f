# A rotation made running commands report a false refusal

The `operator4` tester, a model, found it. The script is `backup/rotation_reports_running_commands_as_refused`.

**Symptom.** `deploy` and `timeline move` printed `refused: permission_denied` and took effect, because their credential was retired while they waited.

**Cause.** The nodes close such connections. The client reconnects, and the commands reported that refusal as their own.

**Fix.** After it has sent a deploy, the client reports `permission_denied` as `Error::Unresolved`. The wait of `timeline move`, `node drain` and `node add`
says that the moves continue.

**Tests.** `deploy_whose_credential_is_retired_is_refused_only_before_it_is_sent` and `retired_credential_does_not_deny_the_moves` failed before the fix.

**Unchanged.** By reading, `node add` says "cannot add" if the rotation falls between its announcement and the answer. Its repetition finishes that node.
