//! Remembers which window has refused a query, so that its repeats can be refused without an execution.
//!
//! Only an execution reveals the timelines of a query. Under a lasting overload the repeats outnumber the new queries, and
//! their executions alone would take all of the node's time.

use std::{hash::BuildHasher, time::Duration};

use rustc_hash::{FxBuildHasher, FxHashMap};
use vatline_model::Invocation;

use super::attempt_windows::WindowKey;

const MAX_QUERY_COUNT: usize = 50_000;
/// All queries are forgotten after this time without a refusal.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct RefusedQueries {
    windows_by_hash: FxHashMap<u64, WindowKey>,
    expires_at: Duration,
}

fn compute_hash(Invocation { target, method, arguments, .. }: &Invocation) -> u64 {
    FxBuildHasher.hash_one((target.timeline, target.object, method, arguments))
}

impl RefusedQueries {
    pub fn record_refusal(&mut self, now: Duration, invocation: &Invocation, key: WindowKey) {
        if self.windows_by_hash.len() == MAX_QUERY_COUNT {
            self.windows_by_hash.clear();
        }
        self.windows_by_hash.insert(compute_hash(invocation), key);
        self.expires_at = now + IDLE_TIMEOUT;
    }

    /// Returns the window that has last refused a query with the target, the method and the arguments of `invocation`.
    pub fn find_window(&mut self, now: Duration, invocation: &Invocation) -> Option<WindowKey> {
        if now >= self.expires_at {
            *self = Self::default();
            return None;
        }
        self.windows_by_hash.get(&compute_hash(invocation)).copied()
    }
}
