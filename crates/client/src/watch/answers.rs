//! The latest answers of a feed. It keeps the contents of a result only until each of its watches has seen them.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use vatline_model::client::ResultDigest;

use super::WatchResult;
use crate::Error;

pub(super) struct Refusal {
    pub join_count: u64,
    pub error: Error,
    /// The time for which the timeline has been unavailable. It is zero for other errors.
    pub outage_duration: Duration,
}

/// Each answer has the number of watches that had joined before its request was sent.
#[derive(Default)]
pub(super) struct Answers {
    pub result: Option<(u64, Result<ResultDigest, Error>)>,
    /// Those of `result`, with their share of the feed's budget.
    pub contents: Option<(Bytes, Option<OwnedSemaphorePermit>)>,
    /// It is later than `result`.
    pub refusal: Option<Refusal>,
    /// Counts the results.
    pub version: u64,
    member_count: usize,
    /// The members that have not seen `result`.
    unread_count: usize,
}

impl Answers {
    pub fn publish_result(&mut self, join_count: u64, result: WatchResult, permit: Option<OwnedSemaphorePermit>) {
        self.contents = result.as_ref().ok().map(|(_, contents)| (contents.clone(), permit));
        self.result = Some((join_count, result.map(|(digest, _)| digest)));
        (self.version, self.unread_count, self.refusal) = (self.version + 1, self.member_count, None);
    }

    /// Returns the version that the member need not see.
    pub fn add_member(&mut self) -> u64 {
        self.member_count += 1;
        self.version
    }

    pub fn remove_member(&mut self, seen_version: &mut u64) {
        self.mark_seen(seen_version);
        self.member_count -= 1;
    }

    pub fn mark_seen(&mut self, seen_version: &mut u64) {
        if std::mem::replace(seen_version, self.version) != self.version {
            self.unread_count -= 1;
            self.contents.take_if(|_| self.unread_count == 0);
        }
    }

    pub fn uses_budget(&self) -> bool {
        matches!(&self.contents, Some((_, Some(permit))) if permit.num_permits() > 0)
    }
}
