//! Follows the record from a cursor. One node assembles the pages, and any other can replace it.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use vatline_model::{ErrorCode, NodeId, TimelineId, admin::record::RecordedTurn};

use super::{
    RecordCursor,
    end::POLL_INTERVAL,
    messages::{BatchPart, FollowMessage, FollowRequest, FollowStep, RecordBatch},
};
use crate::{Client, Destination, Error};

/// The longest wait of one request. A node that is cut off from its peers reports that only at the end.
const MAX_WAIT_TIME: Duration = Duration::from_secs(5);
/// For a node that answers pings. Finding the end of millions of idle vats takes many minutes.
const BATCH_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct RecordFollower {
    client: Client,
    cursor: RecordCursor,
    /// Has the options that all requests share.
    options: FollowRequest,
    /// The node that has served the last page, and has read ahead.
    node: Option<NodeId>,
    complete_until: Option<String>,
}

impl Client {
    /// Returns a follower of the transactions after `cursor`, in `timelines` or else in all vats, including future ones.
    pub fn follow_record(&self, cursor: RecordCursor, timelines: Option<Vec<TimelineId>>) -> RecordFollower {
        let options = FollowRequest { timelines, ..FollowRequest::default() };
        RecordFollower { client: self.clone(), cursor, options, node: None, complete_until: None }
    }
}

impl RecordFollower {
    /// Selects the changes of objects of `classes`, and the transactions that have one.
    pub fn with_classes(mut self, classes: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.options.classes = Some(classes.into_iter().map(Into::into).collect());
        self
    }

    /// With `false`, a page can end within a transaction.
    pub fn with_whole_transactions(mut self, has_whole_transactions: bool) -> Self {
        self.options.whole_transactions = Some(has_whole_transactions);
        self
    }

    /// With `false`, the turns of a whole transaction are adjacent, and a timeline's turns can leave the order of their indexes.
    pub fn with_index_order(mut self, has_index_order: bool) -> Self {
        self.options.index_order = Some(has_index_order);
        self
    }

    /// Covers exactly the turns that have been returned or filtered out. Store it atomically with their effects.
    pub fn cursor(&self) -> &RecordCursor {
        &self.cursor
    }

    /// Returns a time in RFC 3339. The cursor is past every transaction with an earlier [`RecordedTurn::time`].
    pub fn complete_until(&self) -> Option<&str> {
        self.complete_until.as_deref()
    }

    /// Moves the cursor past every transaction that has been acknowledged. It fails unless each followed timeline has a
    /// leader. A follower of all vats also needs each active node.
    pub async fn skip_to_end(&mut self) -> Result<(), Error> {
        self.read_batch(FollowRequest { skip_to_end: true, ..self.options.clone() }).await.map(drop)
    }

    /// Returns the turns of the next transactions, or none if there is none within `wait_time`. It retries for that long. It
    /// exceeds `limit` only to finish the first transaction or group. An error or a cancellation skips no selected turn.
    pub async fn read_turns(&mut self, limit: usize, wait_time: Duration) -> Result<Vec<RecordedTurn>, Error> {
        let (start_time, limit) = (Instant::now(), Some(limit.min(FollowRequest::MAX_LIMIT)));
        loop {
            let wait_ms = Some(wait_time.saturating_sub(start_time.elapsed()).min(MAX_WAIT_TIME).as_millis() as u64);
            match self.read_batch(FollowRequest { limit, wait_ms, ..self.options.clone() }).await {
                Ok((turns, has_more)) if turns.is_empty() && (has_more || start_time.elapsed() < wait_time) => {}
                Err(error) if error.is_retryable() && start_time.elapsed() < wait_time => sleep(POLL_INTERVAL).await,
                result => return result.map(|(turns, _)| turns),
            }
        }
    }

    /// Advances the cursor. Returns the turns, and [`RecordBatch::has_more`].
    async fn read_batch(&mut self, request: FollowRequest) -> Result<(Vec<RecordedTurn>, bool), Error> {
        let node = match self.node.take().filter(|node| self.client.is_node_connected(*node)) {
            Some(node) => node,
            None => self.client.describe_cluster().await?.node,
        };
        let request = FollowRequest { cursor: Some(self.cursor.clone()), ..request };
        let result = self.download_batch(node, FollowStep::ReadBatch(request.into())).await;
        match &result {
            Err(error) if error.is_retryable() && error.code() != ErrorCode::Overloaded => {
                self.client.shared.router.avoid_node(node);
            }
            _ => self.node = Some(node),
        }
        let RecordBatch { turns, cursor, complete_until, has_more } = result?;
        (self.cursor, self.complete_until) = (cursor, complete_until.max(self.complete_until.take()));
        Ok((turns, has_more))
    }

    async fn download_batch(&self, node: NodeId, first_step: FollowStep) -> Result<RecordBatch, Error> {
        let (client, mut next_step, mut lines) =
            (self.client.with_timeout(BATCH_TIMEOUT), Some(first_step), String::new());
        while let Some(follow_record) = next_step {
            let credential = client.shared.operator_credential.clone().unwrap_or_default();
            let json =
                serde_json::to_string(&FollowMessage { follow_record, credential }).expect("a request is valid JSON");
            let reply = client.wait_for_node(node, client.send_admin_json(Destination::Node(node), json)).await?;
            let BatchPart { text, next } = serde_json::from_str(&reply).map_err(Error::from_invalid_response)?;
            lines.push_str(&text);
            next_step = next.map(FollowStep::ReadPart);
        }
        RecordBatch::from_lines(&lines).map_err(Error::from_invalid_response)
    }
}
