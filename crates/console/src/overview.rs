//! Samples the whole cluster, and keeps the history for the charts.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, SystemTime},
};

use futures_util::future::join_all;
use serde::Serialize;
use serde_json::{Value as Json, json};
use tokio::time::timeout;
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest, NodeStatus},
        transaction::{DeadLetterCount, TransactionRequest},
    },
};

use crate::{
    activity::{Activity, NodeReport, Rates},
    cluster::Cluster,
    response::{ApiResult, Document},
};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A sample sends three requests to each node, so the serving node sends at most 300 per second in any cluster.
const SAMPLE_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
const MAX_HISTORY_LENGTH: usize = 300;
const MAX_HOT_OBJECT_COUNT: usize = 10;
const CLASS_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Serialize)]
struct HistoryPoint {
    time_ms: u64,
    rates: Rates,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    prepared_count: u64,
}

#[derive(Serialize)]
struct HotObject {
    timeline: TimelineId,
    object: String,
    class: Option<String>,
    fields: Vec<String>,
    transaction_count: u64,
    transactions_per_second: u64,
}

#[derive(Default)]
pub struct Sampler {
    node_count: u32,
    reports: BTreeMap<NodeId, NodeReport>,
    history: VecDeque<HistoryPoint>,
    hot_objects: Vec<HotObject>,
}

impl Sampler {
    pub fn get_interval(&self) -> Duration {
        MIN_SAMPLE_INTERVAL.max(SAMPLE_INTERVAL_PER_NODE * self.node_count)
    }

    pub async fn take_sample(&mut self, cluster: &Cluster) -> ApiResult {
        let status: ClusterStatus = cluster.ask_directory(DirectoryRequest::GetStatus).await?;
        self.node_count = status.nodes.len() as u32;
        let reachable = Vec::from_iter(status.nodes.iter().filter(|node| node.is_reachable).map(|node| node.member.id));
        let reports = cluster.ask_nodes(reachable, &AdminRequest::GetNodeReport).await;
        let request = AdminRequest::Transaction(TransactionRequest::CountDeadLetters);
        let shards =
            Vec::from_iter(status.nodes.iter().filter(|node| node.is_reachable).flat_map(NodeStatus::iter_shards));
        let counts = cluster.ask_nodes::<DeadLetterCount>(shards.clone(), &request).await;
        let mut dead_letters: DeadLetterCount = counts.values().copied().sum();
        dead_letters.is_partial |= counts.len() < shards.len() || status.leaderless_timeline_count > 0;
        let activities: BTreeMap<NodeId, Activity> = (reports.iter())
            .filter_map(|(node, report)| Some((*node, Activity::from_reports(self.reports.get(node)?, report)?)))
            .collect();
        self.reports = reports;

        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if !activities.is_empty() {
            let mut total = Activity::default();
            activities.values().for_each(|activity| total.add_activity(activity));
            if self.history.len() == MAX_HISTORY_LENGTH {
                self.history.pop_front();
            }
            self.history.push_back(HistoryPoint {
                time_ms,
                rates: total.rates,
                p50_ms: total.estimate_latency_ms(0.5),
                p99_ms: total.estimate_latency_ms(0.99),
                prepared_count: status.prepared_count,
            });
        }
        self.update_hot_objects(cluster).await;

        let nodes = status.nodes.iter().map(|node| self.describe_node(node, activities.get(&node.member.id)));
        Ok(Document::new(&json!({
            "serving_node": cluster.node,
            "time_ms": time_ms,
            "interval_ms": self.get_interval().as_millis() as u64,
            "deploy": status.deploy,
            "is_closed": status.is_closed,
            "is_archive_failing": status.record.is_archive_failing,
            "migration_state": status.migration_state,
            "lost_timelines": status.lost_timelines,
            "cut_links": status.cut_links,
            "nodes": nodes.collect::<Json>(),
            "timeline_count": status.timeline_count,
            "unavailable_timelines": status.unavailable_timelines,
            "under_replicated_timelines": status.under_replicated_timelines,
            "leaderless_timeline_count": status.leaderless_timeline_count,
            "moving_timeline_count": status.moving_timeline_count,
            "prepared_count": status.prepared_count,
            "oldest_prepare_age_ms": status.oldest_prepare_age_ms,
            "dead_letters": dead_letters,
            "hot_objects": self.hot_objects,
            "history": self.history,
        })))
    }

    fn describe_node(&self, node: &NodeStatus, activity: Option<&Activity>) -> Json {
        json!({
            "id": node.member.id,
            "address": node.member.peer_address,
            "failure_domain": node.member.failure_domain,
            "state": node.state,
            "is_reachable": node.is_reachable,
            "degradation": node.degradation,
            "withheld_timeline_count": node.withheld_timelines.len() + node.diverged_timelines.len(),
            "replica_count": node.replica_count,
            "affected_timelines": node.affected_timelines,
            "version": node.version,
            "leader_count": node.leader_count,
            "deploy": node.deploy,
            "memory_bytes": self.reports.get(&node.member.id).map(|report| report.server.resident_memory_bytes),
            "commits_per_second":
                activity.map(|activity| activity.rates.single_timeline_commits + activity.rates.cross_timeline_commits),
            "p99_ms": activity.and_then(|activity| activity.estimate_latency_ms(0.99)),
            "cpu_core_count": activity.map(|activity| activity.cpu_core_count),
        })
    }

    /// Groups the contended cells of the latest reports by object, the busiest first.
    async fn update_hot_objects(&mut self, cluster: &Cluster) {
        let mut objects = BTreeMap::new();
        for cell in self.reports.values().flat_map(|report| &report.transactions.contended_cells) {
            let object = objects.entry((cell.timeline, &cell.object)).or_insert_with(|| HotObject {
                timeline: cell.timeline,
                object: cell.object.clone(),
                class: None,
                fields: Vec::new(),
                transaction_count: 0,
                transactions_per_second: 0,
            });
            // The cells of one row share a count.
            object.transaction_count = object.transaction_count.max(cell.transaction_count);
            object.transactions_per_second = object.transactions_per_second.max(cell.transactions_per_second);
            let field = if cell.field.is_empty() { "(header or entry)" } else { &cell.field };
            if !object.fields.iter().any(|known| known == field) {
                object.fields.push(field.to_owned());
            }
        }
        for previous in &self.hot_objects {
            if let Some(object) = objects.get_mut(&(previous.timeline, &previous.object)) {
                object.class.clone_from(&previous.class);
            }
        }
        let mut objects: Vec<_> = objects.into_values().collect();
        objects.sort_by_key(|object| std::cmp::Reverse((object.transactions_per_second, object.transaction_count)));
        objects.truncate(MAX_HOT_OBJECT_COUNT);

        let unnamed = objects.iter_mut().filter(|object| object.class.is_none() && !object.object.is_empty());
        let lookups = unnamed.map(async |object| {
            let description = cluster.inspect_object(object.timeline, &object.object, None).await;
            object.class = description.ok().and_then(|description| Some(description["class"].as_str()?.to_owned()));
        });
        // An object without a class is looked up again in the next sample.
        let _ = timeout(CLASS_LOOKUP_TIMEOUT, join_all(lookups)).await;
        self.hot_objects = objects;
    }
}
