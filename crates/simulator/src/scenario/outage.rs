//! Promise 5: one timeline loses its majority in the middle of traffic, and the others must carry on.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_model::{
    ErrorCode, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Progress},
    },
    client::ResponseBody,
};

use super::{Statistics, is_hot_seed};
use crate::{
    Simulation,
    checker::{OutageProbe, Promise, Violation, check_fault_isolation, ensure},
    clients::Route,
    cluster::{ClusterOptions, Crash},
    workload::{Field, ObjectAddress, Step},
};

/// The time after the loss from which the other timelines must work, and the time that a call may then take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);

pub fn run_outage_scenario(seed: u64) -> Result<Statistics, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut simulation = Simulation::new(rng.random(), ClusterOptions::new(9));
    simulation.deploy(rng.random_range(3..=6))?;
    if is_hot_seed(seed) {
        simulation.generator.concentrate_on_hot_fields();
    }
    let lost_timeline = simulation.generator.draw_timeline();
    let lost_nodes = simulation.move_to_exclusive_majority(lost_timeline)?;

    let start_time = simulation.time();
    for _ in 0..60 {
        simulation.submit_random_program(start_time + rng.random_range(Duration::ZERO..Duration::from_millis(100)));
    }
    simulation.run_for(rng.random_range(Duration::ZERO..Duration::from_millis(100)))?;
    for node in lost_nodes {
        match rng.random_range(0..4) {
            0 => simulation.cluster.crash_node(node, Crash::Process),
            1 => simulation.cluster.crash_node(node, Crash::PowerLoss),
            2 => simulation.cluster.set_paused(node, true),
            _ => simulation.cluster.crash_node_after(node, 1),
        }
    }
    simulation.run_for(RECOVERY_TIMEOUT)?;

    // Calls that need the lost timeline keep arriving, and compete for the same cells as the others.
    simulation.generator.timelines.retain(|&timeline| timeline != lost_timeline);
    let mut tasks = Vec::new();
    for _ in 0..20 {
        let root = simulation.generator.draw_timeline();
        let mut program = simulation.generator.draw_call(root);
        let is_touching_lost_timeline = rng.random_bool(0.3);
        if is_touching_lost_timeline {
            program.steps.retain(|step| !can_throw(step));
            program
                .steps
                .push(Step::Append(Field { object: ObjectAddress { timeline: lost_timeline, index: 0 }, index: 0 }));
        }
        let time = simulation.time() + rng.random_range(Duration::ZERO..Duration::from_millis(500));
        tasks.push((
            program.id,
            is_touching_lost_timeline,
            simulation.clients.submit_call(&simulation.cluster, time, root, &program),
        ));
    }
    // A client needs up to a second to give up on a silent node, and may try both.
    let timeout = RECOVERY_TIMEOUT + Duration::from_secs(2);
    simulation.run_for(timeout + Duration::from_millis(500))?;
    let create_probe = |&(program, is_touching_lost_timeline, task)| {
        let task = simulation.clients.get_task(task);
        let executed_at = task.result.as_ref().filter(|(_, body)| !is_refusal(body)).map(|(time, _)| *time);
        OutageProbe {
            description: format!("{program:?} with lost_timeline={lost_timeline}, result={:?}", task.result),
            is_touching_lost_timeline,
            execution_latency: executed_at.map(|time| time - task.submitted_at),
            refusal_latency: task.unavailable_at.map(|time| time - task.submitted_at),
        }
    };
    check_fault_isolation(&tasks.iter().map(create_probe).collect::<Vec<_>>(), timeout)?;
    simulation.verify()?;
    Ok(Statistics::collect(&simulation))
}

fn can_throw(step: &Step) -> bool {
    match step {
        Step::Select { alternatives, .. } => alternatives.iter().any(can_throw),
        _ => {
            matches!(step, Step::Throw | Step::CallMethodOf(_) | Step::Transfer { .. } | Step::TransferCounters { .. })
        }
    }
}

fn is_refusal(body: &ResponseBody) -> bool {
    matches!(body, ResponseBody::Aborted { failure, .. } if failure.code == ErrorCode::TimelineUnavailable)
}

impl Simulation {
    /// Moves `timeline` so that two of its three nodes share no other vat, and returns those two.
    pub fn move_to_exclusive_majority(&mut self, timeline: TimelineId) -> Result<[NodeId; 2], Violation> {
        let nodes: Vec<NodeId> = self.cluster.list_nodes().collect();
        let is_exclusive = |pair: &[NodeId; 2]| {
            pair[0] < pair[1]
                && !self.clients.placement[1..].iter().any(|replicas| pair.iter().all(|node| replicas.contains(node)))
        };
        let pairs: Vec<_> = nodes
            .iter()
            .flat_map(|&first| nodes.iter().map(move |&second| [first, second]))
            .filter(is_exclusive)
            .collect();
        let pair = *pairs.choose(&mut self.rng).expect("copyset placement leaves pairs of nodes that share no vat");
        let others: Vec<NodeId> = nodes.into_iter().filter(|node| !pair.contains(node)).collect();
        let mut replicas = vec![pair[0], pair[1], *others.choose(&mut self.rng).expect("there is a third node")];
        replicas.rotate_left(self.rng.random_range(0..3));
        self.move_timeline(timeline, &replicas)?;
        Ok(pair)
    }

    /// Runs until `timeline` is on `replicas`.
    pub fn move_timeline(&mut self, timeline: TimelineId, replicas: &[NodeId]) -> Result<(), Violation> {
        let request = AdminRequest::Directory(DirectoryRequest::MoveTimeline { timeline, replicas: replicas.to_vec() });
        self.retry_check(|simulation| {
            let progress: Progress = simulation.request_admin(Route::AnyNode, &request)?;
            ensure!(
                progress.is_complete,
                Promise::Progress,
                "timeline={timeline} has not moved to replicas={replicas:?}"
            );
            Ok(())
        })?;
        self.clients.placement[timeline.0 as usize] = replicas.to_vec();
        Ok(())
    }
}
