# The turn archive: a local spool on every replica

## Problem

Turns must reach the archive before their entries are dropped. An object store is slow and sometimes down, and must neither
delay commits nor cause a silent gap.

## Options

Only the chosen ones were built. The request rates are computed for 600 nodes and 12,000 active timelines.

| Question | Option | Verdict |
|---|---|---|
| When | Upload inside the checkpoint | Every delay of the store holds back the log, and 384 MiB of it stops writes. |
| | Sync to a local spool, upload later | Chosen. An outage can last for 8 GiB of compressed entries per node. |
| Who | The leader | Followers drop entries on their own schedule, so a leader that dies before its checkpoint leaves a gap. |
| | Every replica, after a listing of what exists | Chosen. Random delays keep them from uploading the same runs. |
| Layout | One object per node and checkpoint | 60 writes/s, but 5 million objects a day to search for one timeline. |
| | One per timeline and checkpoint | 3,600 writes/s. |
| | One per timeline and upload interval | Chosen. At most 160 writes/s and as many listings, and a reader lists one prefix. |
| What | Turn records | Smaller, but the digest covers row writes, so nothing could be verified, and a dispute needs the amounts. |
| | Whole entries | Chosen. |

When the spool is full, the default stops writes, because turns cannot be replaced. `discard_turns` is for those who prefer
to keep committing; it is counted, logged and visible to readers.

## Measurements

On 9 nodes with Furlong's data and SeaweedFS on loopback:

- A node that stored about 235 MB of entries spooled 100 MB.
- After the other nodes had uploaded, two nodes with spools of 94 MB and 97 MB uploaded 0 and 10 kB.
- With the server stopped and a 64 KiB spool, one node committed 405 MB of log and then answered `overloaded`, to queries
  too. It resumed by itself when the server returned, and all 181 turns were read back and verified.

That outage also showed that the S3 client logs every retry, dozens of lines a second. They are now filtered. Spooling does not
show in the p99. An upload of 4,400 timelines to the log's own disk does, also at a lower thread priority: 12 to 44 ms against
8 to 15 ms.
