# On slow disks, a node discarded every new spare vat

- **Finder:** a tester of the core, a model. Release 0.4.0 has it too.
- **Script:** `vat_creation_starves_on_slow_disks`.

**Symptom.** With syncs of 500 ms and one creation a second, two of three nodes created no vat for 50 s.

**Cause.** A pool doubled the delay between its questions about a new spare, and removed the spare when it sent the last one. So the spare had to have a leader after 2.55 s, not 8 s.

**Fix.** A pool asks at least every 640 ms, until 8 s after it requested the grant. The directory waits 8 s from the grant before it can abandon a spare, so the pool's wait now always ends first.

**Test.** `steady_vat_creations_take_a_few_syncs` in the simulator's `slow_disks.rs`, with syncs of 400 to 800 ms. It failed before the fix.

**Not fixed.** By reading, if a grant and an election take over 8 s, as with syncs of over a second, a creation still waits until the directory grants that spare again.
A longer wait of the pool alone is unsafe: a directory could abandon a spare that a pool then offers, and backups ignore an abandoned one.
