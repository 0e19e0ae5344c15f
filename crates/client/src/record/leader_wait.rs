//! Tells a timeline whose election is slow from one that has no majority.

use std::time::Duration;

use tokio::time::Instant;
use vatline_model::TimelineId;

use crate::{Client, Error};

/// A wait for the leaders of some timelines, in the order of their ids.
pub struct LeaderWait {
    timeout: Duration,
    /// The highest timeline that was awaited, and since when.
    awaited: Option<(TimelineId, Instant)>,
    /// The last time at which `awaited` has changed, or a replica has answered for it with a majority.
    progress_time: Instant,
}

impl LeaderWait {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, awaited: None, progress_time: Instant::now() }
    }

    /// Takes the first `timeline` that lacks a confirmed leader. Returns true if no replica has reported a majority for
    /// the wait's timeout. Fails if the election outlasts the timeout of `client`.
    pub async fn is_unavailable(&mut self, client: &Client, timeline: TimelineId) -> Result<bool, Error> {
        let start_time = match self.awaited {
            Some((awaited, start_time)) if timeline <= awaited => start_time,
            previous => {
                self.progress_time = previous.map_or(self.progress_time, |_| Instant::now());
                self.awaited.insert((timeline, self.progress_time)).1
            }
        };
        // By then a replica has noticed the loss of its peers.
        if self.progress_time.elapsed() >= self.timeout / 2 && client.shared.router.has_majority(timeline).await {
            let timeout = client.timeout.max(self.timeout);
            if start_time.elapsed() >= timeout {
                return Err(Error::Timeout { id: None, timeout });
            }
            self.progress_time = Instant::now();
        }
        Ok(self.progress_time.elapsed() >= self.timeout)
    }
}
