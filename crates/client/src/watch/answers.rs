//! The latest answers of a feed. It keeps the contents of a result only until each of its watches has seen them.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use vatline_model::client::ResultDigest;

use super::{ResultBudget, WatchResult};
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
    /// The size of `result`, also after its contents were dropped.
    pub result_bytes: usize,
    /// The first version of the results that have replaced each other in `contents`.
    pub first_unread_version: u64,
    /// It is later than `result`.
    pub refusal: Option<Refusal>,
    /// Counts the results.
    pub version: u64,
    member_count: usize,
    /// The members that have not seen `result`.
    unread_count: usize,
}

impl Answers {
    /// Keeps the contents of `result` if `reserved`, the share of the contents that it replaces, or `budget` has room for them.
    pub fn publish_result(
        &mut self,
        join_count: u64,
        result: WatchResult,
        budget: Option<&ResultBudget>,
        reserved: Option<OwnedSemaphorePermit>,
    ) {
        let inherited = self.contents.take().and_then(|(_, permit)| permit);
        if inherited.is_none() {
            self.first_unread_version = self.version + 1;
        }
        if let Ok((_, contents)) = &result {
            self.result_bytes = contents.len();
            self.contents = match budget {
                None => Some((contents.clone(), None)),
                Some(budget) => {
                    let permit = budget.try_reserve(contents.len(), reserved.or(inherited));
                    permit.map(|permit| (contents.clone(), Some(permit)))
                }
            };
        }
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

    /// Returns the `join_count` of the latest result or refusal.
    pub fn get_join_count(&self) -> u64 {
        let result_join_count = self.result.as_ref().map_or(0, |(join_count, _)| *join_count);
        self.refusal.as_ref().map_or(result_join_count, |refusal| refusal.join_count)
    }

    pub fn uses_budget(&self) -> bool {
        matches!(&self.contents, Some((_, Some(permit))) if permit.num_permits() > 0)
    }
}
