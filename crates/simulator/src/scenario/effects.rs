//! Tasks, cancellable timers and jobs under random faults, on the script engine. The application checks its own events.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_model::{
    ErrorCode, Token, TransactionId,
    admin::{
        AdminRequest,
        directory::{DeployReply, DirectoryRequest},
    },
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_value::Value;

use super::{Statistics, settings::draw_options};
use crate::{
    Simulation,
    application::{build_application, create_script_engine},
    checker::{Promise, Violation, ensure},
    clients::{Route, TaskId},
    draw_duration,
    faults::{FaultInjector, FaultKind, draw_fault_kinds},
    simulation::PROGRESS_TIMEOUT,
};

const ENTRY_SOURCE: &str = "import { Persistent, getRef } from 'vatline';
    import { createDispatchers } from './effects.ts';
    import { startVisits } from './groups.ts';
    export default class Root extends Persistent {
      setUp() { return createDispatchers(getRef(this), [null, null, null]); }
      startVisits(jobId: string) { return startVisits(this, jobId); }
    }";

/// The most messages that a job sends at once in one vat.
const MAX_JOB_BATCH_SIZE: i64 = 64;

pub fn run_effect_scenario(seed: u64) -> Result<Statistics, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (options, mut fault_kinds) = (draw_options(&mut rng), draw_fault_kinds(&mut rng));
    fault_kinds.retain(|&kind| kind != FaultKind::Deploy);
    tracing::info!(?options, ?fault_kinds, "scenario");
    let transaction = &options.settings.transaction;
    let has_slow_visits = transaction.max_step_cost <= 12 || transaction.max_inline_rounds <= 2;
    // The visits of 24 jobs to 240 members take 288 s at 20 a second.
    let max_extension_count = if has_slow_visits { 4 } else { 0 };
    let can_job_fill_outbox = options.settings.transaction.max_outbox_messages <= MAX_JOB_BATCH_SIZE;
    let mut simulation = Simulation::with_engine(rng.random(), options, create_script_engine);
    let dispatchers = create_dispatchers(&mut simulation)?;

    let (mut injector, mut time, mut steps) =
        (FaultInjector::new(SmallRng::from_rng(&mut rng)), simulation.time(), Vec::new());
    for _ in 0..rng.random_range(3..=8) {
        let length = draw_duration(&mut rng, Duration::from_millis(20), Duration::from_secs(1));
        for _ in 0..rng.random_range(5..=40) {
            let [target, peer] = [(); 2].map(|()| dispatchers[rng.random_range(0..dispatchers.len())]);
            let arguments = [(steps.len() as f64).into(), peer.into(), dispatchers[0].into()];
            let send_time = time + rng.random_range(Duration::ZERO..length);
            steps.push(submit_call(&mut simulation, send_time, target, "runStep", &arguments));
        }
        for &kind in (0..rng.random_range(0..=3)).filter_map(|_| fault_kinds.choose(&mut simulation.rng)) {
            injector.schedule_fault(time + rng.random_range(Duration::ZERO..length), kind);
        }
        time += length + draw_duration(&mut rng, Duration::from_millis(20), Duration::from_secs(3));
    }
    injector.run(&mut simulation, time)?;
    simulation.end_faults();
    for step in steps {
        let wait = |simulation: &mut Simulation| simulation.wait_for_task(step, PROGRESS_TIMEOUT);
        // A full outbox refuses each step that sends to it.
        let response = wait_for_jobs(&mut simulation, if can_job_fill_outbox { max_extension_count } else { 0 }, wait)?;
        if let ResponseBody::Aborted { failure, .. } = response {
            let is_expected = matches!(
                failure.code,
                ErrorCode::TimelineUnavailable | ErrorCode::Overloaded | ErrorCode::ErrorExpired
            );
            ensure!(
                is_expected || failure.message.contains("no effect"),
                Promise::Protocol,
                "a step failed with {failure}"
            );
        }
    }
    // A timer that was set on a clock that was ahead is due only when the other clocks have caught up.
    for node in simulation.cluster.list_nodes() {
        simulation.set_wall_clock_origin(node, simulation.max_wall_clock_origin);
    }
    // The second pass finds the events that follow a complete sequence.
    for _ in 0..2 {
        simulation.run_for(Duration::from_secs(2))?;
        for &dispatcher in &dispatchers {
            let check_events = |simulation: &mut Simulation| {
                while commit_call(simulation, dispatcher, "workOnTasks", &[1.into()])?.as_i64() > Some(0) {}
                let violations = commit_call(simulation, dispatcher, "listViolations", &[])?;
                ensure!(violations.as_array() == Some(&[]), Promise::Progress, "events={}", violations.to_json());
                Ok(())
            };
            wait_for_jobs(&mut simulation, max_extension_count, |simulation| simulation.retry_check(check_events))?;
        }
    }
    Ok(Statistics::collect(&simulation))
}

/// Repeats `wait` after its timeout if at least a batch of messages was delivered meanwhile. Each seed can start 24 jobs, whose
/// visits take over a minute if the settings move each to the background lane.
fn wait_for_jobs<T>(
    simulation: &mut Simulation,
    max_extension_count: u32,
    mut wait: impl FnMut(&mut Simulation) -> Result<T, Violation>,
) -> Result<T, Violation> {
    let count_deliveries = |Simulation { cluster, .. }: &Simulation| -> u64 {
        let reports = cluster.list_nodes().filter_map(|node| cluster.get_report(node));
        reports.map(|report| report.transactions.messages_delivered_total).sum()
    };
    for _ in 0..max_extension_count {
        let min_count = count_deliveries(simulation) + MAX_JOB_BATCH_SIZE as u64;
        match wait(simulation) {
            Err(Violation { promise: Promise::Progress, .. }) if count_deliveries(simulation) >= min_count => {}
            result => return result,
        }
    }
    wait(simulation)
}

fn create_dispatchers(simulation: &mut Simulation) -> Result<Vec<Token>, Violation> {
    let sources = [
        ("app.ts", ENTRY_SOURCE),
        ("effects.ts", include_str!("effects.ts")),
        ("groups.ts", include_str!("groups.ts")),
    ];
    let application = build_application(&sources).expect("the application is valid");
    let deploy = DirectoryRequest::Deploy { id: 0, previous: None, application, options: Default::default() };
    let DeployReply { root, .. } = simulation.request_admin(Route::AnyNode, &AdminRequest::Directory(deploy))?;
    simulation.read_placement()?;
    let mut dispatchers = Vec::new();
    simulation.retry_check(|simulation| {
        commit_call(simulation, root, "", &[])?;
        let created = commit_call(simulation, root, "setUp", &[])?;
        dispatchers = created.as_array().into_iter().flatten().filter_map(Value::as_token).collect();
        Ok(())
    })?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.read_placement()?;
    simulation.generator.add_timelines(dispatchers.iter().map(|dispatcher| dispatcher.reference.timeline));
    Ok(dispatchers)
}

/// Without a `method`, it creates the root.
fn submit_call(
    simulation: &mut Simulation,
    time: Duration,
    target: Token,
    method: &str,
    arguments: &[Value],
) -> TaskId {
    let call = Call {
        kind: if method.is_empty() { CallKind::CreateRoot } else { CallKind::Retained },
        id: TransactionId::Keyed(simulation.rng.random::<u64>().to_string()),
        target,
        method: method.into(),
        arguments: Value::encode_array(arguments).expect("the arguments are valid"),
        acknowledged: Vec::new(),
    };
    simulation.clients.submit_request(time, Route::Leader(target.reference.timeline), RequestBody::Call(call))
}

fn commit_call(
    simulation: &mut Simulation,
    target: Token,
    method: &str,
    arguments: &[Value],
) -> Result<Value, Violation> {
    let task = submit_call(simulation, simulation.time(), target, method, arguments);
    match simulation.wait_for_task(task, PROGRESS_TIMEOUT)? {
        ResponseBody::Committed { result: Some(result), .. } => {
            Ok(Value::decode(&result).expect("the result is valid"))
        }
        body => Err(Violation::new(Promise::Progress, format!("method={method} got response={body:?}"))),
    }
}
