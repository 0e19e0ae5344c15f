# One failing migration made all waiting calls of a hot object commit alone

- **Finder:** a tester of the core, a model. It is a regression of [migration-runs-within-caller.md](migration-runs-within-caller.md).
- **Script:** `failing_upgrades_slow_hot_object`.

**Symptom.** A hot event sold its next seat, and skipped one whose call failed. When `migrate` threw for 1% of the seats, sales fell from over 3,000 to at most 320 a second.

**Cause.** A sequencer could not record a failed upgrade, so it refused every call that selected that seat, which all waiting calls did.
Each root repeated the upgrade, and a call with a failed upgrade leaves its stream at the next refusal.

**Fix.** The sequencer adds a failed upgrade to its batch as an aborted member, and passes the failure to the next execution of that submission, as a root does. No message or format is new.

**Test.** `calls_whose_upgrade_fails_abort_within_their_stream` in the simulator's `deploys.rs`: 40 calls took 100 attempts before the fix, and take 40.

**Cost.** A call that the sequencer refuses for another reason stores the failure once for each submission.
