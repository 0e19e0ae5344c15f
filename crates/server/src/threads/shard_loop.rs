//! The event loop of a shard's own thread.

use std::{
    collections::VecDeque,
    mem,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use vatline_model::{
    ConnectionId, ErrorCode, Failure, NodeId,
    admin::stage_times::Stage,
    client::{RequestBody, Response, ResponseBody},
};

use super::mail::{FrameBatch, InputBatch, Mail, Mailbox, Output, QueuedRequest, estimate_response_bytes};
use crate::{
    inbox::Inbox,
    pacing::Pacer,
    shard::{ClientRequest, Outlet, Route, Shard, ShardEvent, ShardPlan},
};

/// The time per iteration for requests, after which they yield to frames, timers and the flush.
const REQUEST_TIME_BUDGET: Duration = Duration::from_millis(2);
/// The requests between two readings of the clock.
const REQUEST_QUANTUM: usize = 16;
/// Timers within this time share a wake-up, as they do in `epoll`.
const MIN_WAIT_TIME: Duration = Duration::from_millis(1);
/// The granularity of the timeouts outside the node, such as that of a confirmation.
const MAX_WAIT_TIME: Duration = Duration::from_millis(100);

pub struct ShardLoop {
    id: NodeId,
    /// By shard index.
    mailboxes: Arc<[Mailbox]>,
    /// What the next flush sends to each other shard.
    batches: Vec<InputBatch>,
    host_inbox: Inbox<Output>,
    /// What the next flush sends to the host.
    frames: FrameBatch,
    responses: Vec<(ConnectionId, Response)>,
    response_bytes: usize,
}

impl Outlet for ShardLoop {
    fn send_frame(&mut self, sender: NodeId, recipient: NodeId, frame: &[u8]) {
        if recipient.host() != sender.host() {
            self.frames.push_frame(recipient, frame);
        } else if let Some(batch) = self.batches.get_mut(usize::from(recipient.shard_index())) {
            batch.frames.push_frame(sender, frame);
        }
    }

    fn send_response(&mut self, connection: ConnectionId, response: Response) {
        self.response_bytes += estimate_response_bytes(&response);
        self.responses.push((connection, response));
    }

    fn send_event(&mut self, event: ShardEvent) {
        self.flush(Instant::now(), Duration::ZERO);
        self.host_inbox.send_input(Output::Event(event));
    }

    fn flush(&mut self, now: Instant, client_interval: Duration) {
        if !self.frames.is_empty() || !self.responses.is_empty() {
            let (frames, responses) = (self.frames.take_frames(), mem::take(&mut self.responses));
            let response_bytes = mem::take(&mut self.response_bytes);
            self.mailbox().charge_responses(response_bytes);
            self.host_inbox.send_input(Output::Batch {
                sender: self.id,
                frames,
                responses,
                response_bytes,
                client_interval,
                flushed_at: now,
            });
        }
        self.mailboxes.iter().zip(&mut self.batches).for_each(|(mailbox, batch)| mailbox.send_batch(batch));
    }
}

impl ShardLoop {
    pub fn new(id: NodeId, mailboxes: Arc<[Mailbox]>, host_inbox: Inbox<Output>) -> Self {
        let batches = mailboxes.iter().map(|_| InputBatch::default()).collect();
        Self {
            id,
            mailboxes,
            batches,
            host_inbox,
            frames: FrameBatch::default(),
            responses: Vec::new(),
            response_bytes: 0,
        }
    }

    fn mailbox(&self) -> &Mailbox {
        &self.mailboxes[usize::from(self.id.shard_index())]
    }

    /// Recovers the shard, reports that to `recovery_sender`, and runs it until it is stopped or fails.
    pub fn run(mut self, plan: ShardPlan, recovery_sender: &mpsc::Sender<anyhow::Result<()>>) {
        let _span = tracing::error_span!("shard", index = self.id.shard_index()).entered();
        self.mailbox().register_thread();
        let own_thread = thread::current();
        // A send fails if another shard has failed first.
        let mut shard = match plan.recover_shard(Inbox::new(move || own_thread.unpark())) {
            Ok(shard) => shard,
            Err(error) => return drop(recovery_sender.send(Err(error))),
        };
        let _ = recovery_sender.send(Ok(()));
        while self.mailbox().inbox.prepare_to_wait() {
            thread::park();
        }
        if let Err(error) = self.run_event_loop(&mut shard) {
            self.host_inbox.send_input(Output::Failed(error));
        }
        self.mailbox().inbox.close();
        shard.close();
    }

    fn run_event_loop(&mut self, shard: &mut Shard) -> anyhow::Result<()> {
        let (mut mail, mut requests, mut pacer) = (Vec::new(), VecDeque::new(), Pacer::new(Instant::now()));
        loop {
            pacer.begin_iteration(Instant::now());
            if crate::experiment::Switch::CallsFirst.is_enabled() && !pacer.has_backlog() {
                self.mailbox().inbox.take_inputs(&mut mail);
                for mail in &mut mail {
                    let Mail::Batch(batch, sent_at) = mail else { break };
                    requests.extend(batch.requests.drain(..).map(|request| (*sent_at, request)));
                }
                if !requests.is_empty() {
                    self.handle_requests(shard, &mut requests);
                    shard.run_turns(self);
                }
            }
            shard.handle_inputs(self)?;
            self.mailbox().inbox.take_inputs(&mut mail);
            for mail in mail.drain(..) {
                match mail {
                    Mail::Batch(batch, sent_at) => {
                        for (sender, frame) in batch.frames.iter() {
                            if let Err(error) = shard.handle_frame(sent_at, sender, frame) {
                                tracing::warn!(%sender, %error, "ignoring the rest of a frame");
                            }
                        }
                        self.mailbox().release_frames(&batch.frames);
                        requests.extend(batch.requests.into_iter().map(|request| (sent_at, request)));
                    }
                    Mail::Notice(notice) => shard.handle_notice(notice),
                    Mail::Stop => return Ok(()),
                }
            }
            if !crate::experiment::Switch::CallsFirst.is_enabled() || pacer.has_backlog() {
                self.handle_requests(shard, &mut requests);
            }
            shard.run_iteration(&mut pacer, self)?;
            pacer.pause_thread(|pause| match crate::experiment::Switch::SyncEndsPause.is_enabled() {
                true => shard.wait_for_input(pause),
                false => thread::sleep(pause),
            });
            let timeout = if requests.is_empty() {
                shard.prepare_to_wait()
            } else if self.can_handle_request() {
                Duration::ZERO
            } else {
                shard.prepare_to_wait().min(MIN_WAIT_TIME)
            };
            if !timeout.is_zero() && self.mailbox().inbox.prepare_to_wait() {
                thread::park_timeout(timeout.clamp(MIN_WAIT_TIME, MAX_WAIT_TIME));
            }
        }
    }

    /// A response can be far larger than its request, so requests wait while the host is behind.
    fn can_handle_request(&self) -> bool {
        self.mailbox().has_room_for_response(self.response_bytes)
    }

    /// Each of `requests` has the time at which it entered the mailbox.
    fn handle_requests(&mut self, shard: &mut Shard, requests: &mut VecDeque<(Instant, QueuedRequest)>) {
        let mut deadline = None;
        while !requests.is_empty()
            && self.can_handle_request()
            && let now = Instant::now()
            && now < *deadline.get_or_insert(now + REQUEST_TIME_BUDGET)
        {
            let count = requests.len().min(REQUEST_QUANTUM);
            self.mailbox().release_requests(requests.range(..count).map(|(_, request)| request));
            for (sent_at, queued) in requests.drain(..count) {
                shard.stage_times[Stage::RequestMailbox].record_items(1, now - sent_at);
                self.handle_request(shard, now, queued.arrived_at, queued.request);
            }
        }
    }

    fn handle_request(&mut self, shard: &mut Shard, now: Instant, arrived_at: Instant, mut request: ClientRequest) {
        if let Route::Timeline(timeline) = request.route
            && let Some(other) = shard.find_serving_shard(timeline)
            && let Some(batch) = self.batches.get_mut(usize::from(other.shard_index()))
        {
            let request = ClientRequest { route: Route::Shard(other.shard_index()), ..request };
            return batch.push_request(QueuedRequest::new(arrived_at, request));
        }
        if let RequestBody::TimedCall { timeout_ms, .. } = &mut request.request.body {
            let wait_ms = u32::try_from((now - arrived_at).as_millis()).unwrap_or(u32::MAX);
            if wait_ms > *timeout_ms {
                let message =
                    format!("the call has waited wait_ms={wait_ms} for its shard, with timeout_ms={timeout_ms}");
                let body = ResponseBody::Refused(Failure::new(ErrorCode::Timeout, message));
                return self
                    .send_response(request.connection, Response { request_id: request.request.request_id, body });
            }
            *timeout_ms = (*timeout_ms - wait_ms).max(1);
        }
        shard.handle_request(now, request);
    }
}

impl Drop for ShardLoop {
    fn drop(&mut self) {
        if thread::panicking() {
            self.host_inbox.send_input(Output::Failed(anyhow!("the thread of shard={} panicked", self.id)));
        }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{MemoryBudget, client::Topology};

    use super::*;

    #[test]
    fn requests_wait_until_the_host_has_taken_large_responses() {
        let (mailboxes, host_inbox) = (Arc::from([Mailbox::new(&MemoryBudget::default())]), Inbox::new(|| {}));
        let (mut shard_loop, mut outputs) = (ShardLoop::new(NodeId(1), mailboxes, host_inbox.clone()), Vec::new());
        let body = ResponseBody::Topology(Topology { replicas: vec![vec![NodeId(1)]; 1024], ..Topology::default() });
        for request_id in 0.. {
            assert!(request_id < 1000, "the responses are unbounded");
            shard_loop.send_response(ConnectionId(1), Response { request_id, body: body.clone() });
            shard_loop.flush(Instant::now(), Duration::ZERO);
            if !shard_loop.can_handle_request() {
                break;
            }
        }
        host_inbox.take_inputs(&mut outputs);
        let Output::Batch { response_bytes, .. } = outputs[0] else { panic!("expected a batch") };
        shard_loop.mailbox().release_responses(response_bytes);
        assert!(shard_loop.can_handle_request());
    }
}
