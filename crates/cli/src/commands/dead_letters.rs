//! `vatline dead-letters`.

use anyhow::ensure;
use serde_json::json;
use vatline_client::Destination;
use vatline_model::{
    TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest, NodeStatus},
        transaction::{DeadLetter, TransactionRequest},
    },
};

use crate::{
    options::{ClusterOptions, ask_directory, ask_nodes, explain_error, list_node_ids},
    output::{format_list, format_wall_time, print_json, print_line, print_table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List dead letters, oldest first.
    List(ListArguments),
    /// Send a dead letter to its receiver again.
    Retry(ResolveArguments),
    /// Delete a dead letter.
    Discard(ResolveArguments),
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// List only those of this timeline.
    #[arg(long, value_name = "ID")]
    timeline: Option<u32>,
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    limit: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct ResolveArguments {
    /// The TIMELINE column of `list`.
    timeline: u32,
    /// The ID column of `list`.
    id: String,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::List(arguments) => list_dead_letters(arguments).await,
        Command::Retry(arguments) => resolve_dead_letter(arguments, false).await,
        Command::Discard(arguments) => resolve_dead_letter(arguments, true).await,
    }
}

async fn list_dead_letters(ListArguments { timeline, limit, cluster }: ListArguments) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    let timeline = timeline.map(TimelineId);
    let request = AdminRequest::Transaction(TransactionRequest::ListDeadLetters { timeline, limit });
    let mut letters: Vec<DeadLetter> = Vec::new();
    if let Some(timeline) = timeline {
        letters = client.send_admin_request(Destination::Leader(timeline), &request).await.map_err(explain_error)?;
    } else {
        let requests = list_node_ids(&client).await?.into_iter().map(|node| (node, request.clone()));
        let mut silent_nodes = Vec::new();
        for (node, reply) in ask_nodes::<Vec<DeadLetter>>(&client, requests).await {
            match reply {
                Ok(reply) => letters.extend(reply),
                Err(_) => silent_nodes.push(node),
            }
        }
        if !silent_nodes.is_empty() {
            let status: ClusterStatus = ask_directory(&client, DirectoryRequest::GetStatus).await?;
            let may_lead = |node: &NodeStatus| silent_nodes.contains(&node.member.id) && node.is_reachable;
            ensure!(
                status.leaderless_timeline_count == 0 && !status.nodes.iter().any(may_lead),
                "the list would be incomplete: nodes {} did not answer, and leaderless_timeline_count={}; \
                 try again, or pass --timeline",
                format_list(&silent_nodes, 20),
                status.leaderless_timeline_count
            );
        }
    }
    DeadLetter::sort_and_deduplicate(&mut letters);
    letters.truncate(limit as usize);

    if cluster.is_json {
        return print_json(&Vec::from_iter(letters.iter().map(vatline_value::describe_dead_letter)));
    }
    if letters.is_empty() {
        return print_line("There are no dead letters.");
    }
    let rows = letters.into_iter().map(|letter| {
        let DeadLetter { timeline, id, object, method, failure, wall_time_ms, .. } = letter;
        vec![timeline.to_string(), id, format_wall_time(wall_time_ms), object.to_string(), method, failure.to_string()]
    });
    print_table(&["TIMELINE", "ID", "TIME", "OBJECT", "METHOD", "ERROR"], rows)
}

async fn resolve_dead_letter(arguments: ResolveArguments, is_discarded: bool) -> anyhow::Result<()> {
    let ResolveArguments { timeline, id, cluster } = arguments;
    let timeline = TimelineId(timeline);
    let request = TransactionRequest::ResolveDeadLetter { timeline, id: id.clone(), is_discarded };
    let _: serde_json::Value = (cluster.create_operator_client()?)
        .send_admin_request(Destination::Leader(timeline), &AdminRequest::Transaction(request))
        .await
        .map_err(explain_error)?;
    if cluster.is_json {
        return print_json(&json!({"timeline": timeline, "id": id, "is_discarded": is_discarded}));
    }
    print_line(if is_discarded { "Discarded." } else { "Sent again. If it fails again, it is listed under a new id." })
}
