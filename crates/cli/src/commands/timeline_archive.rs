//! The part of `vatline timeline turns` that reads the archive.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use vatline_backup::{Location, archive::TurnReader};
use vatline_client::Client;
use vatline_model::{
    TimelineId,
    admin::{
        AdminRequest,
        backup::ArchiveReport,
        record::{PageRequest, RecordedTurn},
        replication::ChainPosition,
        server::ServerRequest,
    },
};
use vatline_record::{ClassNames, HistoryRun, describe_history};

use crate::{
    options::{ask_nodes, list_node_ids},
    output::print_stream_line,
};

/// How long the archive may make no progress while nodes upload their spools.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(15);
const UPLOAD_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The printer fails at the first turn that `request` does not allow.
fn create_printer(
    request: &PageRequest,
    class_names: &ClassNames,
) -> impl FnMut(&HistoryRun, RangeInclusive<u64>) -> anyhow::Result<()> {
    move |run, indexes| {
        let (timeline, is_unverified) = (request.timeline, request.epoch_ends.is_none());
        let common_count = run.iter_entry_ends().map(|turn| request.count_common_turns(turn)).max();
        describe_history(timeline, run, indexes, class_names).try_for_each(|turn| {
            let index = turn.index;
            ensure!(
                Some(index) <= common_count,
                "the archive has a turn index={index} of timeline={timeline} that a rollback has discarded"
            );
            print_stream_line(serde_json::to_string(&RecordedTurn { is_unverified, ..turn })?)
        })
    }
}

/// Prints what the archive has, without a cluster.
pub async fn print_archive(location: &Location, timeline: TimelineId, from_index: Option<u64>) -> anyhow::Result<()> {
    let mut reader = TurnReader::new(location, timeline, from_index)?;
    let request = PageRequest { timeline, ..PageRequest::default() };
    if let Some(index) = reader.read_turns(None, create_printer(&request, &ClassNames::default())).await? {
        bail!("{location} has a gap before turn index={index}; continue with --from {index}");
    }
    reader.position().map(drop).with_context(|| {
        format!("{location} has no such turns of timeline={timeline}; an archive's location ends in its cluster's id")
    })
}

/// Prints the turns of `request` up to `end`, where the nodes' record starts. Returns false if the
/// cluster has no archive.
pub async fn print_dropped_turns(
    client: &Client,
    request @ &PageRequest { timeline, from_index, .. }: &PageRequest,
    end: ChainPosition,
) -> anyhow::Result<bool> {
    let Some(location) = find_archive(client).await? else { return Ok(false) };
    let mut reader = TurnReader::new(&location, timeline, Some(from_index))?;
    let deploy = client.describe_deploy().await?;
    let class_names =
        deploy.into_iter().flat_map(|deploy| deploy.classes).map(|class| (class.id, class.name)).collect();
    let (mut deadline, mut request_time) = (Instant::now() + UPLOAD_TIMEOUT, Instant::now());
    loop {
        let previous_position = reader.position();
        let index_after_gap = reader.read_turns(Some(end), create_printer(request, &class_names)).await?;
        if reader.position() == Some(end) {
            return Ok(true);
        } else if reader.position() != previous_position {
            deadline = Instant::now() + UPLOAD_TIMEOUT;
        } else if Instant::now() >= deadline {
            let missing_index = reader.position().map_or(from_index, |position| position.turn_count + 1);
            let next_index = index_after_gap.unwrap_or(end.turn_count + 1);
            bail!(
                "the turns from index={missing_index} of timeline={timeline} are not in {location}, and no node has \
                 uploaded them in timeout={UPLOAD_TIMEOUT:?}; continue with --from {next_index}"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        // The entries before `end` that have no turns can reach a spool only with a later checkpoint.
        if request_time.elapsed() >= UPLOAD_REQUEST_INTERVAL {
            find_archive(client).await?;
            request_time = Instant::now();
        }
    }
}

/// Also has the nodes upload their spools. Any of them may have hosted the timeline within the upload interval.
async fn find_archive(client: &Client) -> anyhow::Result<Option<Location>> {
    let nodes = list_node_ids(client).await?.into_iter();
    let requests = nodes.map(|node| (node, AdminRequest::Server(ServerRequest::UploadArchive)));
    let replies = ask_nodes::<Option<ArchiveReport>>(client, requests).await;
    replies.into_iter().find_map(|(_, reply)| reply.ok()?).map(|report| report.location.parse()).transpose()
}
