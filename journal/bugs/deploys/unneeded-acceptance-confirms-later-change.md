# An unneeded `--accept-change` in a script confirmed every later change

**Finder:** an independent reviewer of the history, a model. It has no script.

**Symptom:** an option that one deploy had needed stayed in a deploy script, and confirmed a later renumbering that nobody had reviewed.

**Cause:** an unneeded option was ignored.

**Fix:** the directory plans the deploy again without each option, and refuses one without which the plan is the same. A repeated deploy of the active code keeps its options, so that a command with an unknown outcome
can run again. `vatline dev` omits the refused options and retries, because its options apply to every save.

**Test:** `an_acceptance_that_confirms_nothing_is_refused` (plans).

**Cost:** one more plan for each option. An option that the very next deploy needs too is still accepted.
