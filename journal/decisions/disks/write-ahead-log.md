# Write-ahead log

## Problem

Every commit waits for a sync on two nodes, so the log sets the floor of latency, and each sync costs CPU. Recovery must
also tell a torn last write, which every power loss produces, from damage to synced data. Truncating damage loses
commits. Treating a torn write as damage empties a majority of disks after a power loss of all nodes.

## Format

- **One frame per sync, and never two unsynced frames.** The plan was to store the highest synced sequence in each
  record. With this rule that number is always the frame's first sequence minus one, so any later frame header proves
  damage. The rule also removes a hazard: of two unsynced frames, the second can survive alone, and would be replayed
  after a new first frame of the same length.
- **Frames are padded to 4 KiB.** Appending within the last block would use less space, but a torn write of that block
  could destroy acknowledged records. The cost is 4 KiB per sync, about 2 MB/s at 500 syncs/s.
- **A random log id in each frame header.** Recovery searches stale payloads for headers, and payloads hold application
  data, which must not be able to imitate one.
- **Recycling is a rename.** The segment number is in each frame header, so nothing is erased, and rotation on the
  commit path does no I/O. If no spare is ready, the writer extends its file instead of waiting.
- **Segments follow the log's size,** from 1 to 16 MiB, so 600 idle nodes take 1.8 GiB in all.

## Write mode

`measure_log` in commit 10923a2 has all three modes. Records have 250 bytes. Each cell is the range of three alternating
runs of 8,000 commits, on ext4 in a 32-core virtual machine with a load average of about 6. CPU includes maintenance.

| Mode | Records per commit | CPU, µs | p50, µs | p99, µs | Maximum, ms |
|---|---|---|---|---|---|
| Buffered, `fdatasync` | 4 | 55 to 64 | 139 to 192 | 309 to 389 | 1.1 to 8.2 |
| **Direct, `fdatasync`** | 4 | 46 to 65 | 116 to 184 | 243 to 375 | 1.3 to 3.2 |
| Direct, `O_DSYNC` | 4 | 47 to 62 | 120 to 205 | 263 to 568 | 1.5 to 2.0 |
| Buffered, `fdatasync` | 200 | 68 to 82 | 154 to 215 | 346 to 417 | 4.9 to 5.7 |
| **Direct, `fdatasync`** | 200 | 67 to 77 | 175 to 224 | 397 to 816 | 3.7 to 4.4 |
| Direct, `O_DSYNC` | 200 | 65 to 73 | 175 to 204 | 363 to 439 | 1.5 to 4.4 |

The guess was that direct I/O would be clearly cheaper. It is at best 15% cheaper for small commits, and slightly slower
for large ones. It was chosen for two other reasons: the log does not evict the state store from the page cache, and
recovery cannot read cached pages that a failed sync never wrote. `O_DSYNC` saves a system call but no measurable time
on this device, and the simulator needs the write and the sync as separate steps.

The price is recovery, which reads the tail twice, once to verify and once to replay: 133 to 186 ms per 100 MB, against
26 to 33 ms from a warm page cache. A single pass would hand records to replication before knowing that the log is sound.

## What the tests found

- Seed 182 of `repeated_faults_keep_every_durable_record` reported damage on a sound disk. A torn frame at the start of
  a segment kept its valid header. After recovery a smaller frame with the same sequence fitted into the previous
  segment, and the next recovery started from the stale header. Recovery now erases that block. No single power loss
  shows this; it takes two restarts.
- The first pool kept exactly as much spare space as the log had recently used. The two spares that must always exist
  came on top, so a steady load kept filling new segments with zeros. The pool now keeps half as much again.
