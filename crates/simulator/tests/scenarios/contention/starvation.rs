//! Every call and every timer ends while other calls keep using its objects. The application is `market.ts`.

use std::time::Duration;

use rand::Rng;
use vatline_model::{
    Token, TransactionId,
    admin::{
        AdminRequest,
        directory::{DeployReply, DirectoryRequest},
    },
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    application::{build_application, create_script_engine},
    checker::Violation,
    clients::{Route, TaskId},
    cluster::{ClusterOptions, Processor, ProcessorCosts},
    measure_seeds,
};
use vatline_value::Value;

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

struct Market {
    simulation: Simulation,
    catalogs: Vec<Token>,
    buyers: Vec<Token>,
    /// The latest call of each buyer.
    tasks: Vec<Option<TaskId>>,
    /// That of each request. The client repeats a call with the same id after it.
    timeout_ms: u32,
}

impl Market {
    fn start(seed: u64, buyer_count: usize) -> Result<Self, Violation> {
        let mut simulation = Simulation::with_engine(seed, ClusterOptions::new(3), create_script_engine);
        simulation.clients.use_real_timeouts();
        let application = build_application(&[("app.ts", include_str!("market.ts"))]).unwrap();
        let deploy = DirectoryRequest::Deploy { id: 0, previous: None, application, options: Default::default() };
        let DeployReply { root, .. } = simulation.request_admin(Route::AnyNode, &AdminRequest::Directory(deploy))?;
        simulation.read_placement()?;
        let tasks = vec![None; buyer_count];
        let mut market = Self { simulation, catalogs: Vec::new(), buyers: Vec::new(), tasks, timeout_ms: 10_000 };
        market.commit_call(root, "", &[])?;
        let mut create_objects = |method, count| -> Result<Vec<Token>, Violation> {
            (0..count).map(|_| Ok(market.commit_call(root, method, &[])?.as_token().unwrap())).collect()
        };
        let objects = (create_objects("createCatalog", 2)?, create_objects("createBuyer", buyer_count)?);
        (market.catalogs, market.buyers) = objects;
        market.simulation.run_for(SECOND)?;
        market.simulation.read_placement()?;
        Ok(market)
    }

    fn set_sync_delay(&mut self, sync_delay: Duration) {
        let cluster = &mut self.simulation.cluster;
        cluster.list_nodes().for_each(|node| cluster.get_machine(node).sync_delay = sync_delay);
    }

    /// Without a `method`, it creates the root.
    fn submit_call(&mut self, target: Token, method: &str, arguments: &[Value]) -> TaskId {
        let call = Call {
            kind: if method.is_empty() { CallKind::CreateRoot } else { CallKind::Retained },
            id: TransactionId::Keyed(self.simulation.rng.random::<u64>().to_string()),
            target,
            method: method.into(),
            arguments: Value::encode_array(arguments).unwrap(),
            acknowledged: Vec::new(),
        };
        let (time, body) = (self.simulation.time(), RequestBody::TimedCall { call, timeout_ms: self.timeout_ms });
        self.simulation.clients.submit_request(time, Route::Leader(target.reference.timeline), body)
    }

    fn commit_call(&mut self, target: Token, method: &str, arguments: &[Value]) -> Result<Value, Violation> {
        let task = self.submit_call(target, method, arguments);
        match self.simulation.wait_for_task(task, TIMEOUT)? {
            ResponseBody::Committed { result: Some(result), .. } => Ok(Value::decode(&result).unwrap()),
            body => panic!("method={method} got response={body:?}"),
        }
    }

    /// Each buyer calls `method` in a closed loop. Returns the longest time for which a call has been unanswered.
    fn run_buyers(
        &mut self,
        duration: Duration,
        method: &str,
        draw_argument: impl Fn(&mut Self) -> Value,
    ) -> Result<Duration, Violation> {
        let (start_time, mut max_latency) = (self.simulation.time(), Duration::ZERO);
        while self.simulation.time() < start_time + duration {
            for index in 0..self.buyers.len() {
                if let Some(task) = self.tasks[index].map(|task| self.simulation.clients.get_task(task)) {
                    max_latency = max_latency.max(self.simulation.time() - task.submitted_at.max(start_time));
                    let Some((_, body)) = &task.result else { continue };
                    let is_expected = match body {
                        ResponseBody::Aborted { failure, .. } => failure.message.contains("insufficient funds"),
                        body => matches!(body, ResponseBody::Committed { .. }),
                    };
                    assert!(is_expected, "response={body:?}");
                }
                let argument = draw_argument(self);
                self.tasks[index] = Some(self.submit_call(self.buyers[index], method, &[argument]));
            }
            self.simulation.run_for(Duration::from_millis(1))?;
        }
        Ok(max_latency)
    }
}

#[test]
fn call_keeps_its_age_through_repeats_after_timeouts() -> TestResult {
    let mut market = Market::start(1, 24)?;
    market.set_sync_delay(Duration::from_millis(20));
    market.timeout_ms = 500;
    let max_latency = market.run_buyers(30 * SECOND, "postponeClosings", |market| {
        let (first_index, count) = (market.simulation.rng.random_range(0..2), market.simulation.rng.random_range(1..3));
        Value::Array((0..count).map(|offset| market.catalogs[(first_index + offset) % 2].into()).collect())
    })?;
    assert!(max_latency < 10 * SECOND, "max_latency={max_latency:?}");
    Ok(())
}

impl Market {
    fn start_for_agents(seed: u64, clients_per_buyer: usize, timeout_ms: u32) -> Result<Self, Violation> {
        let mut market = Self::start(seed, 9)?;
        market.buyers = market.buyers.repeat(clients_per_buyer);
        market.tasks.resize(market.buyers.len(), None);
        Ok(Self { timeout_ms, ..market })
    }

    /// Calls `buyThroughAgent` with the catalog and four agents for `duration`, and returns the number of commits.
    fn buy_through_agents(&mut self, duration: Duration) -> Result<u64, Violation> {
        let tokens = self.catalogs[..1].iter().chain(&self.buyers[..4]);
        let objects = Value::Array(tokens.map(|&token| token.into()).collect());
        let sum_commits =
            |market: &Self| sum_reports(&market.simulation, None, |report| report.cross_timeline_commits_total);
        let initial_count = sum_commits(self);
        self.run_buyers(duration, "buyThroughAgent", |_| objects.clone())?;
        Ok(sum_commits(self) - initial_count)
    }
}

/// Returns the commits of 72 clients in 4 s after a first second.
fn count_commits(timeout_ms: u32) -> Result<u64, Violation> {
    let mut market = Market::start_for_agents(1, 8, timeout_ms)?;
    market.set_sync_delay(Duration::from_millis(20));
    market.buy_through_agents(SECOND)?;
    market.buy_through_agents(4 * SECOND)
}

/// The hot value selects an agent in another vat, so a call needs up to four attempts of about 90 ms.
#[test]
fn calls_that_are_repeated_after_short_timeouts_keep_their_commit_rate() -> TestResult {
    let expected_count = count_commits(10_000)?;
    for timeout_ms in [100, 150, 250] {
        let commit_count = count_commits(timeout_ms)?;
        assert!(
            expected_count > 500 && commit_count * 10 > expected_count * 8,
            "timeout_ms={timeout_ms} commit_count={commit_count} expected_count={expected_count}"
        );
    }
    Ok(())
}

/// Returns the commits per second of 261 clients on saturated nodes: before a pause of the catalog's leader, and in the 8 s after it.
fn measure_rates_around_pause(seed: u64) -> Result<[u64; 2], Violation> {
    let mut market = Market::start_for_agents(seed, 29, 100)?;
    market.set_sync_delay(Duration::from_millis(5));
    let Simulation { cluster, clients, rng, .. } = &mut market.simulation;
    cluster.are_requests_pipelined = true;
    for node in cluster.list_nodes() {
        let processor = Processor::new(rng.random(), cluster.time());
        cluster.get_machine(node).processor.insert(processor).costs = ProcessorCosts::for_large_machine(8);
    }
    let leader = clients.placement[market.catalogs[0].reference.timeline.0 as usize][0];
    market.buy_through_agents(SECOND)?;
    let initial_rate = market.buy_through_agents(SECOND)?;
    market.simulation.cluster.set_paused(leader, true);
    let paused_rate = market.buy_through_agents(SECOND)?;
    assert!(paused_rate < initial_rate / 2, "the pause has no effect: paused_rate={paused_rate}");
    market.buy_through_agents(2 * SECOND)?;
    market.simulation.cluster.set_paused(leader, false);
    Ok([initial_rate, market.buy_through_agents(8 * SECOND)? / 8])
}

#[test]
fn calls_with_short_timeouts_regain_their_commit_rate_after_a_pause() {
    let rates = measure_seeds(1..5, |seed| measure_rates_around_pause(seed).unwrap());
    let [before, after] = [0, 1].map(|index| rates.iter().map(|rates| rates[index]).sum::<u64>() / 4);
    assert!(before > 400 && after * 10 > before * 6, "rates={rates:?}");
}

#[test]
fn stream_keeps_its_mirror_on_slow_disks() -> TestResult {
    for sync_delay in [300, 900, 1600].map(Duration::from_millis) {
        let mut market = Market::start(1, 12)?;
        market.set_sync_delay(sync_delay);
        let count_streams =
            |market: &Market| sum_reports(&market.simulation, None, |report| report.opened_streams_total);
        market.run_buyers(40 * sync_delay, "buyRight", |market| market.catalogs[0].into())?;
        let initial_count = count_streams(&market);
        let max_latency = market.run_buyers(80 * sync_delay, "buyRight", |market| market.catalogs[0].into())?;
        let stream_counts = [initial_count, count_streams(&market)];
        assert!(
            initial_count > 0 && stream_counts[1] == initial_count && max_latency < 13 * sync_delay,
            "sync_delay={sync_delay:?} stream_counts={stream_counts:?} max_latency={max_latency:?}"
        );
    }
    Ok(())
}

#[test]
fn due_timer_fires_while_aborting_calls_keep_cancelling_it() -> TestResult {
    let mut market = Market::start(1, 32)?;
    market.set_sync_delay(Duration::from_millis(5));
    let catalog = market.catalogs[0];
    market.commit_call(catalog, "postponeClosing", &[500.into()])?;
    market.run_buyers(SECOND, "cancelAndThrow", |_| catalog.into())?;
    assert!(sum_reports(&market.simulation, None, |report| report.aborts_total) > 100);
    assert_eq!(sum_reports(&market.simulation, None, |report| report.messages_delivered_total), 1);
    assert_eq!(market.commit_call(catalog, "checkClosed", &[])?, true.into());
    Ok(())
}
