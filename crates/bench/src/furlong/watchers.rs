//! Live queries beside the mix: of the hot catalog's totals, and of the state of rights.
//!
//! The latency of an update runs from the acknowledgement of the oldest sale that it newly shows.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde_json::{Value as Json, json};
use tokio::{
    runtime::{Builder, Runtime},
    sync::Semaphore,
};
use vatline_client::{Client, ClientConfig, Watch};

use super::data_set::DataSet;
use crate::{
    cluster::{RETRY_TIMEOUT, parse_integer},
    statistics::Latencies,
    violations::Violations,
};

const MAX_STARTING_COUNT: usize = 1024;
const THREAD_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct WatchOptions {
    /// Live queries of the hot catalog.
    #[arg(long = "hot-watchers", default_value_t = 0, conflicts_with_all = ["run_id", "catalog"])]
    pub hot_watcher_count: usize,
    /// Live queries of one right each.
    #[arg(long = "watchers", default_value_t = 0, conflicts_with_all = ["run_id", "catalog"])]
    pub watcher_count: usize,
    /// The clients over which the live queries are spread. Equal ones share a request within a client, as in an HTTP gateway.
    #[arg(long = "watch-clients", default_value_t = 9, value_parser = clap::value_parser!(u16).range(1..))]
    pub client_count: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    HotCatalog,
    Right(usize),
}

/// When each sale was acknowledged, by its number among the sales of its subject.
pub type SaleTimes = Mutex<FxHashMap<(Subject, i64), Instant>>;
/// The number of sales in each value, with its time of arrival.
type Updates = Arc<Mutex<Vec<(i64, Instant)>>>;

pub struct Watchers {
    runtime: Runtime,
    watchers: Vec<(Subject, Updates)>,
    pub sale_times: Arc<SaleTimes>,
}

impl Watchers {
    /// Returns when each has its first value, or `None` if there are none.
    pub fn start(config: &ClientConfig, data_set: &DataSet, options: WatchOptions) -> Result<Option<Self>> {
        let WatchOptions { hot_watcher_count, watcher_count, client_count } = options;
        if hot_watcher_count + watcher_count == 0 {
            return Ok(None);
        }
        let runtime = Builder::new_multi_thread().worker_threads(THREAD_COUNT).enable_all().build()?;
        let clients: Vec<_> = (0..client_count).map(|_| Client::new(config.clone())).collect::<Result<_, _>>()?;
        let rights = (0..watcher_count).map(|index| Subject::Right(index % data_set.rights.len()));
        let (starting, mut watchers) = (Arc::new(Semaphore::new(MAX_STARTING_COUNT)), Vec::new());
        for (subject, client) in rights.chain(vec![Subject::HotCatalog; hot_watcher_count]).zip(clients.iter().cycle())
        {
            let (target, method, count_index) = match subject {
                Subject::HotCatalog => (data_set.catalogs[data_set.layout.get_hot_vat()], "getTotals", 0),
                Subject::Right(right) => (data_set.rights[right], "getState", 2),
            };
            let updates = Updates::default();
            runtime.spawn(record_updates(
                client.watch(target, method, &[])?,
                count_index,
                starting.clone(),
                updates.clone(),
            ));
            watchers.push((subject, updates));
        }
        let watchers = Self { runtime, watchers, sale_times: Arc::default() };
        let late_count = watchers.wait_for_counts(|_| 0);
        ensure!(late_count == 0, "watcher_count={late_count} got no value within timeout={RETRY_TIMEOUT:?}");
        Ok(Some(watchers))
    }

    /// Checks that each watcher gets the last sale and never goes back, and returns the latencies.
    pub fn finish(self, violations: &mut Violations) -> Json {
        let (sale_times, mut last_counts) = (self.sale_times.lock(), FxHashMap::default());
        for &(subject, count) in sale_times.keys() {
            last_counts.entry(subject).and_modify(|last| *last = count.max(*last)).or_insert(count);
        }
        let late_count = self.wait_for_counts(|subject| last_counts.get(&subject).copied().unwrap_or(0));
        violations.check_equal("missing_update", ("watcher_count", self.watchers.len()), 0, late_count);
        let [mut hot_latencies, mut other_latencies] = [Latencies::default(), Latencies::default()];
        for (subject, updates) in &self.watchers {
            let latencies = if *subject == Subject::HotCatalog { &mut hot_latencies } else { &mut other_latencies };
            for &[(previous_count, _), (count, time)] in updates.lock().array_windows() {
                if count < previous_count {
                    violations
                        .record("older_update", format!("{subject:?}: sale_count={count} follows {previous_count}"));
                } else if count > previous_count
                    && let Some(&answer_time) = sale_times.get(&(*subject, previous_count + 1))
                {
                    latencies.record(Some(time.saturating_duration_since(answer_time)));
                }
            }
        }
        self.runtime.shutdown_background();
        json!({"hot_catalog": hot_latencies.compute_percentiles(), "right": other_latencies.compute_percentiles()})
    }

    /// Returns the number of watchers that do not reach their count in time.
    fn wait_for_counts(&self, get_count: impl Fn(Subject) -> i64) -> usize {
        let is_late = |(subject, updates): &&(Subject, Updates)| {
            updates.lock().last().is_none_or(|last| last.0 < get_count(*subject))
        };
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let late_count = self.watchers.iter().filter(is_late).count();
            if late_count == 0 || Instant::now() >= deadline {
                return late_count;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

async fn record_updates(
    mut watch: Watch,
    count_index: usize,
    starting: Arc<Semaphore>,
    updates: Updates,
) -> Result<()> {
    let mut permit = Some(starting.acquire().await?);
    loop {
        match watch.next_result().await {
            Err(error) if error.is_retryable() => continue,
            result => updates.lock().push((parse_integer(&result?[count_index])?, Instant::now())),
        }
        permit.take();
    }
}
