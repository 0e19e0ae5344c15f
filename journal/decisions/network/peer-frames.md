# Peer frames and the node's loop

## Problem

On a small machine a frame costs about 100 µs, whatever it holds. Three layers send messages, and some of those, such as
"I have finished this attempt", are needed by nobody soon.

## Decisions

These follow from that cost; no alternative was built and timed.

- **One buffer per peer, and one frame per flush.** Messages are encoded straight into it, with one byte for their layer
  and no length, because postcard delimits itself. The driver borrows the frame, so the buffer is reused. A frame takes no
  further message above 1 MiB, which also bounds what an idle buffer keeps.
- **A deferrable message goes into the same buffer** and does not mark it as due. A second queue would have needed a copy.
  It leaves with the next frame, or after 3 s.
- **A frame is decoded while it is handled.** A malformed frame may thus take effect in part. That is safe, since any
  message can be lost, and saves a vector per frame.
- **`flush` makes one pass.** Work that it leaves puts the deadline in the past, so the driver reads its sockets in between
  and the next pass has more to batch.
- **Effects go to a closure,** not into a queue, so nothing is stored twice.

In the simulator, an idle node sends 25 frames per second, both with 50 nodes and with 1,000.
