//! Streams whose sequencer or mirror answers probes, and still cannot do its work.

use std::time::Duration;

use crate::{stream_faults::*, streams::*, support::*};

#[test]
fn sequencer_that_reaches_only_one_participant_leaves_no_lock_there() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let buyer = get_buyer(0);
    submit_calls(&mut simulation, 100, MILLISECOND / 2, |index| {
        let root = get_buyer(index % 2);
        (root, vec![append(root, index), append(HOT, 0)])
    });
    simulation.run_for(25 * MILLISECOND)?;
    wait_for_batch(&mut simulation)?;
    for sequencer_node in get_replicas(&simulation, HOT) {
        for other in [
            get_replicas(&simulation, DIRECTORY),
            get_replicas(&simulation, get_buyer(1)),
            list_mirror_nodes(&simulation),
        ]
        .concat()
        {
            simulation.cluster.network.block_link(sequencer_node, other);
            simulation.cluster.network.block_link(other, sequencer_node);
        }
    }
    simulation.run_for(5 * SECOND)?;
    let tasks = submit_calls(&mut simulation, 100, Duration::ZERO, |index| (buyer, vec![append(buyer, index)]));
    expect_commits_within(&mut simulation, &tasks, 3 * SECOND)?;
    simulation.cluster.network.heal();
    simulation.verify()
}

#[test]
fn stalling_leader_of_the_mirror_is_replaced() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let node = list_mirror_nodes(&simulation)[0];
    let tasks = submit_purchases(&mut simulation, 2000, 10 * MILLISECOND);
    for _ in 0..100 {
        for (is_paused, duration_ms) in [(true, 190), (false, 10)] {
            simulation.cluster.set_paused(node, is_paused);
            simulation.run_for(duration_ms * MILLISECOND)?;
        }
    }
    expect_commits_within(&mut simulation, &tasks[1500..], 100 * MILLISECOND)?;
    verify_purchases(&mut simulation)
}
