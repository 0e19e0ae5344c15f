//! Sums the phase times of each method over all nodes.

use std::{collections::BTreeMap, sync::Arc};

use axum::Extension;
use serde::Serialize;
use serde_json::json;
use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        call_times::{NodeCallTimes, PhaseTotals},
        transaction::TransactionRequest,
    },
};

use crate::{
    response::{ApiResult, Document},
    session::Session,
};

/// Covers every path of one method, since the start of each node.
#[derive(Default, Serialize)]
struct MethodSums {
    failure_count: u64,
    conflict_count: u64,
    buckets: BTreeMap<u64, PhaseTotals>,
}

pub async fn sum_method_times(session: Extension<Arc<Session>>) -> ApiResult {
    let mut nodes = session.cluster.list_node_ids().await?;
    let request = AdminRequest::Transaction(TransactionRequest::GetCallTimes);
    let replies = session.cluster.ask_nodes::<NodeCallTimes>(nodes.clone(), &request).await;
    nodes.retain(|node| !replies.contains_key(node));
    let mut methods = BTreeMap::<_, MethodSums>::new();
    for times in replies.values().flat_map(|reply| &reply.methods) {
        let sums = methods.entry(format!("{}.{}", times.class, times.method)).or_default();
        sums.failure_count += times.counts.failure_count;
        sums.conflict_count += times.counts.conflict_count;
        times.buckets.iter().for_each(|(bound, totals)| sums.buckets.entry(*bound).or_default().add_totals(totals));
    }
    let processes = Vec::from_iter(replies.iter().map(|(node, reply)| format!("{node}:{:x}", reply.incarnation)));
    let nodes: Vec<_> = NodeId::list_hosts(&nodes);
    Ok(Document::new(&json!({"methods": methods, "processes": processes.join(","), "unreachable_nodes": nodes})))
}
