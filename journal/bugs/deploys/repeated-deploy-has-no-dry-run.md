# The answer to a repeated deploy had no summary of its dry run

**Finder.** One of five seeds of `node_with_many_vats_runs_a_bounded_number_of_tasks`. A reviewer, which is a model, objected that the test tolerated it.

**Symptom.** A deploy succeeds, and its answer has no `dry_run`. The command then omits its warning of vats that the dry run could not check. The dry run has passed, and the deploy is stored once.

**Cause.** Only the operation that has finished the dry run has the summary. Another copy of the request gets `Reply::DeployStored`, which has only the number.
The simulator's client sent such a copy when its random timeout ended before the first progress report. With a client that waits for a responsive node, all five seeds pass.
The real client repeats a deploy after a lost answer or a failed node.

**Fix.** The copy can begin after the dry run's reports are gone. So `Command::DeployAfterDryRun` stores the summary in a row of the directory, and later copies get it in `Reply::DeployStoredAfterDryRun`.

**Cost.** Both forms need cluster version 2. The row is permanent, like that with the deploy's result. It omits the samples, which are data of the application, and which only `--check` prints.

**Test.** `answer_to_a_repeated_deploy_has_its_dry_run` (simulator), which was an expected failure.
