# Upgrades from each release, on real processes

CI opens stored fixtures of earlier releases. Those cannot show an upgrade with transactions in flight, an archive that two releases write, or the changelog's steps in their order.

`reproductions/upgrade_load.py` runs 16 clients on 5 nodes of an earlier release with an archive. It deploys a migration that some objects miss, takes a backup, and kills all nodes
under load. It then starts the new binary, runs `migration resume`, adds `static queries`, takes another backup and deploys another migration. It checks against the clients' history:

- the upgraded cluster, and each vat's turns from index 1, through the cluster and from the archive alone;
- a restore of the earlier release's backup;
- a recovery from the new backup to the archive's end.

## Results

A debug build of 70e1a935, on 4 cores of a machine with a load average of 110 to 137 on 32. One run each. No check failed.

| From | Commits with 1 shard | With 2 shards |
|---|---|---|
| 0.1.0 (c142fa1) | 17,189 | 14,247 |
| 0.2.0 (08092b6) | 17,204 | 13,818 |
| 0.3.0 (d97d768) | 18,904 | 16,886 |

The shared harness could not start 0.1.0: it set a key that this release lacks, and left its HTTP API on TLS. So no `--upgrade` of the loads had worked on it.

Not tried: S3, rotated secrets, faults after the upgrade, and large data. No seeded bug has shown that this load can fail.
