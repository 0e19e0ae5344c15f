# An unchanged follower got a timeline's turns out of the order of their indexes

**Found by** a test with the HTTP request of release 0.5.0, which promises that order. With no fault, 4 of 1,293 turns followed a later one. A follower that
detects repeats by the last index, or stores `index` as its position, would have dropped them silently. No release has the bug.

**Cause.** [Whole transactions](../../decisions/record/whole-transactions.md) kept the turns of each transaction adjacent. Where two timelines had applied independent
transactions in opposite orders, one passed the other. That was the default, and the tests and the guarantee had been changed to allow it.

**Fix.** The transactions of a cycle share a page, and their turns interleave. Such a group is a strongly connected component of the order of the turns, so
no smaller page has both properties. Counters keep their stored totals, and the cursor gains no `ahead`. It still skips the turns of one, so it can follow an exact cut.

## The size of groups

These are the components of the recorded turns, without the edges of messages. Three nodes and the load shared 2 cores of a busy machine, in single runs.

| Load | Turns | In groups | Largest group |
|---|---|---|---|
| `bench furlong --scale 0.01`, 4,000/s for 3 s | 15,448 | 0 | |
| 8,000/s for 10 s, with a purchase p99 over 1 s | 103,016 | 5,085 | 1,890 |
| 12,000/s for 3 s, overloaded | 46,303 | 9,641 | 3,227 |
| The same with `--catalog counter` | 46,557 | 3,184 | 550 |
| 128 callers that pay between 3 vats | 8,846 | 936 | 98 |
| The same between 8 vats | 16,506 | 1,338 | 96 |

So groups are small until the cluster is overloaded, and nothing bounds them. They were not measured on many machines. After 10,000/s for 3 s, the default
returned 39,186 turns in 2.4 s, all in order and whole, in pages of up to 3,855. With `index_order: false` it took 2.6 s, and 630 turns followed a later one.

| For a group that exceeds the node's memory | Verdict |
|---|---|
| Reorder it | The same silent bug, and rarer |
| Split it | Silently wrong for a program that relies on whole transactions |
| Read it anyway | A reader could exhaust a node's memory |
| Fail, and name the two options | Chosen. The follower stops until its program sets `whole_transactions` or `index_order` to false. Neither has a bound, and both continue from the same cursor |

**Tests.** The random histories of `follower` check the order, also up to an oversized group, and continue after it with `index_order: false`. `record_transactions.rs` of `cli` checks
the order through faults. The fault tests check it in their second read of the record, and again compare the totals of counters. No test on real processes reaches `max_group_bytes`.
