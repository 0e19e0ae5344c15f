# The last turns of an archive that ended were never uploaded

**Found by** the `operator` tester, a model: `backup/drain_strands_adopted_archive_spools`.

**Symptom and cause.** When the last node with an `[archive]` section left, the others stopped their archivers at once, and `node drain` took
the absence of an archiver for an empty spool. Removing the section from every node had the same effect.

**Fix.** A node stores its last archive settings in its data directory. When no member has a section, it spools one more checkpoint, since the log
has earlier turns too, and uploads until the spool is empty. It reports the spool until then. That last spool has no size limit, so that
removing the section of an unreachable archive still resumes writes.

**Test.** `turns_are_uploaded_after_the_last_section_is_removed`, with one node that restarts and one that keeps running.

**A second bug.** `an_unreachable_archive_loses_no_turn` failed in 14 of 151 runs on a loaded machine. `timeline turns` asked for an upload once,
and then waited for entries without turns that only the next checkpoint spooled. It now repeats the request every 2 s.
