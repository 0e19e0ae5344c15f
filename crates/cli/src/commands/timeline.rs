//! `vatline timeline`.

use std::time::Duration;

use anyhow::bail;
use vatline_client::{Client, Error};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId, Timestamp,
    admin::record::{PageRequest, RecordPage, RecordRequest, TurnFilter},
};

use super::timeline_archive::{print_archive, print_dropped_turns};
use crate::{
    options::{ClusterOptions, explain_error},
    output::print_stream_line,
};

const PAGE_TURN_COUNT: usize = 1000;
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
    /// Start at this turn, counting from 1 [default: the oldest from which the nodes have all].
    #[arg(long = "from", value_name = "INDEX")]
    from_index: Option<u64>,
    /// Keep printing new turns, through failovers.
    #[arg(short = 'f', long = "follow")]
    is_following: bool,
    /// Read only this node [default: any node that has the turns].
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    /// Read only this archive, without a cluster: a node's archive.location, followed by /CLUSTER_ID. Its turns have `is_unverified`.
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
        eprintln!("note: these turns are unverified: only the cluster knows whether a rollback has discarded them");
        return print_archive(&location, TimelineId(timeline), from_index.map(|index| index.max(1))).await;
    }
    let client = cluster.create_operator_client()?.with_timeout(PAGE_TIMEOUT);
    let timeline = TimelineId(timeline);
    let request = PageRequest { timeline, limit: PAGE_TURN_COUNT, ..PageRequest::default() };
    let mut fixed_node = node.map(NodeId);
    if let Some(node) = &mut fixed_node {
        let replicas = client.list_replica_nodes(timeline).await.unwrap_or_default();
        *node = replicas.into_iter().find(|shard| shard.host() == *node).unwrap_or(*node);
    }
    let mut reader = PageReader { client, request, fixed_node, node: None, end_leader: None, is_following };
    let (mut last_index, mut is_failing, mut outage) = (is_following.then_some(u64::MAX), false, None);
    if !is_following && node.is_none() {
        match reader.client.find_timeline_end(timeline).await {
            Ok(end) => (reader.end_leader, last_index) = (Some(end.leader), Some(end.last_index)),
            Err(error) => outage = Some(error),
        }
    }
    if !is_following && outage.is_none() {
        match reader.client.update_epoch_ends(&mut reader.request, reader.end_leader).await {
            Err(error) if node.is_some() => eprintln!("note: these turns are unverified: {error}"),
            result => result.map_err(explain_error)?,
        }
    }
    let mut next_index = match from_index {
        Some(index) => index.max(1),
        None => reader.find_first_index().await.map_err(explain_error)?,
    };
    let mut has_start = from_index.is_some();
    while last_index.is_none_or(|last_index| next_index <= last_index) {
        let may_read_follower = reader.node.is_some();
        let page = match reader.read_page(next_index, true).await {
            Ok(page) => page,
            Err(error) if !is_following || !error.is_retryable() => return Err(explain_error(error)),
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    eprintln!("warning: retrying: {error}");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
        };
        is_failing = false;
        last_index = last_index.or(page.replica.map(|replica| replica.turn_count));
        for turn in page.turns.iter().take_while(|turn| last_index.is_none_or(|last_index| turn.index <= last_index)) {
            print_stream_line(serde_json::to_string(turn)?)?;
        }
        match page.resumes_after {
            _ if page.next_index > next_index => (next_index, has_start) = (page.next_index, true),
            // The oldest turns have expired since the search for them.
            Some(end) if !has_start && !is_following => next_index = end.turn_count + 1,
            // The command reads the archive itself, in order to verify its digests.
            Some(end) if print_dropped_turns(&reader.client, &reader.request, end).await? => {
                next_index = end.turn_count + 1
            }
            Some(end) => bail!(
                "turn index={next_index} of timeline={timeline} is no longer retained: continue with --from {}",
                end.turn_count + 1
            ),
            None if let Some(node) = node
                && page.replica.is_some_and(|replica| replica.turn_count >= next_index)
                && !reader.request.is_beyond_epochs(next_index) =>
            {
                bail!(
                    "node={node} has another turn index={next_index} of timeline={timeline} than the leader, as after a rollback"
                )
            }
            None if is_following => tokio::time::sleep(POLL_INTERVAL).await,
            // The next read goes to the leader.
            None if may_read_follower => {}
            None if node.is_some() || outage.is_some() => break,
            None => bail!("no reachable node has turn index={next_index} of timeline={timeline}"),
        }
    }
    outage.map_or(Ok(()), |error| Err(explain_error(error)))
}

struct PageReader {
    client: Client,
    /// The last request. Its epochs are `None` only if no leader has answered.
    request: PageRequest,
    fixed_node: Option<NodeId>,
    /// The node that answered last.
    node: Option<NodeId>,
    /// The node that has confirmed the end.
    end_leader: Option<NodeId>,
    is_following: bool,
}

impl PageReader {
    /// Returns the index after the last gap. One node's record has a gap wherever it has received a snapshot.
    async fn find_first_index(&mut self) -> Result<u64, Error> {
        let (mut first_index, mut next_index) = (1, 1);
        loop {
            let page = self.read_page(next_index, false).await?;
            match page.resumes_after {
                _ if page.replica.is_some_and(|replica| page.next_index > replica.turn_count) => {
                    return Ok(first_index);
                }
                _ if page.next_index > next_index => next_index = page.next_index,
                Some(end) => [first_index, next_index] = [end.turn_count + 1; 2],
                None => return Ok(first_index),
            }
        }
    }

    /// Without `needs_turns`, the page only tells how far the record continues.
    async fn read_page(&mut self, from_index: u64, needs_turns: bool) -> Result<RecordPage, Error> {
        self.request.from_index = from_index;
        self.request.filter = TurnFilter { until: (!needs_turns).then_some(Timestamp(0)), ..TurnFilter::default() };
        if self.request.epoch_ends.is_some() || (self.is_following && needs_turns) {
            self.client.update_epoch_ends(&mut self.request, self.end_leader).await?;
        }
        let request @ &PageRequest { timeline, .. } = &self.request;
        if let Some(node) = self.fixed_node {
            let page = self.client.read_node_page(node, RecordRequest::Read, request).await?;
            let message = format!("node={node} has no replica of timeline={timeline}");
            let is_known = page.replica.is_some() || page.resumes_after.is_some() || page.next_index > from_index;
            return if is_known {
                Ok(page)
            } else {
                Err(Error::Refused(Failure::new(ErrorCode::InvalidRequest, message)))
            };
        }
        let (node, leader_error) = match self.node.take().or(self.end_leader) {
            Some(node) => (node, None),
            None if !self.is_following => (self.client.list_replica_nodes(timeline).await?[0], None),
            None => match self.client.find_confirmed_leader(timeline).await {
                Ok(leader) => (leader, None),
                Err(error) => (self.client.list_replica_nodes(timeline).await?[0], Some(error)),
            },
        };
        let found = self.client.read_record_page(node, request).await?;
        let is_at_end = found.page.next_index <= from_index && found.page.resumes_after.is_none();
        // A replica without new turns may be cut off, so the leader is looked up again.
        self.node = (!found.page.turns.is_empty()).then_some(found.node);
        found.outage.or(leader_error.filter(|_| is_at_end)).filter(|_| needs_turns).map_or(Ok(found.page), Err)
    }
}
