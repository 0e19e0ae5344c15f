# On exhausted disks, a deletion stops the queries of its vat

**Found** by an independent tester, a model, with three nodes at the pressure `exhausted`: 3 of 3 runs.

**Cause.** A call that deletes data passed the check of disk space at every pressure. No replica stores an entry at `exhausted`, so its entry never committed, and queries waited behind it.

**Fix.** A deletion is checked against `exhausted`, as other calls are against `full`. Test: `one_full_disk_stops_no_write_and_two_refuse_growth`.

**Remains.** A write that was logged just before the disks became exhausted still delays the queries of its vat until there is room.
