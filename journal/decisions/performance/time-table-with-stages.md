# Where the time goes, stage by stage

**Questions, written before the runs.** [The earlier table](time-table-of-0-5-0.md) lost about 3 ms in each hop on 12 machines, and one machine shows no such loss.
In which queues is that time? Which shard count suits 8 cores? Does the hot object's ceiling remain on 36 machines, and what does a silent zone cost?
