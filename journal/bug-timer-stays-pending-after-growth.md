# Open: a timer stays pending after a clock step and growth from one node

- **Finder:** the simulator, in 2 of seeds 0 to 19,999 at 5c88107: 4225 and 11635. It has not been tried on real processes, or on 08092b6.
- **Symptom:** in both seeds a cluster of one node has a clock step, forwards in one and backwards in the other, and then gets a second node. At the
  end a timer has not run. It is not lost: node 1 still reports its `next_timer_due_ms`.
- **Cause:** not traced. The first suspect is the agreed clock, which now survives outages, and for which two nodes have no majority.
- **Test:** `known_issue_timer_fires_after_a_clock_step_and_growth_from_one_node` is expected to fail. It needs to become a scenario.
