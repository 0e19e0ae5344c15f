# A failed call with `newVat` used up a spare

**Finder:** a lead from a tester, a model, that read the code. It has no script.

**Symptom.** In the simulator, 100 failed calls raised the number of timelines from 28 to 106.

**Cause.** A failure is committed with its reads, which include the claim of the spare. The executor took each spare in the commit for claimed.

**Fix.** Only a spare that the commit changes is claimed. The others return to the pool, which checks them again.

**Test.** `failed_call_returns_its_spare_vat` in `crates/simulator/tests/scenarios/commit.rs`, seen to fail without the fix.
