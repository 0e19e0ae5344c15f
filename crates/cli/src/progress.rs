//! Waits for work that the cluster does by itself, such as moves.

use std::time::{Duration, Instant};

use anyhow::bail;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::sleep;
use vatline_client::{Client, Destination, Error};
use vatline_model::{
    ErrorCode, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest, Location},
    },
};

use crate::options::{ask_directory, explain_error};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the cluster can fail to answer before the command gives up.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// After this long without progress, the command says what to check. It also separates two searches for a cause.
const STALL_TIME: Duration = Duration::from_secs(30);

/// Why a timeline cannot move.
#[derive(Clone, Copy, PartialEq)]
enum Obstacle {
    NoMajority,
    UnreachableDestination(NodeId),
    FullDestination(NodeId),
}

impl Obstacle {
    fn describe_remedy(self) -> String {
        match self {
            Self::NoMajority => "has no majority. Start the nodes that `vatline status` lists as unreachable".into(),
            Self::FullDestination(node) => {
                format!("does not fit on the disk of node={node}. Enlarge that, or add a node")
            }
            Self::UnreachableDestination(node) => {
                format!("has no replica that reaches node={node}. Move it to other nodes, or repair those links")
            }
        }
    }
}

/// Returns the `id` for a move or drain. It waits through failovers.
pub async fn allocate_request_id(client: &Client) -> anyhow::Result<u64> {
    let (request, start_time) = (AdminRequest::Directory(DirectoryRequest::AllocateRequestId), Instant::now());
    loop {
        match client.send_admin_request(Destination::AnyNode, &request).await {
            Err(error) if error.is_retryable() && start_time.elapsed() < OUTAGE_TIMEOUT => {
                sleep(MAX_POLL_INTERVAL).await
            }
            result => return result.map_err(explain_error),
        }
    }
}

/// Calls `count_remaining` until it returns 0, through failovers, and shows a bar if standard error is a terminal.
/// It fails if it makes no progress while a timeline that `is_awaited` keeps one [`Obstacle`].
pub async fn wait_for_moves(
    client: &Client,
    description: &str,
    is_awaited: impl Fn(&Location) -> bool,
    count_remaining: impl AsyncFnMut() -> Result<u32, Error>,
) -> anyhow::Result<()> {
    let find_blocked_timeline = async || {
        let status: ClusterStatus = ask_directory(client, DirectoryRequest::GetStatus).await.ok()?;
        let outages = status.unavailable_timelines.into_iter().map(|timeline| (timeline, Obstacle::NoMajority));
        let find_obstacle = |node| {
            let space = status.nodes.iter().find(|other| other.member.id == node).and_then(|other| other.disk_space);
            let is_full = space.is_some_and(|space| space.pressure >= vatline_model::DiskPressure::High);
            if is_full { Obstacle::FullDestination(node) } else { Obstacle::UnreachableDestination(node) }
        };
        let cuts = status.blocked_moves.into_iter().map(|(timeline, node)| (timeline, find_obstacle(node)));
        for (timeline, obstacle) in outages.chain(cuts) {
            if is_awaited(
                &ask_directory::<Location>(client, DirectoryRequest::Locate { timeline }).await.ok()?.without_shards(),
            ) {
                return Some((timeline, obstacle));
            }
        }
        None
    };
    poll_moves(description, STALL_TIME, find_blocked_timeline, count_remaining).await
}

async fn poll_moves(
    description: &str,
    stall_time: Duration,
    mut find_blocked_timeline: impl AsyncFnMut() -> Option<(TimelineId, Obstacle)>,
    mut count_remaining: impl AsyncFnMut() -> Result<u32, Error>,
) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("{msg} {bar:30} {pos}/{len} timelines, {elapsed}")?;
    let bar = ProgressBar::new(0).with_style(style).with_message(description.to_owned());
    let (mut last_answer, mut stall_deadline) = (Instant::now(), Instant::now() + stall_time);
    let (mut blocked_timeline, mut has_warned) = (None, false);
    let mut interval = MIN_POLL_INTERVAL;
    loop {
        match count_remaining().await {
            Ok(0) => {
                bar.finish_and_clear();
                return Ok(());
            }
            Ok(remaining_count) => {
                last_answer = Instant::now();
                let total_count = bar.length().unwrap_or(0).max(remaining_count.into());
                if total_count - u64::from(remaining_count) != bar.position() {
                    (stall_deadline, blocked_timeline, has_warned) = (last_answer + stall_time, None, false);
                }
                bar.set_length(total_count);
                bar.set_position(total_count - u64::from(remaining_count));
            }
            Err(error)
                if !error.is_retryable()
                    && !matches!(error.code(), ErrorCode::Timeout | ErrorCode::PermissionDenied) =>
            {
                return Err(explain_error(error));
            }
            // A rotation can retire the credential with which the moves were started.
            Err(error) if last_answer.elapsed() >= OUTAGE_TIMEOUT || error.code() == ErrorCode::PermissionDenied => {
                return Err(explain_error(error).context("moves that have begun continue; repeat the command to wait"));
            }
            Err(_) => {}
        }
        if Instant::now() >= stall_deadline {
            let previous_timeline = std::mem::replace(&mut blocked_timeline, find_blocked_timeline().await);
            if let Some((timeline, obstacle)) = blocked_timeline.filter(|_| blocked_timeline == previous_timeline) {
                bail!(
                    "cannot finish {description}: timeline={timeline} {}; the moves then continue, and repeating the \
                     command waits for them",
                    obstacle.describe_remedy()
                );
            }
            stall_deadline = Instant::now() + stall_time;
            if !std::mem::replace(&mut has_warned, true) {
                bar.suspend(|| {
                    eprintln!(
                        "still {description}; `vatline status` shows whether a node is down. The moves continue if \
                         this command is interrupted."
                    );
                });
            }
        }
        sleep(interval).await;
        interval = (interval * 3 / 2).min(MAX_POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn wait_fails_only_if_one_timeline_stays_without_a_majority() {
        for (blocked_ids, is_error_expected) in
            [([Some(7), None, Some(7), Some(8)], false), ([None, Some(7), Some(7), None], true)]
        {
            let (mut blocked_ids, mut remaining_counts) = (blocked_ids.into_iter(), [1, 1, 1, 1, 0].into_iter());
            let find_blocked_timeline =
                async || blocked_ids.next().unwrap().map(|id| (TimelineId(id), Obstacle::NoMajority));
            let count_remaining = async || Ok(remaining_counts.next().unwrap());
            let result = poll_moves("moving", Duration::ZERO, find_blocked_timeline, count_remaining).await;
            assert_eq!(
                result.is_err_and(|error| error.to_string().contains("timeline=7 has no majority")),
                is_error_expected
            );
        }
    }

    #[tokio::test]
    async fn retired_credential_does_not_deny_the_moves() {
        let failure = vatline_model::Failure::new(ErrorCode::PermissionDenied, "retired");
        let count_remaining = async || Err(Error::Refused(failure.clone()));
        let error = poll_moves("moving", STALL_TIME, async || None, count_remaining).await.unwrap_err();
        assert!(error.to_string().starts_with("moves that have begun continue"), "{error}");
    }
}
