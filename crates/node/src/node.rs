//! The composition of the layers.

mod deploys;

use std::{collections::BTreeSet, time::Duration};

use vatline_directory::{CredentialId, Directory, NodeProfile, UnknownVatRequest};
use vatline_model::{
    ClusterVersion, ConnectionId, DeployNumber, Engine, ErrorCode, Failure, LeaderStatus, NodeId, Now, ObjectId,
    Placement, ProcessorScore, Reference, SessionId, SupportedVersions, TimelineEvent, TimelineId, TimelineSet,
    Timelines, Timestamp,
    admin::{
        backup::BackupRequest,
        directory::CLOSED_CLUSTER_MESSAGE,
        record::{EpochEnds, LeaderEnd, LeaderEnds, PositionCheck, Verification},
    },
    client::{Request, Response, ResponseBody},
    decode_test_format, encode_test_format,
    prefetch::PREFETCH_GROUP_SIZE,
};
use vatline_replication::{ArchiveCapture, ArchiveCursor, BackupReply, ExportJob, Replicator};
use vatline_storage::{DiskCondition, LogSequence};
use vatline_transaction::{ClientRequest, Host, JobId, JobResult, Needs, Output, Requester, Transactions};
use vatline_value::KeyRing;

use self::deploys::Deploys;
use crate::{
    Config, Effect, FrameError, NodeReport, StartError, Storage,
    backup_relay::{RelayMessage, RelayTicket},
    frame::{Message, Outbox, decode_frame},
    held_outputs::HeldOutputs,
    keys::KeyTable,
    request::{AuthorizedRequest, authorize_request, build_absence_response, export_response, get_claimed_vat},
};

/// Each takes a few reads of the state store.
const MAX_DEACTIVATIONS_PER_RUN: usize = 32;

pub struct Node {
    id: NodeId,
    supported_versions: SupportedVersions,
    /// See [`RelayTicket::process_id`].
    process_id: u64,
    keys: KeyTable,
    replicator: Replicator,
    directory: Directory,
    transactions: Transactions,
    engine: Box<dyn Engine>,
    outbox: Outbox,
    held_outputs: HeldOutputs,
    /// Responses that were ready as soon as their requests arrived.
    responses: Vec<(ConnectionId, Response)>,
    export_jobs: Vec<(ConnectionId, u64, ExportJob)>,
    /// The transaction layer's requests that the next [`vatline_directory::Event::DeployChecked`] answers.
    deploy_check_tickets: Vec<u64>,
    deploys: Deploys,
    /// Virtual time would pass while another thread works, so deploys are loaded on this one.
    is_time_virtual: bool,
    has_copy_flag: bool,
}

impl Node {
    /// Recovers from `storage`. `engine` runs in [`vatline_model::Lane::Inline`].
    pub fn recover(now: Now, config: Config, storage: Storage, engine: Box<dyn Engine>) -> Result<Self, StartError> {
        let Config { node_id, initial_members, last_known_members, cluster_key, seed, settings } = config;
        let has_copy_flag =
            !matches!(storage.condition, DiskCondition::Fresh | DiskCondition::Intact | DiskCondition::Damaged);
        let replication_config = vatline_replication::Config {
            node: node_id,
            seed: u64::from_le_bytes(derive_seed(&seed, "replication")),
            disk_condition: storage.condition,
            ..settings.replication
        };
        let mut replicator = Replicator::open(now, replication_config, storage.store, &storage.log)?;
        if storage.has_founding_permit {
            replicator.cover_directory();
        }
        let keys = KeyTable::new(cluster_key);
        let create_root = if settings.are_objects_tagged { ObjectId::new_root } else { ObjectId };
        let supported_versions = settings.directory.supported_versions;
        let directory_config = vatline_directory::Config {
            node_id,
            initial_members,
            last_known_members,
            settings: settings.directory,
            seed: u64::from_le_bytes(derive_seed(&seed, "directory")),
            root_object: create_root(derive_seed(&seed, "root object")),
            sign_reference: keys.create_signer(),
        };
        let directory = Directory::new(now, directory_config, &mut replicator)?;
        let mut node = Self {
            id: node_id,
            supported_versions,
            process_id: u64::from_le_bytes(derive_seed(&seed, "process")),
            keys,
            deploys: Deploys::new(DeployNumber(directory.get_report().deploy as u32)),
            directory,
            replicator,
            is_time_virtual: settings.transaction.is_time_virtual,
            transactions: Transactions::new(node_id, settings.transaction, derive_seed(&seed, "transactions")),
            engine,
            outbox: Outbox::new(config.node_id),
            held_outputs: HeldOutputs::default(),
            responses: Vec::new(),
            export_jobs: Vec::new(),
            deploy_check_tickets: Vec::new(),
            has_copy_flag,
        };
        node.transactions.set_token_keys(node.keys.copy_keys());
        node.deliver_timeline_events(now);
        Ok(node)
    }

    /// `sender` must be authenticated by the transport.
    pub fn handle_frame(&mut self, now: Now, sender: NodeId, frame: &[u8]) -> Result<(), FrameError> {
        self.outbox.report.frames_received_total += 1;
        let (mut deploy, mut held_messages) = (DeployNumber(0), Vec::new());
        for message in decode_frame(decode_test_format(self.supported_versions, frame)) {
            let message = message?;
            tracing::trace!(%sender, ?message, "received");
            if let Message::Deploy(announced) = message {
                deploy = announced;
            }
            if self.deploys.is_stored(deploy) || !message.depends_on_deploy() {
                self.handle_peer_message(now, sender, message);
            } else {
                held_messages.push(message);
            }
        }
        if !held_messages.is_empty() {
            self.deploys.hold_messages(now, sender, deploy, held_messages, frame.len());
        }
        Ok(())
    }

    #[inline]
    fn handle_peer_message(&mut self, now: Now, sender: NodeId, message: Message) {
        match message {
            Message::Replication(message) => self.replicator.handle_message(now, sender, message),
            Message::Transaction(message) => {
                self.call_transactions(now, |transactions, host| transactions.handle_message(host, sender, message));
            }
            Message::Directory(message, clock) => self.handle_directory_message(now, sender, message, clock),
            message @ Message::DetouredDirectory { destination, .. } if destination != self.id => {
                self.outbox.push(destination, &message);
            }
            Message::DetouredDirectory { source, message, clock, .. } => {
                self.transactions.accept_detour(now, source, sender);
                self.handle_directory_message(now, source, message, clock);
            }
            Message::BackupRelay(message) => self.handle_relay_message(now, sender, *message),
            Message::Deploy(deploy) => return self.handle_announcement(now, sender, deploy),
        }
        self.deliver_timeline_events(now);
    }

    /// Reports a new connection to the host of `peer`. It is optional, and only shortens the handshake of replication.
    pub fn handle_peer_connect(&mut self, now: Now, peer: NodeId) {
        self.directory.iter_shards(peer).for_each(|shard| self.replicator.handle_connect(now, shard));
        self.deliver_timeline_events(now);
    }

    /// Reports that the connection to the host of `peer` was reset or refused.
    pub fn handle_peer_disconnect(&mut self, now: Now, peer: NodeId) {
        for shard in self.directory.iter_shards(peer) {
            self.replicator.handle_disconnect(now, shard);
            self.deliver_timeline_events(now);
            self.call_transactions(now, |transactions, host| transactions.handle_peer_disconnect(host, shard));
        }
    }

    /// Returns another shard of this host, if that and not this one answers the requests for `timeline`.
    #[inline]
    pub fn find_serving_shard(&self, timeline: TimelineId) -> Option<NodeId> {
        let is_other_shard = |node: &NodeId| node.host() == self.id.host() && *node != self.id;
        let assigned_shard = self.directory.get_replicas(timeline).iter().copied().find(is_other_shard)?;
        match self.replicator.get_leader_status(timeline) {
            LeaderStatus::Known(leader) => Some(leader).filter(is_other_shard),
            status => (status == LeaderStatus::NotHosted).then_some(assigned_shard),
        }
    }

    /// `credential` is the operator's credential that the connection presented, if any.
    pub fn handle_request(
        &mut self,
        now: Now,
        connection: ConnectionId,
        credential: Option<CredentialId>,
        request: Request,
    ) {
        let is_operator = credential.is_some();
        let Request { request_id, body } = request;
        let claimed_vat = get_claimed_vat(&body);
        let root = self.directory.get_root().map(|root| root.object);
        let (authorized, key_id) =
            self.keys.verify_request(root, |verifier| authorize_request(verifier, is_operator, body));
        let is_closed = self.directory.is_cluster_closed();
        let body = match authorized {
            Ok(_) if is_closed != Some(false) && claimed_vat.is_some() && !is_operator => match is_closed {
                Some(_) => ResponseBody::Refused(Failure::new(ErrorCode::TimelineUnavailable, CLOSED_CLUSTER_MESSAGE)),
                None => {
                    self.directory.request_refresh();
                    ResponseBody::NotLeader { leader: None }
                }
            },
            // No token precedes the first deploy. So this node is behind, or its cluster was founded a second time.
            Ok(AuthorizedRequest::Transaction(ClientRequest::Outcome { .. }))
                if self.directory.get_report().deploy == 0 =>
            {
                ResponseBody::NotLeader { leader: None }
            }
            Ok(AuthorizedRequest::Transaction(request)) => {
                let is_unknown =
                    |vat: &TimelineId| !self.directory.has_timeline(*vat) && self.replicator.is_replica_missing(*vat);
                if let Some(vat) = request.get_target_vat().filter(is_unknown) {
                    let absence_response = build_absence_response(&request, vat);
                    let request = UnknownVatRequest { connection, request_id, vat, absence_response };
                    return self.directory.handle_unknown_vat(now, request);
                }
                return self.transactions.queue_request(Requester { connection, request_id, key_id }, request);
            }
            Ok(AuthorizedRequest::Directory(request)) => {
                let credential = credential.expect("only an operator is authorized");
                return self.directory.handle_request(now, connection, request_id, credential, request);
            }
            Ok(AuthorizedRequest::Replication(request)) => {
                let reply = self.replicator.handle_request(&request);
                reply.map_or_else(ResponseBody::Refused, |document| ResponseBody::Admin(document.to_string()))
            }
            Ok(AuthorizedRequest::DescribeDisk) => ResponseBody::Admin(
                serde_json::to_string(&self.replicator.describe_disk()).expect("ids are serializable"),
            ),
            Ok(AuthorizedRequest::AcceptRollback(acceptance)) => {
                let result = self.replicator.accept_rollback(&acceptance);
                result.map_or_else(ResponseBody::Refused, |()| ResponseBody::Admin("null".into()))
            }
            Ok(AuthorizedRequest::Backup(request)) => match self.handle_backup_request(now, request) {
                Ok(BackupReply::Export(job)) => return self.export_jobs.push((connection, request_id, job)),
                Ok(BackupReply::Document(document)) => ResponseBody::Admin(document),
                Err(failure) => ResponseBody::Refused(failure),
            },
            Ok(AuthorizedRequest::RelayBackup { node, .. })
                if node == self.id || self.replicator.get_failure_detector().is_suspected(node) =>
            {
                ResponseBody::Refused(Failure::new(
                    ErrorCode::InvalidRequest,
                    format!("node={} cannot relay to node={node}", self.id),
                ))
            }
            Ok(AuthorizedRequest::RelayBackup { node, request }) => {
                let ticket = RelayTicket { process_id: self.process_id, connection, request_id };
                let document = serde_json::to_string(&request).expect("a request is serializable");
                return self
                    .outbox
                    .push(node, &Message::BackupRelay(RelayMessage::Request { ticket, document }.into()));
            }
            Ok(AuthorizedRequest::Topology { first_timeline, timeline_count }) => {
                ResponseBody::Topology(self.directory.get_topology(first_timeline, timeline_count))
            }
            Ok(AuthorizedRequest::NodeReport) => {
                ResponseBody::Admin(serde_json::to_string(&self.get_report(now)).expect("a report is serializable"))
            }
            Ok(AuthorizedRequest::Ping) => ResponseBody::Done,
            Err(failure) if failure.code == ErrorCode::InvalidReference => self.refuse_token(claimed_vat, failure),
            Err(failure) => ResponseBody::Refused(failure),
        };
        self.responses.push((connection, Response { request_id, body }));
    }

    fn handle_backup_request(&mut self, now: Now, request: BackupRequest) -> Result<BackupReply, Failure> {
        let cut = if let BackupRequest::SetCut { cut, .. } = request { cut } else { Timestamp::default() };
        let clock = self.transactions.advance_clock(now, cut);
        let check_cut = |timeline, cut| self.transactions.check_cut(now, timeline, cut);
        self.replicator.handle_backup_request(now, clock, request, check_cut)
    }

    fn handle_relay_message(&mut self, now: Now, sender: NodeId, message: RelayMessage) {
        match message {
            RelayMessage::Request { ticket, document } => {
                let create_failure = |message| Failure::new(ErrorCode::InvalidRequest, message);
                let request = serde_json::from_str(&document).map_err(|error| create_failure(error.to_string()));
                let result = request.and_then(|request| match self.handle_backup_request(now, request)? {
                    BackupReply::Document(document) => Ok(document),
                    BackupReply::Export(_) => Err(create_failure("rows cannot be read through a relay".to_owned())),
                });
                self.outbox.push(sender, &Message::BackupRelay(RelayMessage::Reply { ticket, result }.into()));
            }
            RelayMessage::Reply { ticket: RelayTicket { process_id, connection, request_id }, result } => {
                if process_id == self.process_id {
                    let body = result.map_or_else(ResponseBody::Refused, ResponseBody::Admin);
                    self.responses.push((connection, Response { request_id, body }));
                }
            }
        }
    }

    /// A node that has been down or cut off may not have the token's key yet. So the refusal, which is final, is left to
    /// the leader of the `vat`, unless that is idle: only a valid token may activate it.
    fn refuse_token(&self, vat: Option<TimelineId>, failure: Failure) -> ResponseBody {
        if vat.is_some_and(|vat| self.replicator.is_idle(vat)) && self.is_ready() {
            return ResponseBody::Refused(failure);
        }
        match vat.map_or(LeaderStatus::NotHosted, |vat| self.replicator.get_leader_status(vat)) {
            LeaderStatus::Known(leader) if leader != self.id => ResponseBody::NotLeader { leader: Some(leader) },
            LeaderStatus::Known(_) => ResponseBody::Refused(failure),
            LeaderStatus::NotHosted if self.is_ready() => ResponseBody::Refused(failure),
            _ => ResponseBody::NotLeader { leader: None },
        }
    }

    /// Withdraws the response to the last [`Self::handle_request`] if it refuses a token. A driver whose keys can be
    /// outdated sends it when it has confirmed them.
    #[inline]
    pub fn take_token_refusal(&mut self) -> Option<Failure> {
        let ResponseBody::Refused(failure) = &self.responses.last()?.1.body else { return None };
        let failure = (failure.code == ErrorCode::InvalidReference).then(|| failure.clone())?;
        self.responses.pop();
        Some(failure)
    }

    /// Returns the other hosts that can count for [`Self::has_timeline_majority`].
    pub fn list_quorum_peers(&self) -> BTreeSet<NodeId> {
        let nodes = self.directory.get_peers().iter().chain(self.directory.get_replicas(TimelineId::DIRECTORY));
        nodes.map(|node| node.host()).filter(|&host| host != self.id.host()).collect()
    }

    /// See [`Directory::has_timeline_majority`].
    pub fn has_timeline_majority(&self, other_hosts: &[NodeId], empty_hosts: &[NodeId]) -> bool {
        self.directory.has_timeline_majority(other_hosts, empty_hosts)
    }

    /// Returns true if this node knows that the cluster accepts tokens only with the operator's credential.
    #[inline]
    pub fn is_cluster_closed(&self) -> bool {
        self.directory.is_cluster_closed() == Some(true)
    }

    /// Passes the finalized cluster version to `store_version`, and writes the formats of the version that it returns.
    /// That one must be durable, and can be newer if a peer has announced it.
    #[inline]
    pub fn update_cluster_version<E>(
        &mut self,
        store_version: impl FnOnce(ClusterVersion) -> Result<ClusterVersion, E>,
    ) -> Result<(), E> {
        let version = store_version(self.directory.get_finalized_version())?;
        self.directory.set_active_version(version);
        Ok(())
    }

    /// Replaces the keys of tokens.
    pub fn set_cluster_keys(&mut self, key_ring: &KeyRing) {
        self.keys.set_keys(key_ring);
        self.transactions.set_token_keys(self.keys.copy_keys());
    }

    /// Sets the function that converts a numbered id for logs and console lines. It must reveal no session.
    pub fn set_id_sealer(&mut self, seal_id: impl Fn(&Reference, SessionId, u64) -> String + Send + 'static) {
        self.transactions.set_id_sealer(Box::new(seal_id));
    }

    /// See [`Directory::set_accepted_credentials`].
    pub fn set_accepted_credentials(&mut self, credentials: Vec<CredentialId>) {
        self.directory.set_accepted_credentials(credentials);
    }

    /// Returns the number of requests so far that have had a token of an older key than the current one.
    pub fn count_earlier_token_requests(&self) -> u64 {
        self.keys.earlier_key_request_count
    }

    /// See [`Transactions::count_replaced_token_commits`].
    pub fn count_replaced_token_commits(&self) -> usize {
        self.transactions.count_replaced_token_commits()
    }

    /// Reports that all records up to and including `durable_sequence` are on disk.
    pub fn handle_log_sync(&mut self, now: Now, durable_sequence: LogSequence) {
        self.replicator.handle_log_sync(now, durable_sequence);
        self.deliver_timeline_events(now);
        self.update_stored_deploy(now);
    }

    /// Returns true if a restart would find the members of the last [`Effect::UpdateMembers`] in the map.
    pub fn is_map_durable(&self) -> bool {
        self.replicator.are_node_values_durable()
    }

    /// See [`Directory::has_sole_replica`].
    pub fn has_sole_replica(&self) -> bool {
        self.directory.has_sole_replica()
    }

    /// Returns true once the disk holds a replica. When [`Self::handle_log_sync`] has made it true, the driver deletes
    /// the founding permit before the next flush, so that no node that has voted can found the cluster again.
    pub fn has_stored_replica(&self) -> bool {
        self.replicator.has_stored_replica()
    }

    /// See [`Replicator::request_checkpoint`].
    pub fn request_checkpoint(&mut self) {
        self.replicator.request_checkpoint();
    }

    /// Reports that the job of the last [`Effect::ApplyCheckpoint`] has succeeded.
    pub fn handle_checkpoint_done(&mut self, now: Now) {
        self.replicator.handle_checkpoint_done(now);
        self.deliver_timeline_events(now);
    }

    /// Takes the result of an [`Effect::ReadStore`].
    pub fn handle_read_result(&mut self, now: Now, result: crate::ReadResult) {
        if let Some(ticket) = self.replicator.handle_read_result(now, result) {
            self.transactions.handle_store_read(now, ticket);
        }
        self.deliver_timeline_events(now);
    }

    /// See [`Transactions::record_step_time`].
    pub fn record_step_time(&mut self, duration: Duration) {
        self.transactions.record_step_time(duration);
    }

    /// See [`Replicator::set_processor_score`].
    pub fn set_processor_score(&mut self, score: ProcessorScore) {
        self.replicator.set_processor_score(score);
    }

    pub fn handle_job_fetch(&mut self, now: Now, job: JobId, needs: Needs) {
        self.call_transactions(now, |transactions, host| transactions.handle_job_fetch(host, job, needs));
    }

    pub fn handle_job_result(&mut self, now: Now, result: JobResult) {
        self.call_transactions(now, |transactions, host| transactions.handle_job_result(host, result));
    }

    /// Fires timeouts, runs queued turns for a bounded time, and passes all resulting work to `perform`.
    ///
    /// It makes one pass. Work that the pass leaves puts [`Self::get_deadline`] in the past, so that the driver reads
    /// its sockets in between.
    pub fn flush(&mut self, now: Now, mut perform: impl FnMut(Effect<'_>)) {
        self.run_turns(now, &mut perform);
        self.flush_outputs(now, perform);
    }

    /// The first half of [`Self::flush`]: handles the queued inputs, and runs a few turns. Returns true if more turns
    /// are ready and no output is urgent, so that the driver may read its sockets and repeat it before the second half.
    pub fn run_turns(&mut self, now: Now, mut perform: impl FnMut(Effect<'_>)) -> bool {
        self.replicator.handle_queued_messages(now);
        self.deliver_timeline_events(now);
        self.send_attached_replies(now);
        self.poll_deploys(now, &mut perform);
        if now.monotonic >= self.directory.get_next_timeout() {
            self.directory.set_clock(self.transactions.advance_clock(now, Timestamp::default()));
        }
        let is_busy = |timeline| self.transactions.is_timeline_busy(timeline);
        self.directory.flush(
            now,
            &mut self.replicator,
            || self.transactions.get_report(now, self.engine.as_ref()),
            vatline_transaction::decode_stored_message,
            &self.transactions,
            is_busy,
        );
        self.drain_directory(now, &mut perform);
        while let Some(peer) = self.directory.poll_silent_node() {
            self.call_transactions(now, |transactions, host| transactions.check_link(host, peer));
        }
        let has_ready_turns = self.call_transactions(now, Transactions::run);
        self.deactivate_unused_vats(now);
        self.drain_read_jobs(&mut perform);
        has_ready_turns
    }

    fn deactivate_unused_vats(&mut self, now: Now) {
        let unused_vats = std::iter::from_fn(|| self.replicator.poll_unused_timeline());
        let mut vats = TimelineSet::from_iter(unused_vats.take(MAX_DEACTIVATIONS_PER_RUN));
        let loaded_vats = self.transactions.get_loaded_vats();
        if vats.is_empty() && loaded_vats.is_empty() {
            return;
        }
        loaded_vats
            .iter()
            .filter(|&&(vat, polled_at)| self.replicator.is_unused_since(vat, polled_at))
            .for_each(|&(vat, _)| _ = vats.insert(vat));
        for (vat, due_time) in
            self.call_transactions(now, |transactions, host| transactions.select_idle_vats(host, vats))
        {
            self.replicator.deactivate_timeline(vat, due_time);
            self.deliver_timeline_events(now);
        }
    }

    /// Passes the log records so far to `perform`, so that their sync overlaps with further turns.
    pub fn flush_log(&mut self, mut perform: impl FnMut(Effect<'_>)) {
        while let Some(batch) = self.replicator.poll_log_batch() {
            perform(Effect::AppendLog(batch));
        }
    }

    /// The second half of [`Self::flush`]: proposes the open batches, and passes all resulting work to `perform`.
    pub fn flush_outputs(&mut self, now: Now, mut perform: impl FnMut(Effect<'_>)) {
        self.replicator.flush(now);
        self.deliver_timeline_events(now);
        self.send_attached_replies(now);

        self.held_outputs.release_effects(now, &self.replicator, &mut perform);
        self.drain_replicator(&mut perform);
        if self.drain_transactions(now, &mut perform) {
            self.directory.check_for_deploy(now);
            self.drain_directory(now, &mut perform);
        }
        self.outbox.drain_frames(now.monotonic, |peer, frame| {
            let frame = &encode_test_format(self.directory.active_version(), frame);
            self.held_outputs.pass_effect(now, &self.replicator, Effect::SendFrame { peer, frame }, &mut perform);
        });
        self.responses.drain(..).for_each(|(connection, response)| perform(Effect::Respond { connection, response }));
    }

    /// Returns the monotonic time at which [`Self::flush`] is due if no input arrives. It can be in the past.
    pub fn get_deadline(&self) -> Duration {
        let layer_deadline = self.replicator.get_next_timeout().min(self.directory.get_next_timeout());
        layer_deadline
            .min(self.deploys.get_deadline())
            .min(self.held_outputs.get_deadline())
            .min(self.transactions.get_deadline())
            .min(self.outbox.get_deadline())
    }

    /// Makes the cluster use this node's configured address, and tells it of the node's archive.
    pub fn announce_profile(&mut self, profile: NodeProfile) {
        self.replicator.set_shard_count(profile.shard_counts.running);
        self.directory.announce_profile(profile);
    }

    /// Returns the archive that another member has announced. [`Effect::UpdateMembers`] follows each change.
    pub fn find_peer_archive(&self) -> Option<&str> {
        self.directory.find_peer_archive()
    }

    /// Sets what the cluster's status says of this node's record.
    pub fn set_record_report(&mut self, report: vatline_model::admin::record::RecordReport) {
        self.directory.set_record_report(report);
    }

    /// See [`Replicator::prepare_capture`].
    pub fn prepare_capture(&mut self, now: Now) {
        self.replicator.prepare_capture(self.transactions.advance_clock(now, Timestamp::default()));
    }

    /// See [`Replicator::set_upload_progress`].
    pub fn set_upload_progress(&mut self, progress: vatline_model::UploadProgress) {
        self.replicator.set_upload_progress(progress);
    }

    /// See [`Replicator::capture_archive`].
    pub fn capture_archive(&mut self, now: Now, cursor: &mut ArchiveCursor, is_full: bool) -> ArchiveCapture {
        self.replicator.capture_archive(now, cursor, is_full, |clock| self.transactions.advance_clock(now, clock))
    }

    /// For reading the turns that are in memory.
    pub fn replicator(&self) -> &Replicator {
        &self.replicator
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Begins to hand over this node's leaderships. The node keeps working.
    pub fn begin_shutdown(&mut self, now: Now) {
        self.directory.begin_shutdown();
        self.replicator.begin_shutdown();
        self.deliver_timeline_events(now);
    }

    /// Passes the last log records of an orderly stop to `perform`. The driver may not use the node afterwards.
    pub fn finish_shutdown(&mut self, perform: impl FnMut(Effect<'_>)) {
        self.replicator.record_stop();
        self.flush_log(perform);
    }

    /// Returns true when [`Self::begin_shutdown`] has handed over everything that another node can take.
    pub fn is_shutdown_complete(&self) -> bool {
        self.replicator.is_handover_complete()
    }

    /// Returns true once the node has checked its disk and its cluster map with its peers.
    pub fn is_ready(&self) -> bool {
        self.replicator.is_ready() && self.directory.is_ready()
    }

    /// Returns the ends of those of `timelines`, or else of all vats, that this node leads.
    pub fn find_leader_ends(&mut self, now: Now, cluster_id: String, timelines: Option<Vec<TimelineId>>) -> LeaderEnds {
        let timelines = timelines.map(BTreeSet::from_iter);
        timelines.iter().flatten().for_each(|&timeline| self.replicator.keep_active(timeline));
        let idle_vats = if timelines.is_none() { self.replicator.list_idle_vats() } else { Default::default() };
        let idle_ends = if timelines.is_none() { self.replicator.list_idle_ends() } else { Vec::new() };
        let is_listed = |timeline: &TimelineId| timelines.as_ref().is_none_or(|listed| listed.contains(timeline));
        let leaders = self.transactions.iter_prepared_starts().filter(|(timeline, _)| is_listed(timeline));
        let ends = leaders.filter_map(|(timeline, starts)| {
            let starts = Vec::from_iter(starts);
            let prepared_range = starts.iter().copied().min().zip(starts.iter().copied().max());
            Some(LeaderEnd { prepared_range, ..self.replicator.find_leader_end(timeline)? })
        });
        let report = self.directory.get_report();
        let (map_version, timeline_count) = (report.map_version, report.timeline_count as u32);
        LeaderEnds {
            cluster_id,
            node: self.id,
            map_version,
            timeline_count,
            ends: ends.collect(),
            idle_vats,
            idle_ends,
            earliest_running_time: self.transactions.find_earliest_running_time(self.replicator.get_wall_time(now)),
        }
    }

    /// See [`Replicator::list_epoch_ends`].
    pub fn list_epoch_ends(&mut self, timeline: TimelineId, from_index: u64) -> Option<EpochEnds> {
        self.replicator.list_epoch_ends(timeline, from_index)
    }

    /// See [`Replicator::verify_position`].
    pub fn verify_position(&mut self, check: PositionCheck) -> Verification {
        self.replicator.verify_position(check)
    }

    /// Answers an operator request as [`Transactions::respond_after_confirmations`] does. That keeps no vat active.
    pub fn respond_after_confirmations(
        &mut self,
        now: Now,
        connection: ConnectionId,
        request_id: u64,
        timelines: impl Iterator<Item = TimelineId>,
        answer: &impl serde::Serialize,
    ) {
        // The answer has no reference, so it needs no key.
        let requester = Requester { connection, request_id, key_id: 0 };
        let timelines = Vec::from_iter(timelines);
        self.call_transactions(now, |transactions, host| {
            transactions.respond_after_confirmations(host, requester, timelines.iter().copied(), answer);
        });
        timelines.into_iter().for_each(|timeline| self.replicator.mark_confirmation_passive(timeline));
    }

    pub fn get_report(&self, now: Now) -> NodeReport {
        NodeReport {
            node: self.id,
            is_ready: self.is_ready() && !self.is_unready_for_code(),
            frames: self.outbox.report.clone(),
            replication: self.replicator.get_report(),
            directory: self.directory.get_report(),
            transactions: {
                let mut report = self.transactions.get_report(now, self.engine.as_ref());
                report.undelivered_message_count += self.replicator.count_idle_messages();
                report
            },
            methods: self.transactions.list_method_times(self.engine.as_ref()),
        }
    }

    fn call_transactions<T>(&mut self, now: Now, call: impl FnOnce(&mut Transactions, &mut Host) -> T) -> T {
        let (timelines, placement) = (&mut self.replicator, &mut self.directory);
        let (engine, required_deploy) = (self.engine.as_mut(), self.deploys.get_required_deploy());
        call(&mut self.transactions, &mut Host { now, timelines, placement, engine, required_deploy })
    }

    fn deliver_timeline_events(&mut self, now: Now) {
        for event_count in 0_usize.. {
            if event_count.is_multiple_of(PREFETCH_GROUP_SIZE) && self.replicator.pending_events().nth(1).is_some() {
                let events = self.replicator.pending_events().take(PREFETCH_GROUP_SIZE);
                self.transactions.prefetch_commits(events.map(TimelineEvent::get_timeline));
            }
            let Some(event) = self.replicator.poll_event() else { return };
            if !matches!(event, TimelineEvent::Committed { .. } | TimelineEvent::Confirmed { .. }) {
                tracing::debug!(?event, "leadership changed");
            }
            self.directory.handle_timeline_event(now, &mut self.replicator, event);
            self.call_transactions(now, |transactions, host| transactions.handle_timeline_event(host, event));
        }
    }

    fn send_attached_replies(&mut self, now: Now) {
        self.replicator
            .drain_attachments(|clock, messages| self.transactions.send_attached_replies(now, clock, messages));
    }

    fn drain_read_jobs(&mut self, perform: &mut impl FnMut(Effect<'_>)) {
        while let Some(job) = self.replicator.poll_read_job() {
            perform(Effect::ReadStore(job));
        }
    }

    fn drain_replicator(&mut self, perform: &mut impl FnMut(Effect<'_>)) {
        self.drain_read_jobs(perform);
        self.flush_log(&mut *perform);
        if let Some(job) = self.replicator.poll_checkpoint_job() {
            perform(Effect::ApplyCheckpoint(job));
        }
        for (connection, request_id, job) in self.export_jobs.drain(..) {
            perform(Effect::ExportRows { connection, request_id, job });
        }
        while let Some((peer, message)) = self.replicator.poll_message() {
            let is_awaited = !message.is_periodic();
            self.outbox.push_due(peer, &Message::Replication(message), is_awaited);
        }
        if self.has_copy_flag && self.replicator.is_ready() {
            self.has_copy_flag = false;
            perform(Effect::ClearCopyFlag);
        }
    }

    /// Returns true if the transaction layer has asked for a deploy check.
    fn drain_transactions(&mut self, now: Now, perform: &mut impl FnMut(Effect<'_>)) -> bool {
        let ticket_count = self.deploy_check_tickets.len();
        for output in self.transactions.drain_outputs() {
            match output {
                Output::Send { node, message, is_deferrable: false } => {
                    self.outbox.push(node, &Message::Transaction(message))
                }
                Output::Send { node, message, is_deferrable: true } => {
                    self.outbox.push_deferrable(now.monotonic, node, &Message::Transaction(message));
                }
                Output::Respond { requester: Requester { connection, request_id, key_id }, body } => {
                    let key = self.keys.find_response_key(key_id, &body);
                    let response = Response { request_id, body: export_response(key, body) };
                    self.held_outputs.pass_effect(
                        now,
                        &self.replicator,
                        Effect::Respond { connection, response },
                        perform,
                    );
                }
                Output::StartJob(job) => perform(Effect::StartJob(job)),
                Output::ResumeJob { job, fetched } => perform(Effect::ResumeJob { job, fetched }),
                Output::CheckDeploy { ticket } => self.deploy_check_tickets.push(ticket),
            }
        }
        self.deploy_check_tickets.len() > ticket_count
    }

    /// Events go first, so that a deploy is installed before any message confirms it.
    fn handle_directory_message(
        &mut self,
        now: Now,
        sender: NodeId,
        message: vatline_directory::Message,
        clock: Timestamp,
    ) {
        self.directory.set_clock(self.transactions.advance_clock(now, clock));
        self.directory.handle_message(now, &mut self.replicator, sender, message);
    }

    fn drain_directory(&mut self, now: Now, perform: &mut impl FnMut(Effect<'_>)) {
        loop {
            self.deliver_timeline_events(now);
            while let Some(event) = self.directory.poll_event() {
                self.handle_directory_event(now, event, perform);
            }
            match self.directory.poll_message() {
                Some((peer, message)) if peer == self.id => {
                    self.handle_directory_message(now, peer, message, Timestamp::default());
                }
                Some((destination, message)) => {
                    let clock = self.transactions.advance_clock(now, Timestamp::default());
                    match self.transactions.get_detour_relay(destination) {
                        Some(relay) => self
                            .outbox
                            .push(relay, &Message::DetouredDirectory { source: self.id, destination, message, clock }),
                        None => self.outbox.push(destination, &Message::Directory(message, clock)),
                    }
                }
                None => return,
            }
        }
    }

    fn handle_directory_event(
        &mut self,
        now: Now,
        event: vatline_directory::Event,
        perform: &mut impl FnMut(Effect<'_>),
    ) {
        use vatline_directory::Event;
        match event {
            Event::Respond { connection, response } => perform(Effect::Respond { connection, response }),
            Event::InstallDeploy { deploy, bundle } => {
                self.start_installation(now, deploy, bundle);
                self.poll_deploys(now, perform);
            }
            Event::DeployChecked { .. } => self.finish_deploy_check(),
            Event::Migration(command) => self.transactions.handle_migration_command(now, command),
            Event::MembersChanged => {
                let members = self.directory.get_members().cloned().collect();
                perform(Effect::UpdateMembers { members, peers: self.directory.get_peers().to_vec() });
            }
        }
    }
}

/// Derives independent bytes for each `purpose`, so that a public value reveals nothing of a secret one.
fn derive_seed<const LENGTH: usize>(seed: &[u8; 32], purpose: &str) -> [u8; LENGTH] {
    *blake3::keyed_hash(seed, purpose.as_bytes()).as_bytes().first_chunk().expect("LENGTH is at most 32")
}
