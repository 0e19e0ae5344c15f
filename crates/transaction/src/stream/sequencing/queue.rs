//! The submissions that wait for their execution.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use vatline_commit::AttemptId;

use crate::stream::{
    Submission,
    encoded::{QueuedSubmission, SubmissionHeader},
};

struct Entry {
    arrived_at: Duration,
    attempt: AttemptId,
    is_direct: bool,
    submission: QueuedSubmission,
}

#[derive(Default)]
pub(super) struct SubmissionQueue(VecDeque<Entry>);

impl SubmissionQueue {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_attempt(&self, attempt: AttemptId) -> bool {
        self.0.iter().any(|entry| entry.attempt == attempt)
    }

    /// See [`SubmissionHeader::is_direct`].
    pub fn are_all_direct(&self) -> bool {
        self.0.iter().all(|entry| entry.is_direct)
    }

    pub fn get_first_arrival(&self) -> Option<Duration> {
        self.0.front().map(|entry| entry.arrived_at)
    }

    pub fn push_back(&mut self, arrived_at: Duration, header: &SubmissionHeader, submission: QueuedSubmission) {
        self.0.push_back(Entry { arrived_at, attempt: header.attempt, is_direct: header.is_direct, submission });
    }

    pub fn push_front(&mut self, arrived_at: Duration, submission: Arc<Submission>) {
        let SubmissionHeader { attempt, is_direct, .. } = submission.get_header();
        self.0.push_front(Entry { arrived_at, attempt, is_direct, submission: QueuedSubmission::Decoded(submission) });
    }

    pub fn pop_front(&mut self) -> Option<Arc<Submission>> {
        loop {
            let entry = self.0.pop_front()?;
            self.0.front().inspect(|next| next.submission.prefetch());
            if let Some(submission) = entry.submission.decode() {
                return Some(submission);
            }
        }
    }
}
