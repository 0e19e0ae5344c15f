//! Bounds the rows that this node's leaders read in one run only to report their size.
//!
//! A fetch whose rows exceed its credit is cheap for its sender, but the leader has read them. After
//! [`MAX_DEFERRED_BYTES_PER_RUN`], fetches with a credit wait for a later run. To everything else that is a late message.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use vatline_model::{NodeId, TimelineId};

use crate::wire::{Request, Routed, TaskId};

const MAX_DEFERRED_BYTES_PER_RUN: usize = 8 << 20;
/// Beyond this many queued fetches, new ones are served at once. That holds back their senders.
const MAX_FETCH_COUNT: usize = 16_384;

/// The origin, task, round and timeline, which the retransmissions of a fetch share.
type FetchId = (NodeId, TaskId, u32, TimelineId);

#[derive(Default)]
pub(crate) struct FetchBacklog {
    /// The size of the rows that exceeded a credit in this run.
    deferred_bytes: usize,
    queue: VecDeque<(FetchId, Routed)>,
    queued_ids: FxHashSet<FetchId>,
}

impl FetchBacklog {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn start_run(&mut self) {
        self.deferred_bytes = 0;
    }

    pub fn record_deferred_bytes(&mut self, byte_count: usize) {
        self.deferred_bytes += byte_count;
    }

    fn has_budget(&self) -> bool {
        self.deferred_bytes < MAX_DEFERRED_BYTES_PER_RUN
    }

    /// Returns `routed` if it is to be served now. Otherwise it is queued, or it duplicates a queued fetch.
    pub fn admit_request(&mut self, routed: Routed) -> Option<Routed> {
        let id = match &routed.request {
            Request::Fetch(fetch) if fetch.credit_kib.is_some() && !fetch.is_empty() => {
                (routed.origin, fetch.task, fetch.round, routed.timeline)
            }
            _ => return Some(routed),
        };
        if self.queued_ids.contains(&id) {
            return None;
        }
        if self.has_budget() || self.queue.len() >= MAX_FETCH_COUNT {
            return Some(routed);
        }
        self.queued_ids.insert(id);
        self.queue.push_back((id, routed));
        None
    }

    /// Returns the oldest queued fetch, unless this run has used its budget.
    pub fn pop_fetch(&mut self) -> Option<Routed> {
        self.has_budget().then_some(())?;
        let (id, routed) = self.queue.pop_front()?;
        self.queued_ids.remove(&id);
        Some(routed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vatline_model::Key;

    use super::*;
    use crate::wire::{Fetch, FetchMode};

    fn create_request(timeline: u32, credit_kib: Option<u16>) -> Routed {
        let keys = vec![Key::from(&b"key"[..])];
        let fetch = Fetch { task: TaskId(1), round: 1, keys, scans: Vec::new(), mode: FetchMode::Latest, credit_kib };
        let request = Request::Fetch(Arc::new(fetch));
        Routed { timeline: TimelineId(timeline), origin: NodeId(1), forward_count: 0, request }
    }

    #[test]
    fn fetches_beyond_the_budget_are_served_once_each_in_later_runs() {
        let mut backlog = FetchBacklog::default();
        assert!(backlog.admit_request(create_request(1, Some(2))).is_some());
        backlog.record_deferred_bytes(MAX_DEFERRED_BYTES_PER_RUN);
        for timeline in [3, 2, 3] {
            assert!(backlog.admit_request(create_request(timeline, Some(2))).is_none());
        }
        assert!(backlog.admit_request(create_request(4, None)).is_some());
        for expected_timeline in [3, 2] {
            assert!(backlog.pop_fetch().is_none());
            backlog.start_run();
            assert_eq!(backlog.pop_fetch().unwrap().timeline, TimelineId(expected_timeline));
            backlog.record_deferred_bytes(MAX_DEFERRED_BYTES_PER_RUN);
        }
        assert!(backlog.is_empty());
    }
}
