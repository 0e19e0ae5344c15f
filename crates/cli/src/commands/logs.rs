//! `vatline logs`: the console output that the nodes keep in memory, merged by time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::Serialize;
use tokio::sync::watch;
use vatline_client::Client;
use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        server::{ConsoleRecord, ServerRequest},
    },
};

use crate::{
    options::{ClusterOptions, ask_nodes, explain_error, list_host_ids},
    output::{escape_control_characters, format_wall_time, print_json, print_stream_line},
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MEMBER_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep printing new lines. With --json, each is one JSON line.
    #[arg(short = 'f', long = "follow")]
    is_following: bool,
    /// Start with the last COUNT lines.
    #[arg(short = 'n', long = "lines", value_name = "COUNT", default_value_t = 200)]
    line_count: usize,
    /// Read only this node.
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Serialize)]
struct NodeRecord {
    node: NodeId,
    #[serde(flatten)]
    record: ConsoleRecord,
}

pub async fn run(Arguments { is_following, mut line_count, node, cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    let nodes = match node {
        Some(id) => vec![NodeId(id)],
        None => list_host_ids(&client).await?,
    };
    let (node_sender, nodes) = watch::channel(nodes);
    if is_following && node.is_none() {
        tokio::spawn(follow_members(client.clone(), node_sender));
    }
    let (mut next_sequences, mut failed_nodes) = (BTreeMap::new(), BTreeSet::new());
    loop {
        let requests = nodes.borrow().clone().into_iter().map(|node| {
            let first_sequence = next_sequences.get(&node).copied().unwrap_or(0);
            (node, AdminRequest::Server(ServerRequest::ReadConsole { first_sequence }))
        });
        let mut records = Vec::new();
        for (replying_node, reply) in ask_nodes::<Vec<ConsoleRecord>>(&client, requests).await {
            match reply {
                Ok(reply) => {
                    failed_nodes.remove(&replying_node);
                    next_sequences.extend(reply.last().map(|record| (replying_node, record.sequence + 1)));
                    records.extend(reply.into_iter().map(|record| NodeRecord { node: replying_node, record }));
                }
                Err(error) if node.is_some() && !is_following => return Err(explain_error(error)),
                Err(error) if failed_nodes.insert(replying_node) => eprintln!("warning: node {replying_node}: {error}"),
                Err(_) => {}
            }
        }
        records.sort_by_key(|line| line.record.wall_time_ms);
        let records = &records[records.len().saturating_sub(line_count)..];
        if cluster.is_json && !is_following {
            return print_json(&records);
        }
        for line in records {
            print_stream_line(if cluster.is_json {
                serde_json::to_string(line)?
            } else {
                format_record(&line.record)
            })?;
        }
        if !is_following {
            return Ok(());
        }
        line_count = usize::MAX;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Sends the hosts whenever the directory confirms them. Its outage does not delay the output.
async fn follow_members(client: Client, node_sender: watch::Sender<Vec<NodeId>>) {
    loop {
        tokio::time::sleep(MEMBER_POLL_INTERVAL).await;
        if let Ok(nodes) = client.list_node_ids().await {
            node_sender.send_replace(nodes.into_iter().filter(|node| node.shard_index() == 0).collect());
        }
    }
}

/// Indents further lines, so that application text cannot imitate another record.
pub fn format_record(record: &ConsoleRecord) -> String {
    let ConsoleRecord { wall_time_ms, level, timeline, object, class_name, call_id, text, .. } = record;
    let id = call_id.as_ref().map(|id| format!(" id={id:?}")).unwrap_or_default();
    let (time, text) = (format_wall_time(*wall_time_ms), text.replace('\n', "\n    "));
    escape_control_characters(&format!("{time} {level:<5} {class_name} {timeline}/{object}{id}: {text}"))
}
