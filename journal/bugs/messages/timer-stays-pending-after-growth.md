# A timer stayed pending after a clock step and growth from one node

- **Finder:** the simulator, in 2 of seeds 0 to 19,999 at 5c88107: 4225 and 11635.
- **Symptom:** a cluster of one node had a clock step, and then got a second node. After a later step made a timer due, it did not run.
- **Cause:** since [the agreed time survives outages](../replication/wrong-clock-after-outage.md), only new samples move it. Two nodes share no timeline,
  so they exchange samples when they connect and never again. Each then ignored every correction of its clock until it restarted.
- **Fix:** a node that exchanges heartbeats with nobody forgets the agreed time, as a single node never has one. A node whose peers are
  merely silent keeps it.
- **Test:** the scenario `timer_fires_after_growth_from_one_node_and_a_correction_of_the_clock`. Both seeds pass at e7de0d3 with only this change.
