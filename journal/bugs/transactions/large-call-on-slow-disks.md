# On slow disks, each attempt of a large call was aborted by its own timeout

An independent tester, a model, found it. Script: `open/stress/large_call_never_commits_on_slow_disks`.

**Symptom.** With syncs of 500 ms, a call that wrote 6 MB in another vat never committed, and blocked that vat.

**Cause.** A vote is replicated in one round for each MiB, but the timeouts allowed 80 ms for each MiB on any disk. A retry got at most five times that.

**Fix.** Each MiB also adds four measured syncs and two round trips. An attempt that has outlasted its extension doubles it for the next one, also in a repeat of the call.

**Test.** `large_call_commits_in_its_first_attempt` (simulator). No test covers the doubling.

**Cost.** On slow disks, a large attempt whose message is lost holds its locks for longer. A failed executor is noticed as soon as before.

**Still open.** A participant discards an upload 20 s after its first part, so 24 MiB need a link of about 10 Mbit/s. That is from reading.
