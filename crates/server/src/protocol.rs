//! The protocol thread: it feeds the sans-IO [`Node`] and performs its effects.
//!
//! Each iteration reads everything that is ready and runs a few turns. A flush then writes each socket once, and hands
//! one batch to the log thread. On a busy node, [`Pacer`] lets several iterations share a flush.

mod access;
mod rotation;

use std::time::{Duration, Instant};

use vatline_model::{
    ConnectionId, MemoryBudget, NodeId,
    admin::{
        AdminRequest,
        replication::DiskState,
        server::{ServerReport, ServerRequest},
    },
    client::{Request, Response, ResponseBody},
};
use vatline_node::{Effect, Node};
use vatline_storage::{LogBatch, LogHandle};

use self::{
    access::{Access, Waiter},
    rotation::HeldRequests,
};
use crate::{
    background::BackgroundPool,
    clock::Clock,
    console_log::ConsoleLog,
    credential::CredentialDigest,
    disk_threads::DiskThreads,
    founding_permit::FoundingPermit,
    inbox::{Inbox, Input},
    known_members::KnownMembers,
    pacing::{Flush, Pacer},
    process,
    processor_meter::ProcessorMeter,
    record::{RecordService, Sources},
    reply_thread::ReplyThread,
    request_sampler::RequestSampler,
    sealed_id::{IdKey, select_calls},
    secrets::{Gossip, InstalledSecrets, SalvagePermit},
    step_meter::StepMeter,
    transport::{Handler, PeerEvent, Transport},
};

/// How long a graceful stop waits for leaderships to be handed over and for HTTP requests to finish.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// Passes the transport's events to the node.
pub struct Dispatcher {
    node: Node,
    clock: Clock,
    secrets: InstalledSecrets,
    /// The version that the node and the transport use.
    applied_secrets_version: u64,
    gossip: Gossip,
    access: Access,
    /// One for each secret that the cluster key has had.
    id_keys: Vec<IdKey>,
    /// `None` once the node has started.
    held_requests: Option<HeldRequests>,
    sampler: RequestSampler,
    /// Operator requests that the server answers once the transport is no longer borrowed.
    server_requests: Vec<(ConnectionId, u64, AdminRequest)>,
}

impl Handler for Dispatcher {
    fn handle_peer_frame(&mut self, now: Instant, peer: NodeId, frame: &[u8]) -> Result<(), String> {
        if Gossip::owns_frame(frame) {
            return self.gossip.handle_frame(peer, frame, &mut self.secrets, &mut self.access.confirmations);
        }
        if self.has_lost_secrets() {
            return Ok(());
        }
        self.node.handle_frame(self.clock.advance_to(now), peer, frame).map_err(|error| error.to_string())
    }

    fn handle_peer_event(&mut self, now: Instant, peer: NodeId, event: PeerEvent) {
        match event {
            PeerEvent::Connected => self.gossip.handle_connect(peer, self.secrets.secrets().version),
            PeerEvent::Reset | PeerEvent::Failed => self.gossip.handle_disconnect(peer),
        }
        match event {
            PeerEvent::Connected => self.node.handle_peer_connect(self.clock.advance_to(now), peer),
            PeerEvent::Reset => self.node.handle_peer_disconnect(self.clock.advance_to(now), peer),
            // A timeout is left to the failure detector, which is faster and knows more.
            PeerEvent::Failed => {}
        }
    }

    fn handle_request(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        operator: Option<CredentialDigest>,
        request: Request,
    ) {
        self.admit_request(now, connection, operator, request);
    }
}

impl Dispatcher {
    pub fn new(node: Node, clock: Clock, secrets: InstalledSecrets, salvage_permit: SalvagePermit) -> Self {
        Self {
            node,
            clock,
            secrets,
            applied_secrets_version: 0,
            gossip: Gossip::default(),
            access: Access::new(salvage_permit),
            id_keys: Vec::new(),
            held_requests: Some(HeldRequests::new()),
            sampler: RequestSampler::new(),
            server_requests: Vec::new(),
        }
    }

    /// Returns true while the node uses older secrets than it has once stored. It is then cut off from peers and calls.
    #[inline]
    fn has_lost_secrets(&self) -> bool {
        self.applied_secrets_version < self.secrets.required_version()
    }
}

#[derive(Default)]
pub struct Shutdown {
    /// `None` while the node is not stopping.
    deadline: Option<Instant>,
    is_http_stopped: bool,
    is_immediate: bool,
}

pub struct ProtocolThread {
    pub dispatcher: Dispatcher,
    pub transport: Transport,
    pub known_members: KnownMembers,
    pub founding_permit: Option<FoundingPermit>,
    pub inbox: Inbox,
    pub disk: DiskThreads,
    pub export: ReplyThread,
    pub record: RecordService,
    pub log: LogHandle,
    pub background: BackgroundPool,
    pub console: ConsoleLog,
    pub memory: MemoryBudget,
    pub report: ServerReport,
    pub shutdown: Shutdown,
}

impl ProtocolThread {
    /// Runs the node until it is stopped or fails, and then closes its sockets and files.
    pub fn run(mut self) -> anyhow::Result<()> {
        let result = self.run_event_loop();
        self.inbox.close();
        // The sockets close first, so that peers elect new leaders even if the disk does not respond.
        drop((self.transport, self.dispatcher, self.background, self.log));
        self.export.join();
        self.record.join();
        self.disk.join();
        result
    }

    fn update_archive(&self) -> anyhow::Result<()> {
        self.disk.adopt_archive(self.dispatcher.node.find_peer_archive())
    }

    fn run_event_loop(&mut self) -> anyhow::Result<()> {
        let (mut inputs, mut batches) = (Vec::new(), Vec::new());
        let (mut pacer, mut step_meter) = (Pacer::new(Instant::now()), StepMeter::new(Instant::now()));
        let mut processor_meter = ProcessorMeter::default();
        self.update_archive()?;
        loop {
            self.poll_secrets();
            self.answer_server_requests();
            self.run_node(&mut pacer, &mut batches);
            self.known_members.write_changes(&self.dispatcher.node)?;
            if self.known_members.take_update_flag() {
                self.update_archive()?;
            }
            if self.is_stopped() {
                self.transport.flush();
                return Ok(());
            }
            let now = Instant::now();
            step_meter.end_iteration(now, &mut self.report);
            if let Some(score) = processor_meter.poll_score(now) {
                self.dispatcher.node.set_processor_score(score);
            }
            if let Some(report) = self.record.poll_report(now, &self.disk.archive) {
                self.dispatcher.node.set_record_report(report);
            }
            let pause = pacer.end_iteration(now);
            if !pause.is_zero() {
                std::thread::sleep(pause);
            }
            let timeout =
                self.dispatcher.node.get_deadline().saturating_sub(self.dispatcher.clock.read_now().monotonic);
            let is_waiting = !timeout.is_zero() && self.inbox.prepare_to_wait();
            self.transport.wait(if is_waiting { timeout } else { Duration::ZERO })?;
            pacer.begin_iteration(Instant::now());

            self.inbox.take_inputs(&mut inputs);
            for input in inputs.drain(..) {
                self.handle_input(input)?;
            }
            self.transport.receive(&mut self.dispatcher);
            for result in self.background.poll_failures() {
                self.dispatcher.node.handle_job_result(self.dispatcher.clock.read_now(), result);
            }
        }
    }

    fn run_node(&mut self, pacer: &mut Pacer, batches: &mut Vec<LogBatch>) {
        let has_lost_secrets = self.dispatcher.has_lost_secrets();
        let Dispatcher { node, clock, sampler, .. } = &mut self.dispatcher;
        let mut perform = |effect: Effect<'_>| match effect {
            // An empty frame still dials the peer, which then announces its secrets.
            Effect::SendFrame { peer, .. } if has_lost_secrets => self.transport.send_frame(peer, &[]),
            Effect::SendFrame { peer, frame } => self.transport.send_frame(peer, frame),
            Effect::Respond { connection, response } => {
                sampler.record_response(connection, &response);
                self.transport.send_response(connection, &response);
            }
            Effect::AppendLog(batch) => batches.push(batch),
            Effect::ApplyCheckpoint(checkpoint) => self.disk.apply_checkpoint(checkpoint),
            Effect::ExportRows { connection, request_id, job } => {
                self.export.start_job(&self.inbox, connection, request_id, move || {
                    ResponseBody::Admin(serde_json::to_string(&job.execute()).expect("a page is serializable"))
                })
            }
            Effect::StartJob(job) => self.background.start_job(job),
            Effect::ResumeJob { job, fetched } => self.background.resume_job(job, fetched),
            Effect::InstallDeploy { deploy, bundle } => {
                self.record.set_deploy(bundle.clone());
                self.background.set_deploy(deploy, bundle);
            }
            Effect::UpdateMembers { members, .. } => {
                self.transport.send_new_addresses(self.known_members.update(members));
                self.transport.set_peers(self.known_members.list_peer_addresses());
            }
            Effect::ClearCopyFlag => self.disk.clear_copy_flag(),
        };
        let has_backlog = node.run_turns(clock.read_now(), &mut perform);
        let now = Instant::now();
        match pacer.choose_flush(now, has_backlog) {
            Flush::Nothing => {}
            Flush::Log => node.flush_log(perform),
            Flush::All => {
                node.flush_outputs(clock.advance_to(now), perform);
                // Sockets come first, because a follower's round trip and sync take longer than the local sync. A busy
                // node is itself a follower in every flush, and has many sockets to write.
                if pacer.is_busy() {
                    batches.drain(..).for_each(|batch| self.disk.append_log(batch));
                }
                self.transport.flush_paced(now, pacer.get_client_interval());
            }
        }
        batches.drain(..).for_each(|batch| self.disk.append_log(batch));
    }

    fn handle_input(&mut self, input: Input) -> anyhow::Result<()> {
        let Dispatcher { node, clock, .. } = &mut self.dispatcher;
        let now = clock.read_now();
        match input {
            Input::LogSynced { durable_sequence, duration, byte_count } => {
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
            Input::JobFetch(thread, job, needs) if self.background.record_fetch(thread) => {
                node.handle_job_fetch(now, job, needs)
            }
            Input::JobFinished(thread, result) if self.background.record_result(thread) => {
                node.handle_job_result(now, *result)
            }
            Input::JobFetch(..) | Input::JobFinished(..) => {}
            Input::Respond(connection, response) => self.transport.send_response(connection, &response),
            Input::GetReport(sender) => drop(sender.send(self.build_report())),
            Input::ConfirmSecrets(sender) => {
                self.dispatcher.access.confirmations.add_waiter(Instant::now(), Waiter::Channel(sender))
            }
            Input::BeginShutdown if self.shutdown.deadline.is_none() => {
                tracing::info!("handing over leaderships");
                self.shutdown.deadline = Some(Instant::now() + SHUTDOWN_TIMEOUT);
                node.begin_shutdown(now);
            }
            Input::BeginShutdown => {}
            Input::HttpStopped => self.shutdown.is_http_stopped = true,
            Input::Stop => self.shutdown.is_immediate = true,
            Input::Fail(error) => return Err(error),
        }
        Ok(())
    }

    fn is_stopped(&self) -> bool {
        let Shutdown { deadline, is_http_stopped, is_immediate } = self.shutdown;
        let Some(deadline) = deadline.filter(|_| !is_immediate) else { return is_immediate };
        let is_handed_over = self.dispatcher.node.is_shutdown_complete();
        let is_expired = Instant::now() >= deadline;
        if is_expired {
            tracing::warn!(is_handed_over, is_http_stopped, timeout = ?SHUTDOWN_TIMEOUT, "the graceful stop timed out");
        }
        is_expired || (is_handed_over && is_http_stopped)
    }

    fn answer_server_requests(&mut self) {
        while let Some((connection, request_id, request)) = self.dispatcher.server_requests.pop() {
            let document = match request {
                AdminRequest::Server(ServerRequest::ReadConsole { first_sequence }) => {
                    serde_json::json!(self.console.read_records(first_sequence))
                }
                AdminRequest::Server(ServerRequest::UploadArchive) => {
                    let archiver = self.disk.archive.get_archiver().inspect(|archiver| archiver.request_upload());
                    serde_json::json!(archiver.map(|archiver| archiver.get_report()))
                }
                AdminRequest::Server(ServerRequest::RequestCheckpoint) => {
                    self.dispatcher.node.request_checkpoint();
                    serde_json::Value::Null
                }
                AdminRequest::Server(ServerRequest::GetArchiveConfig) => {
                    serde_json::json!(self.disk.archive.get_config())
                }
                AdminRequest::Server(ServerRequest::GetSecretsReport) => serde_json::json!(self.build_secrets_report()),
                AdminRequest::Server(ServerRequest::InstallSecrets { update }) => {
                    let body = self.install_secrets(&update);
                    self.transport.send_response(connection, &Response { request_id, body });
                    continue;
                }
                AdminRequest::Record(request) => {
                    let sources = Sources {
                        now: self.dispatcher.clock.read_now(),
                        node: &mut self.dispatcher.node,
                        archiver: self.disk.archive.get_archiver(),
                        resolve_id: &|text| select_calls(&self.dispatcher.id_keys, text),
                    };
                    self.record.handle_request(connection, request_id, request, sources);
                    continue;
                }
                _ => self.build_report(),
            };
            let body = ResponseBody::Admin(document.to_string());
            self.transport.send_response(connection, &Response { request_id, body });
        }
    }

    /// Returns the node's report with the server's in the field `server`.
    fn build_report(&mut self) -> serde_json::Value {
        let has_lost_secrets = self.dispatcher.has_lost_secrets();
        let Dispatcher { node, clock, sampler, .. } = &mut self.dispatcher;
        let now = clock.read_now();
        let mut document = serde_json::json!(node.get_report(now));
        if let Some(archiver) = self.disk.archive.get_archiver() {
            document["archive"] = serde_json::json!(archiver.get_report());
        }
        document["record"] = serde_json::json!(self.record.get_report(&self.disk.archive));
        document["server"] = serde_json::json!(ServerReport {
            is_ready: node.is_ready()
                && node.replicator().get_disk_state() == DiskState::Trusted
                && !has_lost_secrets
                && self.shutdown.deadline.is_none(),
            uptime_seconds: now.monotonic.as_secs_f64(),
            cpu_seconds_total: process::get_process_cpu_seconds(),
            protocol_thread_cpu_seconds_total: process::get_thread_cpu_seconds(),
            resident_memory_bytes: process::get_resident_memory_bytes().unwrap_or(0),
            memory_used_bytes: self.memory.get_used_bytes() as u64,
            memory_limit_bytes: self.memory.get_limit_bytes() as u64,
            log_retained_bytes: self.log.get_retained_bytes(),
            background_thread_count: self.background.get_thread_count(),
            stuck_executions_total: self.background.get_stuck_count(),
            request_durations: sampler.get_histogram().clone(),
            transport: self.transport.get_report().clone(),
            ..self.report
        });
        document
    }
}
