//! Which nodes take part in the commits of the hot objects, as the metrics show it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Context;
use futures_util::future::join_all;
use tokio::{
    sync::watch,
    time::{Instant, MissedTickBehavior, interval, sleep},
};

use super::{HttpClient, Load};
use crate::{
    history::{MetricSample, Role, get_time, sum_increases},
    operator::retry_until,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(15);
/// The counter that rises while a node has each role.
const COUNTERS: [(Role, &str); 4] = [
    (Role::Sequencer, "vatline_transactions_batch_members_total "),
    (Role::Mirror, "vatline_transactions_mirrored_batches_total "),
    (Role::Relay, "vatline_transactions_aggregated_requests_total "),
    (Role::Witness, "vatline_transactions_closed_streams_total "),
];

impl Load {
    /// Samples every node until `is_stopped`, if the load has a `hot_rate`.
    pub async fn observe_metrics(&self, is_stopped: watch::Receiver<bool>) -> Vec<MetricSample> {
        let (mut samples, mut ticks) = (Vec::new(), interval(SAMPLE_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.options.hot_rate > 0 && !*is_stopped.borrow() {
            ticks.tick().await;
            samples.extend(sample_metrics(&self.http).await);
        }
        samples
    }
}

/// Returns the samples of the nodes that answer, in order of time.
async fn sample_metrics(http: &HttpClient) -> Vec<MetricSample> {
    let sample_node = async |node| {
        let text = http.read_metrics(node, SAMPLE_INTERVAL).await.ok()?;
        let read_counter = |&(role, name): &(Role, &str)| {
            Some((role, text.lines().find_map(|line| line.strip_prefix(name))?.parse().ok()?))
        };
        let totals: BTreeMap<_, _> = COUNTERS.iter().filter_map(read_counter).collect();
        Some(MetricSample { time: get_time(), node, totals })
    };
    let mut samples: Vec<_> = join_all(http.list_nodes().map(sample_node)).await.into_iter().flatten().collect();
    samples.sort_by_key(|sample| sample.time);
    samples
}

/// Returns the nodes that have `role` now, in ascending order.
pub async fn list_nodes_with_role(http: &HttpClient, role: Role) -> anyhow::Result<Vec<u32>> {
    retry_until(Instant::now() + DISCOVERY_TIMEOUT, async || {
        let mut samples = sample_metrics(http).await;
        sleep(SAMPLE_INTERVAL).await;
        samples.extend(sample_metrics(http).await);
        let mut increases = sum_increases(&samples);
        increases.retain(|(other, _), _| *other == role);
        // Other timelines can have a stream or relays for a time, with far less traffic.
        let highest = *increases.values().max().with_context(|| format!("no node has role={role:?}"))?;
        Ok(increases.into_iter().filter(|(_, increase)| 2 * increase > highest).map(|((_, node), _)| node).collect())
    })
    .await
}
