//! Runs each shard of a host on a thread of its own.
//!
//! The host's thread keeps all sockets, so the frames of all shards for one peer share its packets, and so do the
//! responses for one client. Threads exchange one batch per flush.
//!
//! # Invariants
//! - No thread waits for another. A shard that is too far behind loses frames, and its requests are refused.
//! - Frames and notices reach a shard in order, and before any later request.

mod mail;
mod shard_loop;

use std::{
    mem,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Context;
use vatline_directory::select_shard_index;
use vatline_model::{
    ConnectionId, ErrorCode, Failure, NodeId,
    admin::stage_times::{Stage, StageTime},
    client::{RequestBody, Response, ResponseBody},
};
use vatline_node::FrameError;
use vatline_script::REQUIRED_THREAD_STACK_BYTES;

pub use self::mail::Output;
use self::{
    mail::{InputBatch, Mail, Mailbox, QueuedRequest},
    shard_loop::ShardLoop,
};
use crate::{
    host::Shards,
    inbox::Inbox,
    pacing::Pacer,
    shard::{ClientRequest, Notice, Outlet, Route, ShardPlan},
    stage_queue::StageQueue,
};

pub struct ShardThreads {
    active_count: u8,
    mailboxes: Arc<[Mailbox]>,
    /// What each shard gets at the end of the host's iteration.
    batches: Vec<InputBatch>,
    /// The contents of `batches`.
    unsent_frame_bytes: StageQueue,
    unsent_requests: StageQueue,
    /// The responses of the host's own.
    responses: Vec<(ConnectionId, Response)>,
    inbox: Inbox<Output>,
    outputs: Vec<Output>,
    /// That of each shard's last flush.
    client_intervals: Vec<Duration>,
    threads: Vec<JoinHandle<()>>,
}

impl ShardThreads {
    /// Recovers all shards in parallel. They run from their first notice on.
    pub fn start(plans: Vec<ShardPlan>, inbox: Inbox<Output>) -> anyhow::Result<Self> {
        let mut shards = Self {
            active_count: plans[0].shard_counts.active,
            mailboxes: plans.iter().map(|plan| Mailbox::new(&plan.options.memory)).collect(),
            batches: plans.iter().map(|_| InputBatch::default()).collect(),
            unsent_frame_bytes: StageQueue::default(),
            unsent_requests: StageQueue::default(),
            responses: Vec::new(),
            inbox,
            outputs: Vec::new(),
            client_intervals: vec![Duration::ZERO; plans.len()],
            threads: Vec::new(),
        };
        let mut recoveries = Vec::new();
        for plan in plans {
            let (sender, receiver) = mpsc::channel();
            let builder = thread::Builder::new().name(format!("shard-{}", plan.config.node_id.shard_index()));
            let shard_loop = ShardLoop::new(plan.config.node_id, shards.mailboxes.clone(), shards.inbox.clone());
            shards
                .threads
                .push(builder.stack_size(REQUIRED_THREAD_STACK_BYTES).spawn(move || shard_loop.run(plan, &sender))?);
            recoveries.push(receiver);
        }
        recoveries.into_iter().try_for_each(|receiver| receiver.recv().context("the thread of a shard panicked")?)?;
        Ok(shards)
    }
}

impl Shards for ShardThreads {
    fn get_count(&self) -> u8 {
        self.mailboxes.len() as u8
    }

    fn deliver_frame(&mut self, now: Instant, sender: NodeId, shard_index: u8, frame: &[u8]) -> Result<(), FrameError> {
        self.unsent_frame_bytes.add_items(now, frame.len());
        self.batches[usize::from(shard_index)].frames.push_frame(sender, frame);
        Ok(())
    }

    fn deliver_request(&mut self, now: Instant, request: ClientRequest) {
        let shard_index = usize::from(match request.route {
            Route::Timeline(timeline) => select_shard_index(timeline, self.active_count),
            Route::Shard(shard_index) => shard_index,
        });
        let (batch, mailbox) = (&mut self.batches[shard_index], &self.mailboxes[shard_index]);
        let (connection, request_id) = (request.connection, request.request.request_id);
        let body = if matches!(request.request.body, RequestBody::Ping) {
            // A long step of one shard must not make clients avoid the others.
            ResponseBody::Done
        } else if let request = QueuedRequest::new(now, request)
            && mailbox.has_room_after(batch, &request)
        {
            self.unsent_requests.add_items(now, 1);
            return batch.push_request(request);
        } else {
            let message = format!("shard_index={shard_index} has a backlog of unread requests");
            ResponseBody::Refused(Failure::new(ErrorCode::Overloaded, message))
        };
        self.responses.push((connection, Response { request_id, body }));
    }

    fn send_notice(&mut self, shard_index: u8, notice: Notice) {
        let mailbox = &self.mailboxes[usize::from(shard_index)];
        mailbox.send_batch(&mut self.batches[usize::from(shard_index)]);
        mailbox.inbox.send_input(Mail::Notice(notice));
    }

    fn handle_inputs(&mut self, _host: &mut impl Outlet) -> anyhow::Result<()> {
        // The shards need not wake this thread while it reads its sockets.
        self.inbox.take_inputs(&mut self.outputs);
        Ok(())
    }

    fn run_iteration(&mut self, pacer: &mut Pacer, host: &mut impl Outlet) -> anyhow::Result<()> {
        self.mailboxes.iter().zip(&mut self.batches).for_each(|(mailbox, batch)| mailbox.send_batch(batch));
        let sent_at = Instant::now();
        host.record_stage_time(Stage::FrameDispatch, self.unsent_frame_bytes.finish_items(sent_at));
        host.record_stage_time(Stage::RequestDispatch, self.unsent_requests.finish_items(sent_at));
        let (mut frame_time, mut response_time) = (StageTime::default(), StageTime::default());
        self.inbox.take_inputs(&mut self.outputs);
        for output in self.outputs.drain(..) {
            match output {
                Output::Batch { sender, frames, responses, response_bytes, client_interval, flushed_at } => {
                    frame_time.record_items(frames.get_byte_count(), sent_at - flushed_at);
                    response_time.record_items(responses.len(), sent_at - flushed_at);
                    frames.iter().for_each(|(recipient, frame)| host.send_frame(sender, recipient, frame));
                    responses.into_iter().for_each(|(connection, response)| host.send_response(connection, response));
                    self.mailboxes[usize::from(sender.shard_index())].release_responses(response_bytes);
                    self.client_intervals[usize::from(sender.shard_index())] = client_interval;
                }
                Output::Event(event) => host.send_event(event),
                Output::Failed(error) => return Err(error),
            }
        }
        self.responses.drain(..).for_each(|(connection, response)| host.send_response(connection, response));
        let client_interval = self.client_intervals.iter().sum::<Duration>() / u32::from(self.get_count());
        host.record_stage_time(Stage::FrameOutput, frame_time);
        host.record_stage_time(Stage::ResponseOutput, response_time);
        host.flush(sent_at, client_interval.max(pacer.get_client_interval()));
        Ok(())
    }

    fn prepare_to_wait(&mut self) -> Duration {
        if self.inbox.prepare_to_wait() { Duration::MAX } else { Duration::ZERO }
    }

    fn close(self) {}
}

impl Drop for ShardThreads {
    fn drop(&mut self) {
        self.inbox.close();
        self.mailboxes.iter().for_each(|mailbox| mailbox.inbox.send_input(Mail::Stop));
        for thread in mem::take(&mut self.threads) {
            // A panic has already stopped the host with an error.
            let _ = thread.join();
        }
    }
}
