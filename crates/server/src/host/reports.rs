//! Collects a report from each shard, and combines them into that of the node.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tokio::sync::oneshot;
use vatline_model::{
    ConnectionId, MemoryBudget,
    admin::{
        record::RecordReport,
        server::{SecretsReport, ServerReport, combine_reports},
    },
    client::{Response, ResponseBody},
};

use super::{Host, Shards};
use crate::{
    process,
    shard::{Notice, ShardReport},
};

/// A collection that a shard has not answered for this long is dropped.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(60);

pub enum Requester {
    Channel(oneshot::Sender<Value>),
    NodeReport(ConnectionId, u64),
    /// With the host's part from the start of the collection, so that every shard has the secrets that it names.
    SecretsReport(ConnectionId, u64, Box<SecretsReport>),
}

struct Collection {
    requester: Requester,
    started_at: Instant,
    shard_count: u8,
    reports: Vec<ShardReport>,
}

pub struct Reports {
    started_at: Instant,
    memory: MemoryBudget,
    /// By ticket.
    collections: BTreeMap<u64, Collection>,
    next_ticket: u64,
}

impl Reports {
    pub fn new(memory: MemoryBudget) -> Self {
        Self { started_at: Instant::now(), memory, collections: BTreeMap::new(), next_ticket: 0 }
    }

    pub fn start_collection(&mut self, shards: &mut impl Shards, requester: Requester) {
        let (ticket, started_at, shard_count) = (self.next_ticket, Instant::now(), shards.get_count());
        self.next_ticket += 1;
        while let Some(oldest) = self.collections.first_entry()
            && oldest.get().started_at + COLLECTION_TIMEOUT < started_at
        {
            oldest.remove();
        }
        self.collections.insert(ticket, Collection { requester, started_at, shard_count, reports: Vec::new() });
        shards.broadcast_notice(|| Notice::GetReport { ticket });
    }
}

impl Host {
    pub(super) fn handle_shard_report(&mut self, ticket: u64, report: ShardReport) {
        let Some(mut collection) = self.reports.collections.remove(&ticket) else { return };
        collection.reports.push(report);
        if collection.reports.len() < usize::from(collection.shard_count) {
            self.reports.collections.insert(ticket, collection);
            return;
        }
        let Collection { requester, mut reports, .. } = collection;
        reports.sort_by_key(|report| report.node.node);
        let (connection, request_id, document) = match requester {
            Requester::Channel(sender) => return drop(sender.send(self.build_node_report(&reports))),
            Requester::NodeReport(connection, request_id) => (connection, request_id, self.build_node_report(&reports)),
            Requester::SecretsReport(connection, request_id, mut secrets) => {
                secrets.outdated_connection_count = self.transport.count_outdated_connections();
                secrets.replaced_token_commit_count =
                    reports.iter().map(|report| report.replaced_token_commit_count).sum();
                secrets.earlier_token_requests_total =
                    reports.iter().map(|report| report.earlier_token_request_count).sum();
                (connection, request_id, json!(secrets))
            }
        };
        self.transport
            .send_response(connection, &Response { request_id, body: ResponseBody::Admin(document.to_string()) });
    }

    /// Returns the report of the layers, with the server's in the field `server`.
    fn build_node_report(&self, reports: &[ShardReport]) -> Value {
        let mut document = json!(combine_reports(reports.iter().map(|report| &report.node)));
        if let Some(archive) = combine_reports(reports.iter().flat_map(|report| &report.archive)) {
            document["archive"] = json!(archive);
        }
        document["record"] = json!(RecordReport::combine(&Vec::from_iter(reports.iter().map(|report| report.record))));
        let mut shard_totals =
            combine_reports(reports.iter().map(|report| &report.server)).expect("a host has a shard");
        self.transport.stage_times.add_to_report(&mut shard_totals.stages);
        document["server"] = json!(ServerReport {
            uptime_seconds: self.reports.started_at.elapsed().as_secs_f64(),
            cpu_seconds_total: process::get_process_cpu_seconds(),
            network_thread_cpu_seconds_total: process::get_thread_cpu_seconds(),
            network_thread_paused_seconds_total: self.paused_time.as_secs_f64(),
            network_thread_run_queue_seconds_total: process::get_thread_run_queue_seconds(),
            resident_memory_bytes: process::get_resident_memory_bytes().unwrap_or(0),
            memory_used_bytes: self.reports.memory.get_used_bytes() as u64,
            memory_limit_bytes: self.reports.memory.get_limit_bytes() as u64,
            transport: self.transport.get_report().clone(),
            ..shard_totals
        });
        document
    }
}
