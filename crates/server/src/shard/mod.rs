//! One shard of a host: it feeds a sans-IO [`Node`] and performs its effects. It owns a data directory, the threads that
//! write it and the engines, and has no socket.
//!
//! Each iteration takes everything that has arrived and runs a few turns. A flush then passes the output to the host, and one
//! batch to the log thread. On a busy shard, [`Pacer`] lets several iterations share a flush.

mod access;
mod interface;
mod removal;
mod rotation;
mod server_requests;
mod startup;

use std::{
    mem,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use vatline_model::{
    ConnectionId, NodeId, TimelineId,
    admin::{
        AdminRequest,
        server::ServerReport,
        stage_times::{Stage, StageTimes},
    },
};
use vatline_node::{CheckpointJob, Effect, FrameError, Node};
use vatline_storage::{DataDirectory, LogBatch, LogHandle};

use self::{
    access::{Access, Waiter},
    rotation::HeldRequests,
};
pub use self::{
    interface::{ClientRequest, Notice, Outlet, Route, SecretsState, ShardEvent, ShardReport},
    startup::ShardPlan,
};
use crate::{
    archive::CaptureSchedule,
    background::BackgroundPool,
    clock::Clock,
    console_log::ConsoleLog,
    disk_threads::DiskThreads,
    founding_permit::FoundingPermit,
    hardware_probe::HardwareProbe,
    inbox::{Inbox, Input},
    known_members::KnownMembers,
    pacing::{Flush, Pacer},
    processor_meter::ProcessorMeter,
    record::RecordService,
    reply_thread::ReplyThread,
    request_sampler::RequestSampler,
    sealed_id::IdKey,
    stage_queue::StageQueue,
    step_meter::StepMeter,
    stored_version::StoredVersion,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Serving,
    HandingOver,
    HandedOver,
}

/// The inputs since the last flush.
#[derive(Default)]
struct UnflushedInputs {
    requests: StageQueue,
    frame_bytes: StageQueue,
    synced_records: StageQueue,
}

pub struct Shard {
    id: NodeId,
    node: Node,
    clock: Clock,
    stored_version: Arc<StoredVersion>,
    secrets: SecretsState,
    access: Access,
    /// One for each secret that the cluster key has had.
    id_keys: Vec<IdKey>,
    /// `None` before the host listens, and once the node has started.
    held_requests: Option<HeldRequests>,
    sampler: RequestSampler,
    /// Operator requests that are answered in the next iteration, which has an [`Outlet`].
    server_requests: Vec<(ConnectionId, u64, AdminRequest)>,
    report_tickets: Vec<u64>,
    /// Only the first shard has these two.
    known_members: Option<KnownMembers>,
    founding_permit: Option<FoundingPermit>,
    data_directory: PathBuf,
    /// What this process has last passed to [`DataDirectory::set_unreplicated`].
    has_sole_replica: Option<bool>,
    /// The shard has sent [`ShardEvent::ReplicaStored`].
    has_reported_replica: bool,
    is_archive_update_due: bool,
    /// The shard is left from a higher count.
    is_surplus: bool,
    capture_schedule: CaptureSchedule,
    inbox: Inbox,
    inputs: Vec<Input>,
    batches: Vec<LogBatch>,
    checkpoint: Option<CheckpointJob>,
    disk: DiskThreads,
    export: ReplyThread,
    hardware_probe: HardwareProbe,
    record: RecordService,
    log: LogHandle,
    background: BackgroundPool,
    console: ConsoleLog,
    step_meter: StepMeter,
    processor_meter: ProcessorMeter,
    report: ServerReport,
    pub stage_times: StageTimes,
    unflushed: UnflushedInputs,
    phase: Phase,
}

impl Shard {
    /// Reads the clock itself, because a time from before the arrival of `frame` would make its sender seem ahead.
    #[inline]
    pub fn handle_frame(&mut self, queued_at: Instant, sender: NodeId, frame: &[u8]) -> Result<(), FrameError> {
        let now = Instant::now();
        self.stage_times[Stage::FrameMailbox].record_items(frame.len(), now - queued_at);
        self.unflushed.frame_bytes.add_items(now, frame.len());
        self.node.handle_frame(self.clock.advance_to(now), sender, frame)
    }

    /// See [`Node::find_serving_shard`].
    #[inline]
    pub fn find_serving_shard(&self, timeline: TimelineId) -> Option<NodeId> {
        self.node.find_serving_shard(timeline)
    }

    pub fn handle_notice(&mut self, notice: Notice) {
        let now = self.clock.read_now();
        match notice {
            Notice::HostConnected(host) => self.node.handle_peer_connect(now, host),
            Notice::HostReset(host) => self.node.handle_peer_disconnect(now, host),
            Notice::Secrets(state) => self.update_secrets(state),
            Notice::ProbeAnswer { host, round_id, answer } => {
                self.access.confirmations.handle_answer(host, round_id, answer);
            }
            Notice::ConfirmSecrets(sender) => {
                self.access.confirmations.add_waiter(Instant::now(), Waiter::Channel(sender))
            }
            Notice::UnknownOperator(connection) => {
                self.access.confirmations.add_waiter(Instant::now(), Waiter::Hello(connection));
            }
            Notice::GetReport { ticket } => self.report_tickets.push(ticket),
            Notice::BeginShutdown => {
                self.phase = Phase::HandingOver;
                self.node.begin_shutdown(now);
            }
        }
    }

    /// Takes what the shard's other threads have sent.
    pub fn handle_inputs(&mut self, outlet: &mut impl Outlet) -> anyhow::Result<()> {
        let mut inputs = mem::take(&mut self.inputs);
        self.inbox.take_inputs(&mut inputs);
        inputs.drain(..).try_for_each(|input| self.handle_input(input, outlet))?;
        self.inputs = inputs;
        for result in self.background.poll_failures() {
            self.node.handle_job_result(self.clock.read_now(), result);
        }
        Ok(())
    }

    /// Runs a few turns, and flushes if `pacer` says so.
    pub fn run_iteration(&mut self, pacer: &mut Pacer, outlet: &mut impl Outlet) -> anyhow::Result<()> {
        self.node.update_cluster_version(|version| self.stored_version.raise_version(version))?;
        self.release_held_requests();
        self.poll_confirmations(outlet);
        self.answer_server_requests(outlet);
        self.run_node(pacer, outlet)?;
        self.store_startup_state()?;
        if !self.has_reported_replica && self.node.has_stored_replica() {
            self.has_reported_replica = true;
            outlet.send_event(ShardEvent::ReplicaStored);
        }
        if self.is_surplus {
            self.prepare_removal();
        }
        if mem::take(&mut self.is_archive_update_due) {
            self.disk.adopt_archive(self.node.find_peer_archive())?;
        }
        if self.phase == Phase::HandingOver && self.node.is_shutdown_complete() {
            self.phase = Phase::HandedOver;
            outlet.send_event(ShardEvent::HandedOver);
            outlet.flush(Instant::now(), Duration::ZERO);
        }
        let now = Instant::now();
        self.node.record_step_time(pacer.get_iteration_time(now));
        self.report.shard_iterations_total += 1;
        self.report.shard_paused_seconds_total = pacer.get_paused_time().as_secs_f64();
        self.step_meter.end_iteration(now, &mut self.report);
        if let Some(score) = self.processor_meter.poll_score(now) {
            self.node.set_processor_score(score);
        }
        if let Some(report) = self.record.poll_report(now, &self.disk.archive) {
            self.node.set_record_report(report);
        }
        Ok(())
    }

    /// Returns for how long the event loop may block. If that is not zero, the next input wakes it.
    pub fn prepare_to_wait(&mut self) -> Duration {
        let timeout = self.node.get_deadline().saturating_sub(self.clock.read_now().monotonic);
        if !timeout.is_zero() && self.inbox.prepare_to_wait() { timeout } else { Duration::ZERO }
    }

    /// Returns when the shard's files are closed.
    pub fn close(mut self) {
        if self.phase != Phase::Serving {
            self.node.finish_shutdown(|effect| {
                if let Effect::AppendLog(batch) = effect {
                    self.disk.append_log(batch);
                }
            });
        }
        self.inbox.close();
        drop((self.node, self.background, self.log));
        self.export.join();
        self.record.join();
        self.disk.join();
    }

    /// Lends the node to `drive`, with the function that performs its effects. Log batches and checkpoints are only collected.
    fn drive_node<T>(
        &mut self,
        outlet: &mut impl Outlet,
        drive: impl FnOnce(&mut Node, &mut dyn FnMut(Effect<'_>)) -> T,
    ) -> T {
        let Self { node, batches, checkpoint, .. } = self;
        drive(node, &mut |effect| match effect {
            Effect::SendFrame { peer, frame } => outlet.send_frame(self.id, peer, frame),
            Effect::Respond { connection, response } => {
                self.sampler.record_response(connection, &response);
                outlet.send_response(connection, response);
            }
            Effect::AppendLog(batch) => batches.push(batch),
            Effect::ApplyCheckpoint(job) => *checkpoint = Some(job),
            Effect::ReadStore(job) => self.disk.read_store(job, self.inbox.clone()),
            Effect::ExportRows { connection, request_id, job } => {
                self.export.start_job(&self.inbox, connection, request_id, move || {
                    server_requests::encode_document(&job.execute())
                })
            }
            Effect::StartJob(job) => self.background.start_job(job),
            Effect::ResumeJob { job, fetched } => self.background.resume_job(job, fetched),
            Effect::InstallDeploy { deploy, bundle } => {
                self.record.set_deploy(bundle.clone());
                self.background.set_deploy(deploy, bundle);
            }
            Effect::UpdateMembers { members, .. } => {
                self.is_archive_update_due = true;
                if let Some(known_members) = &mut self.known_members {
                    let new_client_addresses = known_members.update(members);
                    let peer_addresses = known_members.list_peer_addresses();
                    outlet.send_event(ShardEvent::UpdateAddresses { peer_addresses, new_client_addresses });
                }
            }
            Effect::ClearCopyFlag => self.disk.clear_copy_flag(),
        })
    }

    /// Runs a few turns without a flush. Returns true if more are ready.
    pub fn run_turns(&mut self, outlet: &mut impl Outlet) -> bool {
        let now = self.clock.read_now();
        self.drive_node(outlet, |node, perform| node.run_turns(now, perform))
    }

    /// Sleeps for `timeout`, or until a thread of the shard sends an input.
    pub fn wait_for_input(&mut self, timeout: Duration) {
        if self.inbox.prepare_to_wait() {
            std::thread::park_timeout(timeout);
        }
    }

    fn run_node(&mut self, pacer: &mut Pacer, outlet: &mut impl Outlet) -> anyhow::Result<()> {
        let has_backlog = self.run_turns(outlet);
        match pacer.choose_flush(Instant::now(), has_backlog) {
            Flush::Nothing => {}
            Flush::Log => self.drive_node(outlet, |node, perform| node.flush_log(perform)),
            Flush::All => {
                if crate::experiment::Switch::LateSync.is_enabled() {
                    self.handle_inputs(outlet)?;
                }
                self.flush_outputs(pacer, outlet);
            }
        }
        self.batches.drain(..).for_each(|batch| self.disk.append_log(batch));
        let (now, checkpoint) = (self.clock.advance_to(Instant::now()), self.checkpoint.take());
        self.capture_schedule.poll_capture(now, &mut self.node, &self.disk.archive, checkpoint.is_some());
        checkpoint.into_iter().for_each(|job| self.disk.apply_checkpoint(job));
        Ok(())
    }

    fn flush_outputs(&mut self, pacer: &Pacer, outlet: &mut impl Outlet) {
        let now = self.clock.advance_to(Instant::now());
        self.drive_node(outlet, |node, perform| node.flush_outputs(now, perform));
        let flushed_at = Instant::now();
        self.report.shard_flushes_total += 1;
        self.stage_times[Stage::RequestIteration] += self.unflushed.requests.finish_items(flushed_at);
        self.stage_times[Stage::FrameIteration] += self.unflushed.frame_bytes.finish_items(flushed_at);
        self.stage_times[Stage::LogIteration] += self.unflushed.synced_records.finish_items(flushed_at);
        // Sockets come first, because a follower's round trip and sync take longer than the local sync. A busy
        // node is itself a follower in every flush, and has many sockets to write.
        if pacer.is_busy() {
            self.batches.drain(..).for_each(|batch| self.disk.append_log(batch));
        }
        outlet.flush(flushed_at, pacer.get_client_interval());
    }

    /// Stores what the next start must know before it reads the data.
    fn store_startup_state(&mut self) -> anyhow::Result<()> {
        if let Some(known_members) = self.known_members.as_mut().filter(|_| self.node.is_map_durable()) {
            known_members.write_changes();
        }
        let has_sole_replica = self.node.has_sole_replica();
        if self.has_sole_replica.replace(has_sole_replica) != Some(has_sole_replica) {
            DataDirectory::set_unreplicated(&self.data_directory, has_sole_replica)?;
        }
        Ok(())
    }

    fn handle_input(&mut self, input: Input, outlet: &mut impl Outlet) -> anyhow::Result<()> {
        let (node, now) = (&mut self.node, self.clock.read_now());
        match input {
            Input::LogSynced { durable_sequence, duration, byte_count, queue_time, synced_at } => {
                let (taken_at, record_count) = (Instant::now(), queue_time.item_count as usize);
                self.stage_times[Stage::LogQueue] += queue_time;
                self.stage_times[Stage::LogWrite].record_items(record_count, duration);
                self.stage_times[Stage::LogCompletion].record_items(record_count, taken_at - synced_at);
                self.unflushed.synced_records.add_items(taken_at, record_count);
                self.report.log_syncs_total += 1;
                self.report.log_sync_seconds_total += duration.as_secs_f64();
                self.report.log_written_bytes_total += byte_count as u64;
                node.handle_log_sync(now, durable_sequence);
                if let Some(permit) = self.founding_permit.take_if(|_| node.has_stored_replica()) {
                    permit.delete_file()?;
                }
            }
            Input::CheckpointApplied { duration } => {
                self.report.checkpoints_total += 1;
                self.report.checkpoint_seconds_total += duration.as_secs_f64();
                node.set_record_report(self.record.get_report(&self.disk.archive));
                node.handle_checkpoint_done(now);
            }
            Input::StoreRead(result) => node.handle_read_result(now, result),
            Input::JobFetch(thread, job, needs) if self.background.record_fetch(thread) => {
                node.handle_job_fetch(now, job, needs)
            }
            Input::JobFinished(thread, result) if self.background.record_result(thread) => {
                node.handle_job_result(now, *result)
            }
            Input::JobFetch(..) | Input::JobFinished(..) => {}
            Input::Respond(connection, response) => outlet.send_response(connection, *response),
            Input::Fail(error) => return Err(error),
        }
        Ok(())
    }
}
