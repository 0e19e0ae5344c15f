//! Results of live queries that wait for room in the clients' buffers.
//!
//! One change answers any number of requests, without the admission of a query. Their answers share the result until it is copied
//! into the buffer of a connection, so that happens only within `max_client_buffer_bytes`.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use vatline_model::{
    ConnectionId,
    client::{Response, ResponseBody, ResultDigest},
};

use super::{Role, Transport};

/// A result up to this size is a small part of what its connection occupies, so it does not wait.
const MAX_SMALL_RESULT_BYTES: usize = 4 << 10;
/// A pass visits every connection.
const PASS_INTERVAL: Duration = Duration::from_millis(2);
/// The first result is copied after this time even without room, so that the clients that do not read are disconnected.
const MAX_BLOCKED_DURATION: Duration = Duration::from_secs(1);

struct WaitingAnswer {
    connection: ConnectionId,
    request_id: u64,
    digest: ResultDigest,
}

pub(super) struct WatchResults {
    answers: VecDeque<WaitingAnswer>,
    /// By digest, each with the number of its `answers`.
    results: FxHashMap<[u8; 16], (Bytes, usize)>,
    result_bytes: usize,
    next_pass_at: Instant,
    /// When the first of `answers` became the first.
    blocked_at: Instant,
}

impl WatchResults {
    pub fn new(now: Instant) -> Self {
        let (answers, results) = Default::default();
        Self { answers, results, result_bytes: 0, next_pass_at: now, blocked_at: now }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.answers.is_empty()).then_some(self.next_pass_at)
    }

    fn take_result(&mut self, digest: ResultDigest) -> Bytes {
        let (result, answer_count) = self.results.get_mut(&digest.0).expect("each answer has a result");
        let result = result.clone();
        *answer_count -= 1;
        if *answer_count == 0 {
            self.results.remove(&digest.0);
            self.result_bytes -= result.len();
        }
        result
    }
}

impl Transport {
    /// Returns false unless `response` has a large result of a live query. If too many distinct ones wait, its request is interrupted.
    pub(super) fn defer_watch_result(&mut self, connection: ConnectionId, response: &Response) -> bool {
        let &Response { request_id, body: ResponseBody::WatchResult { digest, ref result } } = response else {
            return false;
        };
        if result.len() <= MAX_SMALL_RESULT_BYTES {
            return false;
        }
        let waiting = &mut self.watch_results;
        if waiting.answers.is_empty() {
            waiting.blocked_at = self.now;
        }
        if !waiting.results.contains_key(&digest.0) {
            if waiting.result_bytes > self.config.max_client_buffer_bytes / 2 {
                let body = ResponseBody::Interrupted { leader: None };
                self.copy_response(connection, &Response { request_id, body });
                return true;
            }
            waiting.result_bytes += result.len();
        }
        waiting.results.entry(digest.0).or_insert_with(|| (result.clone(), 0)).1 += 1;
        waiting.answers.push_back(WaitingAnswer { connection, request_id, digest });
        true
    }

    /// Copies the waiting results that fit into half of the free room. The rest is for other responses and for growing buffers.
    pub(super) fn send_watch_results(&mut self, now: Instant) {
        if self.watch_results.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        self.watch_results.next_pass_at = now + PASS_INTERVAL;
        let max_bytes = self.config.max_client_buffer_bytes;
        let mut used_bytes = self.measure_client_buffers(false);
        if used_bytes > max_bytes / 4 {
            used_bytes = self.measure_client_buffers(true);
        }
        let mut room_bytes = max_bytes.saturating_sub(used_bytes) / 2;
        let is_first_due = now >= self.watch_results.blocked_at + MAX_BLOCKED_DURATION;
        let mut answers = mem::take(&mut self.watch_results.answers);
        let mut is_first = true;
        answers.retain(|&WaitingAnswer { connection, request_id, digest }| {
            let is_first = mem::take(&mut is_first);
            let is_open = self.find_connection(connection).is_some();
            let byte_count = if is_open { self.watch_results.results[&digest.0].0.len() } else { 0 };
            if byte_count > room_bytes && !(is_first && (is_first_due || used_bytes < max_bytes / 4)) {
                return true;
            }
            if is_first {
                self.watch_results.blocked_at = now;
            }
            room_bytes = room_bytes.saturating_sub(byte_count);
            let body = ResponseBody::WatchResult { digest, result: self.watch_results.take_result(digest) };
            self.copy_response(connection, &Response { request_id, body });
            false
        });
        self.watch_results.answers = answers;
    }

    /// Returns the allocated bytes of all clients' buffers.
    fn measure_client_buffers(&mut self, releases_buffers: bool) -> usize {
        let connections = self.connections.iter_mut().map(|(_, connection)| connection);
        let clients = connections.filter(|connection| matches!(connection.role, Role::Client { .. }));
        clients
            .map(|client| {
                if releases_buffers {
                    client.stream.release_buffers();
                }
                client.stream.get_buffered_bytes() + client.stream.get_spare_bytes()
            })
            .sum()
    }
}
