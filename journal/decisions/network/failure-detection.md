# Failure detection and elections without ticks

Ticking 4,000 groups per node costs CPU when idle and sends heartbeats per group. Hibernation with wake-ups is known to
cause long outages, when a sleeping group misses the event that should wake it. Here no group is ever ticked.

## Design

- One detector per pair of nodes. Only a change of its state visits all replicas.
- A replica has an election timer exactly while it has no live leader. That is recomputed after every step, and is not
  an event that can be missed. As insurance, 8 replicas per tick ask their leader whether it still leads, within the
  heartbeat's frame.
- Silence is counted in ticks. A node that was paused has counted none, and suspects nobody when it resumes.
- A heartbeat says whether its sender hears the recipient, so both ends see a one-way partition.
- Voters campaign in a fixed order, 120 ms apart. Random timeouts would split a share of 1,300 simultaneous elections.
- A retransmission is an empty append. Resending the entries would add load exactly when followers are slow.

## The heartbeat period

With 12 peers and 100 µs per frame at each end, 200 ms costs 1.2% of a core and 250 ms 0.96%; 16 peers at 150 µs give 2.4%
and 1.9%, against a limit of 2%. Four ticks of 250 ms detect within 0.75 to 1 s, which leaves 0.5 s for the elections.
The cost is that a node that is descheduled for 0.75 s under load loses its leaderships.

## A stalled disk

A leader applies an entry when it is committed, without waiting for its own sync. Two followers therefore keep a
timeline committing while the leader's disk is stalled, and the stall timeout can be as long as 1.25 s. A short one would
turn a slow disk that several nodes share into thousands of elections.

## Checked in `tests/cluster/failover.rs`

In simulated time, with 1 ms links and 20 timelines, the longest pause of commits is below 0.5 s after a kill or a disk
stall, and below 1.5 s after a pause or a one-way partition. 2,000 idle timelines on 3 nodes send exactly the 24
heartbeat frames per second.

## On real processes

9 nodes with 12,000 timelines and no load, on a machine with a load average of 80 on 32 cores, polled through `/metrics`;
one run each. The 1,515 and 1,380 timelines of a killed node had new leaders after 0.60 and 0.58 s, and the 1,260 of a
stopped one after 1.25 s. A restarted node knew the leaders of all its replicas after 0.15 and 0.22 s.

At twice the rate that this machine could commit, the first version showed two faults:

- It measured a disk stall as the age of the oldest unsynced batch, and nodes reported stalls that ended 15 to 80 ms
  later, each costing all of the node's leaderships. A long iteration of the protocol thread can cause that, so stalls
  are now counted in ticks, like silence.
- One node sent 227 snapshots although no node had been down. The likely cause is that followers dropped a checkpoint's
  entries at once when it was larger than `history_bytes`, and then became leaders. They now keep them for 3 s, and
  while any member is unavailable.

That run had 3,018 elections and transfers in 20 s. A second one after both changes, with half the data, the same offered
rate and a load average of 117, had no reported stall, no snapshot, and 224 elections and transfers in 15 s. It committed
only 13,000 transactions/s against 30,000, so the two are not a controlled comparison.
