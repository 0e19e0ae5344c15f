//! `vatline timeline`.

use std::time::Duration;

use anyhow::{Context, ensure};
use vatline_client::{Client, Destination};
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location},
        replication::{ReplicationRequest, TurnPage},
    },
};

use super::timeline_archive::{print_archive, print_dropped_turns};
use crate::{
    options::{ClusterOptions, ask_directory, explain_error},
    output::print_line,
};

const PAGE_TURN_COUNT: u32 = 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a timeline's turns, one JSON line each, with a chained digest.
    Turns(TurnsArguments),
    /// Move a timeline's replicas to other nodes, and wait until they are there.
    Move(super::timeline_move::Arguments),
}

#[derive(clap::Args)]
pub struct TurnsArguments {
    #[arg(value_name = "ID")]
    timeline: u32,
    /// Start at this turn, counting from 1. Dropped turns are read from the archive [default: the oldest retained turn].
    #[arg(long = "from", value_name = "INDEX")]
    from_index: Option<u64>,
    /// Keep printing new turns, through failovers.
    #[arg(short = 'f', long = "follow")]
    is_following: bool,
    /// Read the replica on this node [default: the leader].
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    /// Read only this archive, without a cluster: a node's archive.location, followed by /CLUSTER_ID.
    #[arg(long, value_name = "LOCATION", conflicts_with_all = ["is_following", "node"])]
    archive: Option<vatline_backup::Location>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Turns(arguments) => print_turns(arguments).await,
        Command::Move(arguments) => super::timeline_move::run(arguments).await,
    }
}

async fn print_turns(arguments: TurnsArguments) -> anyhow::Result<()> {
    let TurnsArguments { timeline, from_index, is_following, node, archive, cluster } = arguments;
    if let Some(location) = archive {
        return print_archive(&location, TimelineId(timeline), from_index.map(|index| index.max(1))).await;
    }
    let client = cluster.create_operator_client()?.with_timeout(PAGE_TIMEOUT);
    let mut reader = TurnReader { client, timeline: TimelineId(timeline), fixed_node: node.map(NodeId), node: None };
    let mut next_index = from_index.map(|index| index.max(1));
    let mut page = reader.read_page_after_archive(&mut next_index).await?;
    let last_index = if is_following { u64::MAX } else { page.turn_count };
    let mut is_failing = false;
    loop {
        let first_retained_index = page.first_retained_index;
        if let Some(index) = next_index {
            ensure!(
                index >= first_retained_index,
                "turn index={index} is no longer retained: the oldest is first_retained_index={first_retained_index}"
            );
        }
        for turn in page.turns.iter().take_while(|turn| turn.index <= last_index) {
            print_line(serde_json::to_string(turn)?)?;
            next_index = Some(turn.index + 1);
        }
        if *next_index.get_or_insert(first_retained_index) > last_index {
            return Ok(());
        }
        if page.turns.is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        page = loop {
            match reader.read_page_after_archive(&mut next_index).await {
                Ok(page) => break page,
                Err(error) if !is_following || error.is::<ArchiveFailure>() => return Err(error),
                Err(error) if !std::mem::replace(&mut is_failing, true) => eprintln!("warning: retrying: {error}"),
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        };
        is_failing = false;
    }
}

struct TurnReader {
    client: Client,
    timeline: TimelineId,
    fixed_node: Option<NodeId>,
    /// The node that answered last.
    node: Option<NodeId>,
}

/// Some turns may have been printed, so the request is not repeated.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the archive")]
struct ArchiveFailure;

impl TurnReader {
    /// First prints the turns from `next_index` on that only the archive has, and advances `next_index` past them.
    async fn read_page_after_archive(&mut self, next_index: &mut Option<u64>) -> anyhow::Result<TurnPage> {
        loop {
            let (error, index) = match (self.read_page(*next_index).await, *next_index) {
                (Err(error), Some(index)) => (error, index),
                (result, _) => return result,
            };
            let oldest_page = self.read_page(None).await.ok();
            let Some(page) = oldest_page.filter(|page| index < page.first_retained_index) else { return Err(error) };
            let result = print_dropped_turns(&self.client, self.timeline, index, page.retained_after).await;
            if !result.context(ArchiveFailure)? {
                return Err(error);
            }
            *next_index = Some(page.first_retained_index);
            // A busy timeline may have dropped more since, so this page is worth more than a new one.
            if !page.turns.is_empty() {
                return Ok(page);
            }
        }
    }

    async fn read_page(&mut self, from_index: Option<u64>) -> anyhow::Result<TurnPage> {
        let timeline = self.timeline;
        let node = match self.fixed_node.or(self.node.take()) {
            Some(node) => node,
            None => {
                let location: Location = ask_directory(&self.client, DirectoryRequest::Locate { timeline }).await?;
                location.leader.with_context(|| {
                    format!("timeline={timeline} has no leader: try again, or read one replica with --node")
                })?
            }
        };
        let request = ReplicationRequest::ReadTurns { timeline, from_index, limit: PAGE_TURN_COUNT };
        let page: TurnPage =
            (self.client.send_admin_request(Destination::Node(node), &AdminRequest::Replication(request)))
                .await
                .map_err(explain_error)?;
        self.node = Some(node);
        Ok(page)
    }
}
