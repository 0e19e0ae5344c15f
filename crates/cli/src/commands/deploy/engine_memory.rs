//! Refuses an application whose loaded copies would fill the memory of a node. No pressure can free them.

use anyhow::{anyhow, ensure};
use vatline_client::Client;
use vatline_model::{
    DeployNumber, Engine, Lane, NodeId,
    admin::{AdminRequest, directory::Application, server::ServerReport},
};
use vatline_script::ScriptEngine;

use crate::{
    allocator::get_allocated_bytes,
    options::{ask_nodes, explain_error},
};

#[derive(serde::Deserialize)]
struct NodeReport {
    server: ServerReport,
}

/// Returns the heap that one loaded copy of `application` takes, by the measure that a node's budget uses.
fn measure_engine_bytes(application: &Application) -> anyhow::Result<u64> {
    let (initial_bytes, mut engine) = (get_allocated_bytes(), ScriptEngine::new(Lane::Background));
    engine.allow_slow_loads();
    engine.install_deploy(DeployNumber(1), &application.bundle).map_err(|failure| anyhow!(failure.message))?;
    Ok(get_allocated_bytes().saturating_sub(initial_bytes).max(engine.get_heap_bytes()) as u64)
}

/// Fails unless a copy for each shard, and one for a long call, fit half of the budget of each node that answers.
pub async fn check_engine_memory(client: &Client, application: &Application) -> anyhow::Result<()> {
    let engine_bytes = measure_engine_bytes(application)?;
    let compute_required_bytes = |shard_count: u64| 2 * (shard_count + 1) * engine_bytes;
    if compute_required_bytes(NodeId::MAX_SHARD_COUNT.into())
        <= vatline_server::config::Config::MIN_MEMORY_LIMIT_BYTES as u64
    {
        return Ok(());
    }
    let nodes = client.list_members().await.map_err(explain_error)?.list_node_ids();
    let requests =
        nodes.into_iter().filter(|node| node.shard_index() == 0).map(|node| (node, AdminRequest::GetNodeReport));
    for (node, report) in ask_nodes::<NodeReport>(client, requests).await {
        let Ok(NodeReport { server: ServerReport { shard_cpu_seconds, memory_limit_bytes, .. } }) = report else {
            continue;
        };
        let shard_count = shard_cpu_seconds.len() as u64;
        let required_bytes = compute_required_bytes(shard_count);
        // A limit of 0 means that the node does not report one.
        ensure!(
            memory_limit_bytes == 0 || required_bytes <= memory_limit_bytes,
            "the application takes engine_bytes={engine_bytes} on each shard, which is too much for node {node} with \
             shard_count={shard_count} and memory_limit_bytes={memory_limit_bytes}. Nothing was deployed. Raise its \
             memory_limit_bytes above {required_bytes}, or deploy less code"
        );
    }
    Ok(())
}
