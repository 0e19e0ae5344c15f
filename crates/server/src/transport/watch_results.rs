//! Results of live queries that wait for room in the clients' buffers.
//!
//! One change answers any number of requests, without the admission of a query. Their answers share the result until it is copied
//! into the buffer of a connection, so that happens only within `max_client_buffer_bytes`. Each connection has its own queue, so that
//! a client that reads slowly delays only its own answers.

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
/// A connection gets no further result while it has this many unsent bytes.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// When a result has found no room for this long, the clients with the largest buffers are disconnected.
const MAX_BLOCKED_DURATION: Duration = Duration::from_secs(1);

struct WaitingAnswer {
    request_id: u64,
    digest: ResultDigest,
    byte_count: usize,
}

/// The answers of one connection. It is not empty.
#[derive(Default)]
struct AnswerQueue {
    answers: VecDeque<WaitingAnswer>,
    /// The sum over `answers`.
    byte_count: usize,
    /// The lowest gets room first.
    turn: u64,
    /// The connection's output at the end of the last pass.
    output_bytes: usize,
    /// The part of `output_bytes` up to the last copied result, so that later responses cannot starve `answers`.
    unsent_bytes: usize,
}

pub(super) struct WatchResults {
    queues: FxHashMap<ConnectionId, AnswerQueue>,
    /// By digest, each with the number of its answers.
    results: FxHashMap<[u8; 16], (Bytes, usize)>,
    result_bytes: usize,
    last_turn: u64,
    next_pass_at: Instant,
    /// The first turn that found no room in the last pass, and since when it has been that.
    blocked: Option<(u64, Instant)>,
    /// The last pass has made room, so the next copies its first result even if spare capacity hides that room.
    is_first_due: bool,
}

impl WatchResults {
    pub fn new(now: Instant) -> Self {
        let (queues, results) = Default::default();
        Self { queues, results, result_bytes: 0, last_turn: 0, next_pass_at: now, blocked: None, is_first_due: false }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.queues.is_empty()).then_some(self.next_pass_at)
    }

    fn allocate_turn(&mut self) -> u64 {
        self.last_turn += 1;
        self.last_turn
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
    /// Returns false unless `response` has a large result of a live query. If too many distinct ones wait, the requests of the
    /// connection with the most waiting bytes are interrupted.
    pub(super) fn defer_watch_result(&mut self, connection: ConnectionId, response: &Response) -> bool {
        let &Response { request_id, body: ResponseBody::WatchResult { digest, ref result } } = response else {
            return false;
        };
        if result.len() <= MAX_SMALL_RESULT_BYTES {
            return false;
        }
        let Some(output_bytes) = self.find_connection(connection).map(|client| client.stream.get_output_bytes()) else {
            return true;
        };
        if !self.watch_results.results.contains_key(&digest.0) {
            if !self.evict_waiting_answers(connection, result.len()) {
                self.interrupt_request(connection, request_id);
                return true;
            }
            self.watch_results.result_bytes += result.len();
        }
        let waiting = &mut self.watch_results;
        waiting.results.entry(digest.0).or_insert_with(|| (result.clone(), 0)).1 += 1;
        let turn = waiting.allocate_turn();
        let create_queue = || AnswerQueue { turn, output_bytes, unsent_bytes: output_bytes, ..AnswerQueue::default() };
        let queue = waiting.queues.entry(connection).or_insert_with(create_queue);
        queue.byte_count += result.len();
        queue.answers.push_back(WaitingAnswer { request_id, digest, byte_count: result.len() });
        true
    }

    /// Frees room for a new result of `byte_count`. Returns false if that would give `connection` the most waiting bytes.
    fn evict_waiting_answers(&mut self, connection: ConnectionId, byte_count: usize) -> bool {
        while self.watch_results.result_bytes > self.config.max_client_buffer_bytes / 2 {
            let queues = &mut self.watch_results.queues;
            let min_bytes = byte_count + queues.get(&connection).map_or(0, |queue| queue.byte_count);
            let largest = queues.iter_mut().max_by_key(|(_, queue)| queue.byte_count);
            let Some((&id, queue)) = largest.filter(|(_, queue)| queue.byte_count > min_bytes) else { return false };
            let evicted = queue.answers.split_off(queue.answers.len() / 2);
            queue.byte_count -= evicted.iter().map(|answer| answer.byte_count).sum::<usize>();
            if queue.answers.is_empty() {
                queues.remove(&id);
            }
            for answer in evicted {
                self.watch_results.take_result(answer.digest);
                self.interrupt_request(id, answer.request_id);
            }
        }
        true
    }

    fn interrupt_request(&mut self, connection: ConnectionId, request_id: u64) {
        self.copy_response(connection, &Response { request_id, body: ResponseBody::Interrupted { leader: None } });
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
        let mut admits_any_size = mem::take(&mut self.watch_results.is_first_due) || used_bytes < max_bytes / 4;
        let (mut blocked_turn, mut blocked_bytes) = (None, 0);
        let mut queues = Vec::from_iter(mem::take(&mut self.watch_results.queues));
        queues.sort_unstable_by_key(|(_, queue)| queue.turn);
        for (id, mut queue) in queues {
            let Some(output_bytes) = self.find_connection(id).map(|client| client.stream.get_output_bytes()) else {
                queue.answers.iter().for_each(|answer| _ = self.watch_results.take_result(answer.digest));
                continue;
            };
            let sent_bytes = queue.output_bytes.saturating_sub(output_bytes);
            queue.unsent_bytes = queue.unsent_bytes.saturating_sub(sent_bytes).min(output_bytes);
            queue.output_bytes = output_bytes;
            while queue.unsent_bytes < MAX_UNSENT_BYTES
                && let Some(&WaitingAnswer { request_id, digest, byte_count }) = queue.answers.front()
            {
                if !mem::take(&mut admits_any_size) && byte_count > room_bytes {
                    blocked_turn.get_or_insert(queue.turn);
                    blocked_bytes += byte_count;
                    break;
                }
                room_bytes = room_bytes.saturating_sub(byte_count);
                queue.answers.pop_front();
                queue.byte_count -= byte_count;
                queue.output_bytes += byte_count;
                (queue.unsent_bytes, queue.turn) = (queue.output_bytes, self.watch_results.allocate_turn());
                let body = ResponseBody::WatchResult { digest, result: self.watch_results.take_result(digest) };
                self.copy_response(id, &Response { request_id, body });
            }
            if !queue.answers.is_empty() {
                self.watch_results.queues.insert(id, queue);
            }
        }
        let previous = self.watch_results.blocked.filter(|&(turn, _)| Some(turn) == blocked_turn);
        self.watch_results.blocked = previous.or(blocked_turn.map(|turn| (turn, now)));
        if previous.is_some_and(|(_, blocked_at)| now >= blocked_at + MAX_BLOCKED_DURATION) {
            (self.watch_results.blocked, self.watch_results.is_first_due) = (None, true);
            self.shrink_client_buffers(max_bytes.saturating_sub(2 * blocked_bytes).max(max_bytes / 5));
        }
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
