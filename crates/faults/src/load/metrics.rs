//! Which nodes and timelines take part in the commits of the hot object, as the metrics and an operator request show it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Context;
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::json;
use tokio::{
    sync::watch,
    time::{Instant, MissedTickBehavior, interval, sleep},
};
use vatline_client::{Client, Destination, TimelineId};

use super::{HttpClient, Load};
use crate::{
    history::{MetricSample, Role, get_time, sum_increases},
    operator::retry_until,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// After a fault, links can be suspended for 10 s.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(15);
/// The counter that rises while a node has each role.
const COUNTERS: [(Role, &str); 3] = [
    (Role::Linker, "vatline_transactions_linked_members_total "),
    (Role::Aggregator, "vatline_transactions_aggregated_requests_total "),
    (Role::LinkAcceptor, "vatline_transactions_accepted_batches_total "),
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

/// Returns the aggregators of the busiest timeline, in ascending order.
pub async fn list_aggregators(http: &HttpClient) -> anyhow::Result<Vec<u32>> {
    retry_until(Instant::now() + DISCOVERY_TIMEOUT, async || {
        let mut samples = sample_metrics(http).await;
        sleep(SAMPLE_INTERVAL).await;
        samples.extend(sample_metrics(http).await);
        let mut increases = sum_increases(&samples);
        increases.retain(|(role, _), _| *role == Role::Aggregator);
        // Other timelines can have aggregators for a time, with far fewer requests.
        let highest = *increases.values().max().context("no node is an aggregator")?;
        Ok(increases.into_iter().filter(|(_, increase)| 2 * increase > highest).map(|((_, node), _)| node).collect())
    })
    .await
}

/// Returns the acceptors of the batches of linked members in `timeline`. Only the first two get votes without a fault.
pub async fn list_link_acceptors(client: &Client, timeline: u32) -> anyhow::Result<Vec<u32>> {
    #[derive(Deserialize)]
    struct PreparedAttempt {
        participants: Vec<u32>,
        acceptors: Vec<u32>,
    }
    let request = json!({"transaction": {"list_prepared": {"limit": 1000}}}).to_string();
    retry_until(Instant::now() + DISCOVERY_TIMEOUT, async || {
        let reply = client.send_admin_json(Destination::Leader(TimelineId(timeline)), request.clone()).await?;
        let attempts: Vec<PreparedAttempt> = serde_json::from_str(&reply)?;
        // No other attempt has only one participant.
        let batch = attempts.into_iter().find(|attempt| attempt.participants == [timeline]);
        Ok(batch.with_context(|| format!("timeline={timeline} has no batch of linked members"))?.acceptors)
    })
    .await
}
