# When a link uses TCP

## Problem

A datagram costs more CPU time than a TCP write: QUIC builds, protects and tracks each packet, and every packet takes a system call on both sides. A link moved to TCP only above
640 KB/s. So on a busy node, a third of all writes were still datagrams: those of links with few bytes, and of clients.

## Options

| Option | Result |
|---|---|
| TCP only | −2.7 ± 1.1% of the protocol threads' CPU time, on 6 saturated nodes, switched within one run. But on a quiet link, a loss then waits for TCP's timer, which is 200 ms before Linux 6.15 |
| TCP on all links of a busy process | The same fault for the rarely used links of a large cluster, which no later segment follows (reasoning) |
| TCP on a link with frequent writes | One caller in a loop also writes frequently, and its next segment waits for the lost one (reasoning) |
| **TCP on a link with 160 writes a second, in a process that sends 2 MB/s and has lost none of its last 20,000 datagrams** | Chosen. The next segment follows within about 6 ms, which is the acknowledgement delay of a lossy link |

With 3 nodes of 2 shards at 20,000 transactions/s, datagrams fell from 0.19 per transaction to none, and the sockets' thread from 30.9 to 28.9 µs. Those are medians of 8 switched
intervals on a busy machine, where equal variants differed by as much. A process whose links all use TCP learns of no loss. One that stalls a link ends that link's busy state.

## Large buffers

The allocator's stacks ended at 4 KiB, so TLS records, frames between threads and log batches came from mimalloc, whose page initialization was the sockets' thread's largest symbol in
user mode. A prototype with powers of two saved 1.1 ± 1.4%, and could double a long-lived block. The classes up to 128 KiB now follow mimalloc's own, four for each doubling, and so waste nothing more.
