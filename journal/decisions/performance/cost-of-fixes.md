# What the fixes since 0.2.0 cost

The highest Furlong rate with a p99 of at most 100 ms, in transactions/s. Each row alternated three runs with 08092b6 on an otherwise idle AMD EPYC
machine: 9 nodes on 12 cores, the generator on 4, release builds without LTO, and
`bench furlong --scale 0.1 --find-max --rate 50000 --duration 4 --seed 1`. Every run exited with status 0, so none had a violation, but the status of 00d0459's row was not kept.

| Commit | Its runs | 08092b6 | Ratio of medians |
|---|---|---|---|
| 64305c9 | 99,754; 95,529; 91,438 | 47,662; 95,585; 99,772 | 1.00 |
| 5c88107 | 91,428; 99,690; 87,764 | 47,670; 99,656; 108,923 | 0.92 |
| 23fcfde | 91,464; 95,702; 87,630 | 91,498; 99,736; 104,116 | 0.92 |
| 00d0459 | 99,821; 80,352; 80,271 | 129,572; 95,568; 103,884 | 0.77 |
| 36dc93e | 73,719; 70,653; 80,385 | 118,500; 99,931; 99,639 | 0.74 |
| 49a757f | 84,181; 83,914; 80,289 | 99,820; 104,082; 99,887 | 0.84 |
| 5d5c177 | 83,882; 80,318; 84,013 | 47,649; 113,408; 95,665 | 0.88 |

- The first run on each new machine failed its first trial, and that run was always of 08092b6. Without it the ratios are about 0.98 and 0.88. The third row had a warm-up, which gave 80,334 and 47,671.
- Overload costs more. At an offered 141,421/s, 08092b6 committed 131,904 and 140,980, and 5c88107 committed 102,136 (one run).
- The fixes were measured together, so the cost of each is unknown. Those on the commit path are the attempt windows, the lock of a channel for each
  send, the validation of queries, the checksums of log sectors and the health checks of participants.
- 23fcfde also has the logged commit of every participant, the durable mirror of streams and the parity block of each log frame. At 50,000/s its p99 was 32, 44 and 45 ms, against 25, 34 and 36.
- 00d0459 adds the log's witness, the deadline of each call, the timers' channel and the serial replay of reordered writes. Its warm-up gave 87,623 and 47,677.
- The host of 36dc93e's row was not idle: runs waited up to 12 s in all for their cores. Its warm-up gave 56,793 and 47,687.
- 49a757f has all fixes of the nodes. Its warm-up gave 76,946 and 47,666.
- At a fixed 50,000/s, 23fcfde and dca55ab used the same CPU time: 160 to 162 µs per transaction, and 160 to 163 (three alternating runs). So that does not explain the fall between their rows.
