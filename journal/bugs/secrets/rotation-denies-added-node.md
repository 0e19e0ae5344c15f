# A rotation made `node add` deny a node that it had added

The `management4` tester, a model, found it. The script is `backup/rotation_denies_added_node`.

**Symptom.** During `rotate operator-credential`, the command said `cannot add node=17`, and the node was a member.

**Cause.** The rotation closed the connection before the answer, and the repeated request was refused. [The fix for deploys and moves](rotation-reports-false-refusal.md) had left this command out.

**Fix.** After `permission_denied`, it says that the node may still become a member. The script checks that a repetition with the new credential finishes it.

**Test.** `retired_credential_does_not_deny_the_announcement` failed before the fix.
