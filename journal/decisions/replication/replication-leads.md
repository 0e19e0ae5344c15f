# Suspected faults of replication that had no script

Testers, which are models, had noted these by reading. The tests are in `crates/directory/tests/cluster/disks.rs`.

| Lead | Result |
|---|---|
| A rolled-back block device loses commits | [Reproduced, and partly fixed](../../bugs/disks/rolled-back-device.md) |
| Device snapshots of two former hosts form a majority that no peer watches | Refuted while a former peer is reachable: it objects although it no longer watches them. `device_snapshots_of_two_former_hosts_do_not_lead_a_vat_that_has_moved` passed without a change. Otherwise it is the previous row |
| A truncated frame that is larger than its segment passes as torn | [Reproduced and fixed](../../bugs/disks/zeroed-log-sector.md) |
| Two snapshot sessions for one recipient reach an `expect` | [Not reproduced, and made impossible](../../bugs/replication/majority-needs-snapshot.md) |
| A node that hosts a lost timeline stays "recovering" and blocks drains | It stays so by design, since its original disk may return. With 2 such nodes of 6, a drain moved every timeline but the lost ones, whose last replica it must keep, and ended when the disks returned: `drain_during_the_loss_of_a_timeline_ends_when_the_disks_return`. A move whose planned destination had a recovering majority [also waited, which is fixed](../../bugs/directory/drain-waits-for-recovering-disks.md) |
