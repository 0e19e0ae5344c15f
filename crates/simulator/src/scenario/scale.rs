//! A large cluster with many idle timelines. It checks the promises, and that a node's idle cost and the time to fail
//! over do not depend on the size of the cluster.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{NodeId, TimelineId, client::ResponseBody};

use super::Statistics;
use crate::{
    Simulation,
    checker::{Promise, Violation, ensure},
    cluster::{ClusterOptions, Crash},
    simulation::PROGRESS_TIMEOUT,
    workload::{Observation, Step, decode_payload},
};

const TIMELINES_PER_NODE: u32 = 120;
const VATS_PER_CALL: usize = 4;
const MAX_ROOT_COUNT: u32 = 200;
/// In 10 s. Half of the requests use the same few cells, so the rate does not grow with the cluster.
const REQUEST_COUNT: u32 = 1000;
const IDLE_PERIOD: Duration = Duration::from_secs(10);
/// Heartbeats to about a dozen peers. Any work per timeline or per cluster member exceeds it.
const MAX_IDLE_FRAMES_PER_NODE_AND_SECOND: u64 = 80;

/// Creates vats until there are 120 timelines per node, sends traffic while 1% of the nodes crash, and then measures
/// the idle cluster.
pub fn run_scale_scenario(seed: u64, node_count: u32) -> Result<Statistics, Violation> {
    let mut simulation = Simulation::new(seed, ClusterOptions::new(node_count));
    simulation.deploy(MAX_ROOT_COUNT)?;
    let vats = create_vats(&mut simulation, node_count * TIMELINES_PER_NODE)?;
    let creation_time = simulation.time();
    tracing::warn!(?creation_time, vat_count = vats.len(), "created the vats");
    simulation.read_placement()?;
    let sample = vats.choose_multiple(&mut simulation.rng, MAX_ROOT_COUNT as usize).copied();
    simulation.generator.add_timelines(sample);

    for _ in 0..REQUEST_COUNT {
        let time = simulation.time() + simulation.rng.random_range(Duration::ZERO..Duration::from_secs(10));
        simulation.submit_random_program(time);
    }
    for _ in 0..node_count.div_ceil(100) {
        simulation.run_for(Duration::from_millis(500))?;
        let node = NodeId(simulation.rng.random_range(1..=node_count));
        simulation.cluster.crash_node(node, Crash::PowerLoss);
    }
    simulation.run_for(Duration::from_secs(5))?;
    simulation.verify()?;
    tracing::warn!(time = ?simulation.time(), "verified");

    simulation.run_for(IDLE_PERIOD)?;
    let (frame_count, event_count) = (simulation.cluster.network.frame_count(), simulation.cluster.event_count());
    simulation.run_for(IDLE_PERIOD)?;
    let node_seconds = u64::from(node_count) * IDLE_PERIOD.as_secs();
    let frame_rate = (simulation.cluster.network.frame_count() - frame_count) / node_seconds;
    ensure!(
        frame_rate <= MAX_IDLE_FRAMES_PER_NODE_AND_SECOND,
        Promise::Progress,
        "an idle node has frame_rate={frame_rate}"
    );

    let mut statistics = Statistics::collect(&simulation);
    statistics.add_count("scale.timelines", simulation.clients.placement.len() as u64);
    statistics.add_count("scale.creation_ms", creation_time.as_millis() as u64);
    statistics.add_count("scale.idle_frames_per_node_and_second", frame_rate);
    statistics.add_count(
        "scale.idle_events_per_node_and_second",
        (simulation.cluster.event_count() - event_count) / node_seconds,
    );
    Ok(statistics)
}

/// Returns the new vats. `timeline_count` includes the spares that the directory creates ahead of demand.
fn create_vats(simulation: &mut Simulation, timeline_count: u32) -> Result<Vec<TimelineId>, Violation> {
    let (roots, mut vats) = (simulation.generator.list_all_timelines(), Vec::new());
    while simulation
        .cluster
        .get_report(NodeId(1))
        .is_some_and(|report| report.directory.timeline_count < timeline_count.into())
    {
        let submit_call =
            |&root| simulation.submit_call(root, vec![Step::CreateVat { replica_count: None }; VATS_PER_CALL]).1;
        let tasks: Vec<_> = roots.iter().map(submit_call).collect();
        for task in tasks {
            let body = simulation.wait_for_task(task, PROGRESS_TIMEOUT)?;
            let ResponseBody::Committed { result: Some(result), .. } = &body else {
                return Err(Violation::new(Promise::Progress, format!("creating vats gave response={body:?}")));
            };
            for observation in decode_payload::<Vec<Observation>>(result).into_iter().flatten() {
                if let Observation::VatCreated(timeline) = observation {
                    vats.push(timeline);
                }
            }
        }
    }
    Ok(vats)
}
