# Tests that survive a redesign

Several redesigns change the messages between nodes at once. At 0448aee4 that had three costs.

| Problem | Evidence | Change |
|---|---|---|
| One generator drew every latency, sync time and crash of a simulated cluster | One new record in the cluster map failed nine tests | Each link, event loop, log, set of worker threads and machine has its own stream (`cluster/random_streams.rs`) |
| The gate of the known issues failed unless two of nine intermittent bugs appeared | A quiet machine could fail CI | CI omits the intermittent scripts. They stay listed |
| CI printed no times, and ran its steps one after another | 1,351 s | Static checks, Clippy and the build run side by side, and so do the tests, the browser and the known issues |

**Separate streams do not make a test independent of the protocol.** A new message still shifts the later draws of its own link, and the loop iterations that it causes.
They only keep that from reaching links and disks that the message does not touch. A stateless draw from the seed, the link and the time was considered and not built: times depend on
earlier messages too, so it would diverge as soon.

The quick tier selects by module instead of listing slow tests, so that it needs no upkeep. The tests outside real processes took 8,300 s in all on a loaded machine,
and the 1,748 of 1,907 that each took under 10 s took 1,440 s.

The scripts of fixed bugs are deleted. Two remain, because no test covers their behavior: the bytes of a sequencer's upgrades, and `accept-rollback` with very many idle vats.
The third such behavior, the time of a large transaction's entry, belongs to the conversion of wall times that cuts replace.

**A mistake of the parallel steps.** The script of the known issues built the binary again, with the features of a build without tests, and Cargo then replaced the file under the running tests.
One test failed with "cannot start node 1: No such file or directory" when a further build restored it. That step now uses the binary of the tests.

## Checks after the first speed work

- 20,000 fresh seeds passed at 8e9c9d4c, and so did 1,500 with shards, 1,500 with live queries, 500 with domains, 500 with two old copies and 300 with migrations. `--effects` was not run.
- The 13 new tests of real processes, and two changed ones, passed 20 of 20 times beside CI and those seeds.
- The mutation `attachment-before-follower-sync` survived 10,000 seeds. It had been tried only together with four others. It now has a scenario, in which a call takes 10 ms with it and at least 100 without.
- The simulator caught the other 36 mutations, with at most 10,000 seeds or with their scenarios.
