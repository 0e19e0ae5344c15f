//! Answers the requests of followers, and keeps each follower for the request with its next cursor.
//!
//! That saves the poll, the turns that it has read ahead and the positions of its unlisted vats. Any node can answer any
//! request without them.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;
use vatline_client::{Client, Error, FollowRequest, RecordBatch, RecordCursor};

use crate::{Follower, Selection, polls::refuse_request};

const DEFAULT_LIMIT: usize = 1000;
const MAX_WAIT_MS: u64 = 60_000;
const MAX_KEPT_COUNT: usize = 16;
const RETENTION_TIME: Duration = Duration::from_secs(60);

struct KeptFollower {
    cursor: RecordCursor,
    follower: Follower,
    time: Instant,
}

pub struct FollowerPool {
    /// Oldest first.
    followers: Mutex<VecDeque<KeptFollower>>,
    max_buffer_bytes: usize,
}

impl FollowerPool {
    /// Each follower reads about `max_buffer_bytes` ahead. Those between two requests keep twice that together.
    pub fn new(max_buffer_bytes: usize) -> Self {
        Self { followers: Mutex::default(), max_buffer_bytes }
    }

    /// `client` must have the operator's credential that the caller has presented.
    pub async fn handle_request(&self, client: Client, request: FollowRequest) -> Result<RecordBatch, Error> {
        let FollowRequest { cursor, timelines, classes, whole_transactions, index_order, limit, wait_ms, skip_to_end } =
            request;
        let (limit, wait_ms, max_limit) =
            (limit.unwrap_or(DEFAULT_LIMIT), wait_ms.unwrap_or(0), FollowRequest::MAX_LIMIT);
        if !(1..=max_limit).contains(&limit) || wait_ms > MAX_WAIT_MS {
            return Err(refuse_request(format!(
                "limit={limit} must be from 1 to {max_limit}, and wait_ms={wait_ms} at most {MAX_WAIT_MS}"
            )));
        } else if classes.as_ref().is_some_and(Vec::is_empty) {
            return Err(refuse_request("classes must name at least one class; omit it to get all".into()));
        }
        let selection = Selection {
            timelines: timelines.map(BTreeSet::from_iter),
            classes: classes.map(BTreeSet::from_iter),
            has_whole_transactions: whole_transactions.unwrap_or(true),
            has_index_order: index_order.unwrap_or(true),
        };
        let (cursor, deadline) = (cursor.unwrap_or_default(), Instant::now() + Duration::from_millis(wait_ms));
        let mut kept = self.take_follower(&cursor, &selection);
        loop {
            let is_new = kept.is_none();
            let create_follower =
                || Follower::new(client.clone(), cursor.clone(), selection.clone(), self.max_buffer_bytes);
            let mut follower = kept.take().unwrap_or_else(create_follower);
            follower.client = client.clone();
            let result = match skip_to_end {
                true => follower.skip_to_end().await,
                false => follower.read_page(limit, deadline.saturating_duration_since(Instant::now())).await,
            };
            match &result {
                Ok(batch) => self.keep_follower(batch.cursor.clone(), follower),
                // A rollback may have discarded only the turns that it has read ahead.
                Err(error) if !error.is_retryable() && !is_new => continue,
                Err(error) if error.is_retryable() && !skip_to_end => self.keep_follower(cursor, follower),
                Err(_) => {}
            }
            return result;
        }
    }

    fn take_follower(&self, cursor: &RecordCursor, selection: &Selection) -> Option<Follower> {
        let mut followers = self.followers.lock();
        let index =
            followers.iter().rposition(|kept| kept.follower.selection == *selection && kept.cursor == *cursor)?;
        followers.remove(index).map(|kept| kept.follower)
    }

    fn keep_follower(&self, cursor: RecordCursor, follower: Follower) {
        let mut followers = self.followers.lock();
        followers.push_back(KeptFollower { cursor, follower, time: Instant::now() });
        let mut byte_count: usize = followers.iter().map(|kept| kept.follower.assembler.byte_count).sum();
        while followers.len() > MAX_KEPT_COUNT || byte_count > 2 * self.max_buffer_bytes {
            byte_count -= followers.pop_front().map_or(0, |kept| kept.follower.assembler.byte_count);
        }
    }

    /// Must be called periodically.
    pub fn expire_followers(&self) {
        self.followers.lock().retain(|kept| kept.time.elapsed() < RETENTION_TIME);
    }
}
