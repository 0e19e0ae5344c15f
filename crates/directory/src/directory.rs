//! One node's directory layer: routes inputs to its parts.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use rand::{SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use vatline_model::{
    ClusterVersion, ConnectionId, DeployNumber, Failure, NodeId, Now, Placement, TimelineEvent, TimelineId, Timelines,
    Timestamp,
    admin::{
        directory::{DirectoryRequest, Member, MemberState},
        transaction::TransactionReport,
    },
    client::{Response, Topology},
    decode_test_format, encode_test_format,
    migration::{MigrationCommand, MigrationReports},
};
use vatline_replication::Replicator;

use crate::{
    Config, Message, StartError,
    abandoned_deploy::AbandonedDeploy,
    answers::{Answerer, check_claims},
    closing::Closing,
    context::{Context, IDLE_TICK},
    exchanges::{Exchanges, redirect_command},
    gossip::{Gossip, broadcast_delta, send_update},
    hosting::{FounderSurvey, Hosting, Registration},
    leader::Leader,
    map::{Changes, ClusterMap, RECORD_KEY_PREFIX, RecordError, RecordKey, Version},
    message::{Body, CheckPurpose, Command, CredentialId, ExchangeId},
    migration::end_dry_run,
    operations::Operations,
    planning::{DEFAULT_REPLICA_COUNT, MAX_REPLICA_COUNT, build_founding_map, count_founding_vats},
    pool::Pool,
    profile::{NodeProfile, ProfileAnnouncer},
    silent_nodes::SilentNodes,
    unknown_vats::{RequiredVats, UnknownVatRequest, UnknownVats},
    vat_listings::VatListings,
};

const DEPLOY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Each check is a log entry of the directory, so calls of a method that does not exist must not cause one each.
const DEPLOY_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The maximum number of timelines in one [`Topology`].
const MAX_TOPOLOGY_TIMELINE_COUNT: u32 = 1 << 20;

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// Answers a [`Directory::handle_request`].
    Respond { connection: ConnectionId, response: Response },
    /// The node must install this code before the next flush, or call [`Directory::set_installing`]. Also raised at startup.
    InstallDeploy { deploy: DeployNumber, bundle: Bytes },
    /// Answers every earlier [`Directory::check_for_deploy`]. A newer deploy was raised as `InstallDeploy` before.
    DeployChecked { deploy: DeployNumber },
    /// The members, their profiles or [`Directory::get_peers`] have changed. Also raised at startup.
    MembersChanged,
    /// For the leaders of this node's vats.
    Migration(MigrationCommand),
}

/// The directory's part of a node report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DirectoryReport {
    pub map_version: u64,
    pub cluster_version: u64,
    pub member_count: u64,
    pub unreachable_node_count: u64,
    pub tolerated_node_failure_count: u64,
    pub tolerated_domain_failure_count: u64,
    pub timeline_count: u64,
    pub under_replicated_timeline_count: u64,
    pub moving_timeline_count: u64,
    pub spare_vat_count: u64,
    pub deploy: u64,
    pub has_backfill: bool,
    pub is_backfill_paused: bool,
    /// Both are of the vats that the node leads.
    pub backfill_remaining_object_count: u64,
    pub backfill_failed_object_count: u64,
}

enum DeployCheck {
    Idle,
    Requested,
    Running(ExchangeId),
}

pub struct Directory {
    context: Context,
    /// The members that are known from outside the data directory, while the map lacks them.
    seed_members: Vec<Member>,
    witness_count: u32,
    accepted_credentials: Vec<CredentialId>,
    gossip: Gossip,
    exchanges: Exchanges,
    answerer: Answerer,
    operations: Operations,
    hosting: Hosting,
    unknown_vats: UnknownVats,
    vat_listings: VatListings,
    required_vats: RequiredVats,
    closing: Closing,
    abandoned_deploy: AbandonedDeploy,
    silent_nodes: SilentNodes,
    profile_announcer: Option<ProfileAnnouncer>,
    /// For [`DEFAULT_REPLICA_COUNT`] and for [`MAX_REPLICA_COUNT`].
    pools: [Pool; 2],
    /// Loaded on first use, while this node leads the directory timeline.
    leader: Option<Leader>,
    deploy_check: DeployCheck,
    next_deploy_check: Duration,
}

impl Directory {
    /// Loads the stored map, or derives the first one from `config`, and creates the node's replicas.
    pub fn new(now: Now, config: Config, replicator: &mut Replicator) -> Result<Self, StartError> {
        config.validate()?;
        let Config { node_id, initial_members, last_known_members, settings, seed, root_object, sign_reference } =
            config;
        let mut context = Context {
            node_id,
            active_version: settings.supported_versions.oldest,
            settings,
            now: now.monotonic,
            clock: Timestamp::default(),
            map: ClusterMap::default(),
            history: replicator.get_history_position(),
            led_timelines: Default::default(),
            dry_run_expiry_time: Duration::ZERO,
            answer_times: Default::default(),
            rng: SmallRng::seed_from_u64(seed),
            messages: Default::default(),
            events: Default::default(),
            next_tick: Duration::ZERO,
        };
        // A node that has seen other members than the founders knows that the founding map is out of date.
        let founder_ids: BTreeSet<_> = initial_members.iter().map(|member| member.id).collect();
        let has_only_founders = last_known_members.iter().all(|member| founder_ids.contains(&member.id));
        let is_founder = has_only_founders && founder_ids.contains(&node_id);
        let witness_count = count_founding_vats(initial_members.len()) as u32;
        let mut seed_members = if has_only_founders { initial_members } else { last_known_members };
        seed_members.sort_by_key(|member| member.id);
        let seeds: Vec<_> = seed_members.iter().map(|member| member.id).collect();
        let supported_versions = context.settings.supported_versions;
        let values = replicator.take_recovered_node_values();
        let records = values
            .iter()
            .filter(|(key, _)| key.first() == Some(&RECORD_KEY_PREFIX))
            .map(|(_, record)| record.slice_ref(decode_test_format(supported_versions, record)));
        let describe_error = |error: RecordError| StartError::UnreadableMap(error.to_string());
        let changes = context.map.apply_records(records).map_err(describe_error)?;
        let registration = Registration::load(replicator, node_id, &values, &context.map)
            .map_err(|error| StartError::UnreadableMap(error.to_string()))?;
        let mut directory = Self {
            gossip: Gossip::new(context.now, seeds.clone()),
            exchanges: Exchanges::new(&mut context),
            context,
            seed_members,
            witness_count,
            accepted_credentials: vec![CredentialId::default()],
            answerer: Answerer::default(),
            operations: Operations::new(seeds, root_object, sign_reference),
            hosting: Hosting::new(registration),
            unknown_vats: UnknownVats::default(),
            vat_listings: VatListings::default(),
            required_vats: RequiredVats::default(),
            closing: Closing::load(&values).map_err(|error| StartError::UnreadableMap(error.to_string()))?,
            abandoned_deploy: AbandonedDeploy::load(&values)
                .map_err(|error| StartError::UnreadableMap(error.to_string()))?,
            silent_nodes: SilentNodes::default(),
            profile_announcer: None,
            pools: [DEFAULT_REPLICA_COUNT, MAX_REPLICA_COUNT].map(Pool::new),
            leader: None,
            deploy_check: DeployCheck::Idle,
            next_deploy_check: Duration::ZERO,
        };
        if !changes.records.is_empty() {
            directory.handle_changes(replicator, &changes);
        } else if is_founder {
            let records = build_founding_map(&directory.seed_members).get_delta(Version(0)).records;
            directory.update_map(replicator, records).map_err(describe_error)?;
        } else {
            replicator.set_failure_domains([]);
            directory.context.events.push_back(Event::MembersChanged);
        }
        if directory.get_members().map(|member| member.id).eq([node_id]) && directory.seed_members.is_empty() {
            directory.hosting.handle_map_verified(&directory.context, replicator);
        }
        directory.hosting.founder_survey = FounderSurvey::start(&directory.context, replicator);
        Ok(directory)
    }

    pub fn handle_message(&mut self, now: Now, replicator: &mut Replicator, sender: NodeId, message: Message) {
        self.follow_history(replicator);
        if message.1 != self.context.history.id {
            return replicator.start_handshake(sender);
        }
        let context = &mut self.context;
        context.now = now.monotonic;
        self.silent_nodes.record_arrival(sender, &message.0);
        match *message.0 {
            // The shards of a host have one disk, so they cannot verify each other's maps.
            Body::Gossip(_) | Body::Fetch(_)
                if sender.host() == context.node_id.host() && !self.hosting.is_map_verified() =>
            {
                return;
            }
            Body::Gossip(version) => return self.gossip.handle_gossip(context, sender, version),
            Body::Fetch(version) => return send_update(context, sender, version),
            Body::Ping if replicator.get_failure_detector().is_suspected(context.node_id) => return,
            Body::Ping => {
                context.send(sender, Body::Pong);
                self.exchanges.handle_leader(context, sender);
            }
            Body::CheckClaims(purpose, timelines) => {
                return check_claims(context, replicator, sender, purpose, timelines);
            }
            Body::EndDryRun(id) => end_dry_run(context, id),
            Body::KeepActive(vats) => return vats.iter().for_each(|vat| replicator.keep_active(vat)),
            Body::Update { delta, subtree } => {
                self.hosting
                    .founder_survey
                    .iter_mut()
                    .for_each(|survey| survey.handle_peer_version(sender, delta.version));
                if self.gossip.handle_update(context, sender, &delta) {
                    match self.update_map(replicator, delta.records.clone()) {
                        Ok(()) => self.hosting.handle_map_verified(&self.context, replicator),
                        Err(error) => tracing::error!(%sender, %error, "ignored an update of the cluster map"),
                    }
                }
                // The delta may itself list the nodes that cannot forward it.
                let is_suspected = |node| !replicator.get_failure_detector().is_reachable(node);
                broadcast_delta(&mut self.context, &delta, &subtree, is_suspected);
            }
            // A refusal could be wrong: this node may lack a new credential, or an earlier copy may have taken effect.
            Body::Command { credential: Some(credential), .. } if !self.accepted_credentials.contains(&credential) => {
                return;
            }
            Body::Command { id, version, command, .. } => {
                self.load_leader(replicator);
                match &mut self.leader {
                    Some(leader) => leader.handle_command(&self.context, replicator, (sender, id), version, command),
                    None => redirect_command(&mut self.context, replicator, sender, id),
                }
            }
            Body::Reply { id, version, result } => {
                self.gossip.observe_version(context, sender, version);
                self.exchanges.handle_reply(sender, id, version, result);
            }
            Body::NotLeader { id, leader } => self.exchanges.handle_not_leader(context, id, leader),
            Body::Question { id, version, question } => {
                // The first time, a newer version is probably on its way down the tree.
                if self.answerer.add_question(sender, id, version, question) {
                    self.gossip.observe_version(context, sender, version);
                }
            }
            Body::Answer { id, version, suspects, answer } => {
                self.gossip.observe_version(context, sender, version);
                context.answer_times.insert(sender, context.now);
                self.exchanges.handle_answer(sender, id, version, suspects, answer);
            }
            Body::Pong => {
                self.hosting.mover.handle_pong(sender);
                self.leader.iter_mut().for_each(|leader| leader.handle_pong(context.now, sender));
            }
            Body::Claims(CheckPurpose::Confirm, claims) => {
                self.pools.iter_mut().for_each(|pool| pool.handle_claims(context, &claims));
            }
            Body::Claims(CheckPurpose::Reclaim, claims) => {
                self.leader.iter_mut().for_each(|leader| leader.handle_claims(sender, &claims));
            }
        }
        self.context.wake_now();
    }

    /// Takes the events of **all** timelines. It is cheap for the `Committed` events of vats.
    #[inline]
    pub fn handle_timeline_event(&mut self, now: Now, replicator: &mut Replicator, event: TimelineEvent) {
        match event {
            TimelineEvent::Committed { timeline: TimelineId::DIRECTORY, entry } => {
                self.leader.iter_mut().for_each(|leader| leader.handle_commit(entry));
                self.context.wake_now();
            }
            TimelineEvent::Committed { timeline, entry } => {
                self.answerer.retirement.handle_commit(timeline, entry);
                self.answerer.message_searches.handle_commit(timeline, entry);
            }
            TimelineEvent::Confirmed { .. } => {}
            TimelineEvent::LeadershipGained { timeline, .. } => {
                self.handle_leadership(now, timeline, true);
                // The leader's cache keeps this row, so a question about all led vats waits for no disk.
                crate::migration::read_counts(replicator, timeline);
                self.answerer.retirement.handle_leadership_gain(&mut self.context, replicator, timeline);
            }
            TimelineEvent::LeadershipLost { timeline } => {
                self.handle_leadership(now, timeline, false);
                self.answerer.retirement.handle_leadership_loss(timeline);
                self.answerer.message_searches.handle_leadership_loss(timeline);
            }
        }
    }

    /// Starts an operator's request, which is answered by [`Event::Respond`].
    pub fn handle_request(
        &mut self,
        now: Now,
        connection: ConnectionId,
        request_id: u64,
        credential: CredentialId,
        request: DirectoryRequest,
    ) {
        self.context.now = now.monotonic;
        self.exchanges.credential = Some(credential);
        self.operations.handle_request(
            &mut self.context,
            &mut self.exchanges,
            &mut self.closing,
            &self.abandoned_deploy,
            (connection, request_id),
            request,
        );
        self.exchanges.credential = None;
        self.context.wake_now();
    }

    /// Sets the credentials whose commands this node executes as the directory's leader.
    pub fn set_accepted_credentials(&mut self, credentials: Vec<CredentialId>) {
        self.accepted_credentials = credentials;
    }

    /// Sets the reading of the node's hybrid clock that the directory's entries carry, by which a restore orders them
    /// with those of vats. It precedes [`Self::handle_message`], and [`Self::flush`] if that is due.
    #[inline]
    pub fn set_clock(&mut self, clock: Timestamp) {
        self.context.clock = clock;
    }

    /// Returns the cluster version in this node's map.
    #[inline]
    pub fn get_finalized_version(&self) -> ClusterVersion {
        self.context.map.cluster_version()
    }

    /// Selects the formats that the node writes. The driver has stored `version`, so no older release opens its data.
    #[inline]
    pub fn set_active_version(&mut self, version: ClusterVersion) {
        self.context.active_version = self.context.active_version.max(version);
    }

    #[inline]
    pub fn active_version(&self) -> ClusterVersion {
        self.context.active_version
    }

    /// Returns `None` until this node's map has a deploy.
    pub fn get_root(&self) -> Option<vatline_model::Reference> {
        self.context.map.deploy().map(|deploy| deploy.root)
    }

    /// Returns true if this node's map has `timeline`.
    #[inline]
    pub fn has_timeline(&self, timeline: TimelineId) -> bool {
        timeline.0 < self.context.map.timeline_count()
    }

    /// Returns true if this host and `other_hosts` are a majority of the directory, or of a timeline on this host.
    /// Those among `empty_hosts` count only if no host of the timeline is missing.
    pub fn has_timeline_majority(&self, other_hosts: &[NodeId], empty_hosts: &[NodeId]) -> bool {
        let (map, own_node) = (&self.context.map, self.context.node_id);
        let hosted =
            map.distinct_assignments().filter(|other| !other.is_abandoned && other.is_on_host(own_node.host()));
        map.get_assignment(TimelineId::DIRECTORY).into_iter().chain(hosted).any(|assignment| {
            // The peers of a replica check its disk. Without one, only a verified map is known not to be from an old disk.
            let is_checked = assignment.hosts().contains(&own_node) || self.hosting.is_map_verified();
            let is_counted = |host: &&NodeId| (is_checked && **host == own_node.host()) || other_hosts.contains(host);
            let assignment = assignment.without_shards();
            let hosts = assignment.hosts();
            let is_complete = hosts.iter().all(|host| is_counted(&host));
            let counted = hosts.iter().filter(is_counted).filter(|host| is_complete || !empty_hosts.contains(host));
            2 * counted.count() > hosts.len()
        })
    }

    /// Takes a request for a vat that [`Self::has_timeline`] denies. It is answered by [`Event::Respond`].
    pub fn handle_unknown_vat(&mut self, now: Now, request: UnknownVatRequest) {
        self.context.now = now.monotonic;
        self.gossip.request_fetch(&mut self.context);
        self.unknown_vats.add_request(&mut self.context, request);
    }

    /// Asks whether there is a newer deploy. [`Event::DeployChecked`] follows, after about 1 s without the directory.
    pub fn check_for_deploy(&mut self, now: Now) {
        if let DeployCheck::Idle = self.deploy_check {
            self.context.now = now.monotonic;
            self.deploy_check = DeployCheck::Requested;
            self.gossip.request_fetch(&mut self.context);
            self.context.wake_at(self.next_deploy_check);
        }
    }

    /// Asks `peer` for the part of its map that this node lacks.
    pub fn fetch_map(&mut self, peer: NodeId) {
        self.context.send(peer, Body::Fetch(self.context.map.version()));
        self.context.wake_now();
    }

    /// Reports whether the node cannot confirm the last [`Event::InstallDeploy`] yet. True withdraws an earlier failure.
    pub fn set_installing(&mut self, is_installing: bool) {
        self.answerer.set_installing(is_installing);
        self.context.wake_now();
    }

    /// Sets what the cluster's status says of this node's record.
    pub fn set_record_report(&mut self, report: vatline_model::admin::record::RecordReport) {
        self.answerer.record = report;
    }

    /// Reports that [`Event::InstallDeploy`] failed, so that the deploy's reply says so.
    pub fn handle_install_failure(&mut self, deploy: DeployNumber, failure: Failure) {
        self.answerer.set_install_failure(deploy, failure);
    }

    /// Stops starting moves and transfers, before a graceful stop.
    pub fn begin_shutdown(&mut self) {
        self.hosting.begin_shutdown();
    }

    /// Handles timeouts and queued work. Call it before replication's flush; it returns at once if nothing is due.
    /// `get_transaction_report` is called only when a status request needs it. `is_busy` returns true for a timeline
    /// whose transactions a leadership transfer would interrupt.
    pub fn flush(
        &mut self,
        now: Now,
        replicator: &mut Replicator,
        get_transaction_report: impl FnOnce() -> TransactionReport,
        decode_message: crate::MessageDecoder,
        migration_reports: &dyn MigrationReports,
        is_busy: impl Fn(TimelineId) -> bool,
    ) {
        self.follow_history(replicator);
        self.context.now = now.monotonic;
        if self.context.now < self.context.next_tick {
            return;
        }
        self.context.next_tick = self.context.now + IDLE_TICK;
        self.run_leader(replicator);
        self.run_deploy_check();
        let Self { context, exchanges, .. } = self;
        self.answerer.retirement.tick(context, exchanges, replicator);
        self.answerer.tick(
            context,
            replicator,
            &self.hosting,
            get_transaction_report,
            decode_message,
            migration_reports,
        );
        self.operations.tick(context, exchanges, replicator);
        self.closing.tick(context, exchanges, replicator);
        self.abandoned_deploy.tick(context, exchanges, replicator);
        if let Some(announcer) = &mut self.profile_announcer {
            announcer.tick(context, exchanges, replicator, self.hosting.is_map_verified());
        }
        self.unknown_vats.tick(context, exchanges);
        self.vat_listings.tick(context, exchanges);
        self.required_vats.tick(context, exchanges);
        self.silent_nodes.tick(context.now);
        self.pools.iter_mut().for_each(|pool| pool.tick(context, exchanges));
        self.hosting.tick(context, exchanges, replicator, is_busy);
        self.gossip
            .tick(context, self.hosting.is_map_verified(), |node| replicator.get_failure_detector().is_suspected(node));
        exchanges.send_requests(context, replicator);
    }

    /// Returns the monotonic time at which [`Self::flush`] is next due. It can be in the past.
    pub fn get_next_timeout(&self) -> Duration {
        self.context.next_tick
    }

    /// Returns the next message to send. The recipient can be this node.
    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        let (recipient, message) = self.context.messages.pop_front()?;
        if recipient != self.context.node_id {
            self.silent_nodes.record_departure(self.context.now, recipient, &message.0);
        }
        Some((recipient, message))
    }

    /// Returns a node that has left a message unanswered, so that the link to it may need a detour.
    pub fn poll_silent_node(&mut self) -> Option<NodeId> {
        self.silent_nodes.poll_node()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.context.events.pop_front()
    }

    /// Returns the known part of the requested range.
    pub fn get_topology(&self, first_timeline: TimelineId, timeline_count: u32) -> Topology {
        let end = first_timeline.0.saturating_add(timeline_count.min(MAX_TOPOLOGY_TIMELINE_COUNT));
        let timelines = (first_timeline.0..end.min(self.context.map.timeline_count())).map(TimelineId);
        Topology {
            nodes: self.get_members().map(|member| (member.id, member.client_address.clone())).collect(),
            first_timeline,
            replicas: timelines.map(|timeline| self.get_replicas(timeline).to_vec()).collect(),
        }
    }

    /// Returns the hosts that can be sent messages: those of the map in ascending order of id, and then the others.
    pub fn get_members(&self) -> impl Iterator<Item = &Member> {
        let members = self.context.map.members().filter(|membership| membership.state != MemberState::Removed);
        members.map(|membership| &membership.member).chain(&self.seed_members)
    }

    /// Iterates over the running shards of the host of `node`.
    pub fn iter_shards(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.context.map.iter_shards(node)
    }

    /// Keeps `profile` in the map from now on. The first shard does so for its host.
    pub fn announce_profile(&mut self, profile: NodeProfile) {
        self.profile_announcer = (self.context.node_id.shard_index() == 0).then(|| ProfileAnnouncer::new(profile));
    }

    /// Returns the [`NodeProfile::archive`] of the first other member that has one.
    pub fn find_peer_archive(&self) -> Option<&str> {
        let mut others = self.get_members().filter(|member| member.id != self.context.node_id.host());
        others.find_map(|member| self.context.map.archives().get(&member.id)).map(String::as_str)
    }

    /// Returns the nodes that share a copyset with this one.
    pub fn get_peers(&self) -> &[NodeId] {
        self.gossip.peers()
    }

    /// Returns true once this node is a member in its map and has compared that map with a peer's, or has tried for 1 s.
    pub fn is_ready(&self) -> bool {
        self.gossip.has_started() && self.context.map.get_member(self.context.node_id).is_some()
    }

    /// Returns `None` once the node has caught up since its start, so that another node can be stopped.
    pub fn find_unready_reason(&self, replicator: &Replicator) -> Option<String> {
        if !self.is_ready() {
            return Some("the node has not joined the cluster".to_owned());
        }
        self.hosting.readiness.find_unready_reason(&self.context, replicator)
    }

    /// Returns true if the map gives this node a timeline that no other node is known to have.
    pub fn has_sole_replica(&self) -> bool {
        self.hosting.has_sole_replica()
    }

    pub fn get_report(&self) -> DirectoryReport {
        let map = &self.context.map;
        let backfill = map.get_backfill().map(|_| &self.answerer.backfill);
        let tolerance = map.compute_cluster_tolerance();
        DirectoryReport {
            map_version: map.version().0,
            cluster_version: self.context.active_version.0.into(),
            member_count: self.get_members().count() as u64,
            unreachable_node_count: map.list_unreachable_hosts().len() as u64,
            tolerated_node_failure_count: tolerance.node_count.into(),
            tolerated_domain_failure_count: tolerance.domain_count.into(),
            timeline_count: map.timeline_count().into(),
            under_replicated_timeline_count: map.count_under_replicated_timelines(),
            moving_timeline_count: map.moving_timelines().len() as u64,
            spare_vat_count: self.pools.iter().map(Pool::get_spare_count).sum::<usize>() as u64,
            deploy: map.deploy_number().0.into(),
            has_backfill: map.get_migration_state().has_backfill(),
            is_backfill_paused: map.get_migration_state().is_paused(),
            backfill_remaining_object_count: backfill.map_or(0, |backfill| backfill.remaining_count),
            backfill_failed_object_count: backfill.map_or(0, |backfill| backfill.failed_count),
        }
    }

    fn handle_leadership(&mut self, now: Now, timeline: TimelineId, is_leader: bool) {
        self.context.now = now.monotonic;
        if is_leader {
            self.context.led_timelines.insert(timeline);
        } else {
            self.context.led_timelines.remove(&timeline);
        }
        if timeline == TimelineId::DIRECTORY {
            self.unload_leader();
        }
        if timeline == TimelineId::DIRECTORY || self.context.map.moving_timelines().contains(&timeline) {
            self.context.wake_now();
        }
        self.hosting.handle_leadership(&self.context, timeline);
    }

    /// Applies and stores `records`. They are stored before any replica is created or removed because of them.
    fn update_map(&mut self, replicator: &mut Replicator, records: Vec<Bytes>) -> Result<(), RecordError> {
        let changes = self.context.map.apply_records(records)?;
        for (key, record) in &changes.records {
            let record = encode_test_format(self.context.active_version, record).into_owned();
            replicator.put_node_value(key.encode(), Some(record.into()));
        }
        self.handle_changes(replicator, &changes);
        Ok(())
    }

    /// Fetches the map anew if the node has missed an accepted rollback, after which its versions may have been reused.
    fn follow_history(&mut self, replicator: &mut Replicator) {
        self.context.history = replicator.get_history_position();
        if !replicator.take_revocation() {
            return;
        }
        self.seed_members = self.get_members().cloned().collect();
        let map = std::mem::take(&mut self.context.map);
        self.abandoned_deploy.handle_discarded_map(replicator, &map);
        map.get_records_after(Version(0)).for_each(|(key, _)| replicator.put_node_value(key.encode(), None));
        self.context.messages.clear();
        self.gossip = Gossip::new(self.context.now, self.seed_members.iter().map(|member| member.id).collect());
        self.pools = [DEFAULT_REPLICA_COUNT, MAX_REPLICA_COUNT].map(Pool::new);
        self.unload_leader();
        self.hosting.handle_map_discarded();
        self.context.wake_now();
    }

    fn handle_changes(&mut self, replicator: &mut Replicator, changes: &Changes) {
        let context = &mut self.context;
        if changes.contains(|key| matches!(key, RecordKey::Members(_) | RecordKey::Copysets | RecordKey::Archives)) {
            self.seed_members.retain(|member| context.map.get_member(member.id).is_none());
            let unmapped_nodes: Vec<_> = self.seed_members.iter().map(|member| member.id).collect();
            replicator.set_members(&context.map.get_nodes(), &unmapped_nodes);
            let members = context.map.members().map(|membership| &membership.member);
            replicator.set_failure_domains(members.map(|member| (member.id, member.failure_domain.clone())));
            self.gossip.handle_members_changed(context);
            context.events.push_back(Event::MembersChanged);
        }
        if let Some(deploy) = context.map.deploy().filter(|_| changes.contains(|key| key == RecordKey::Deploy)) {
            let bundle = deploy.application.bundle.clone();
            context.events.push_back(Event::InstallDeploy { deploy: deploy.number, bundle });
        }
        if changes.contains(|key| key == RecordKey::UnreachableNodes) {
            let others = context.map.unreachable_nodes().iter().filter(|node| node.host() != context.node_id.host());
            replicator.get_failure_detector_mut().set_listed_nodes(others.copied().collect());
        }
        self.hosting.registration.update_coverage(context, replicator);
        for &timeline in &changes.timelines {
            self.hosting.handle_assignment(context, replicator, timeline);
        }
    }

    fn load_leader(&mut self, replicator: &mut Replicator) {
        // A joining node can be elected before it has a map. Then the rows alone provide it.
        if self.leader.is_none() && self.context.led_timelines.contains(&TimelineId::DIRECTORY) {
            self.leader = Some(Leader::load(&mut self.context, replicator));
        }
    }

    fn unload_leader(&mut self) {
        if let Some(mut leader) = self.leader.take() {
            leader.backfill.cancel_survey(&mut self.exchanges);
        }
    }

    fn run_leader(&mut self, replicator: &mut Replicator) {
        self.load_leader(replicator);
        if let Some(delta) = self.leader.as_ref().and_then(Leader::get_committed_delta) {
            self.update_map(replicator, delta.records.clone()).expect("this node encoded the records");
            self.hosting.handle_map_verified(&self.context, replicator);
        }
        if let Some(leader) = &mut self.leader {
            leader.tick(&mut self.context, &mut self.exchanges, replicator);
        }
    }

    fn run_deploy_check(&mut self) {
        let Self { context, exchanges, .. } = self;
        match self.deploy_check {
            DeployCheck::Idle => {}
            DeployCheck::Requested if context.poll_timer(&mut self.next_deploy_check, DEPLOY_CHECK_INTERVAL) => {
                let id = exchanges.start_call(context, Command::Synchronize, DEPLOY_CHECK_TIMEOUT);
                self.deploy_check = DeployCheck::Running(id);
            }
            DeployCheck::Requested => context.wake_at(self.next_deploy_check),
            DeployCheck::Running(id) => {
                if exchanges.take_reply(context, id).is_some() {
                    self.deploy_check = DeployCheck::Idle;
                    context.events.push_back(Event::DeployChecked { deploy: context.map.deploy_number() });
                }
            }
        }
    }
}

fn get_pool_index(replica_count: Option<u8>) -> usize {
    replica_count.is_some_and(|count| count > DEFAULT_REPLICA_COUNT).into()
}

impl Placement for Directory {
    fn get_node_count(&self) -> usize {
        self.context.map.get_node_count().max(self.seed_members.len())
    }
    fn get_host_count(&self) -> usize {
        self.context.map.members().len().max(self.seed_members.len())
    }
    fn list_nodes(&self) -> Vec<NodeId> {
        self.get_members().flat_map(|member| self.context.map.iter_shards(member.id)).collect()
    }
    #[inline]
    fn get_replicas(&self, timeline: TimelineId) -> &[NodeId] {
        self.context.map.get_hosts(timeline)
    }

    fn get_witness_count(&self) -> u32 {
        self.witness_count.min(self.context.map.timeline_count().saturating_sub(1))
    }

    fn record_load(&mut self, timeline: TimelineId, write_count: u64) {
        self.hosting.record_load(timeline, write_count);
    }

    fn request_refresh(&mut self) {
        self.gossip.request_fetch(&mut self.context);
    }

    fn require_timeline(&mut self, timeline: TimelineId) {
        if !self.has_timeline(timeline) {
            self.required_vats.add_vat(&mut self.context, timeline);
        }
    }

    #[inline]
    fn is_cluster_closed(&self) -> Option<bool> {
        if self.closing.is_pending() { Some(true) } else { self.context.map.is_closed() }
    }

    fn get_root_object(&self) -> Option<vatline_model::ObjectId> {
        Some(self.get_root()?.object)
    }

    fn poll_vats(
        &mut self,
        job: vatline_model::ObjectId,
        first_vat: TimelineId,
        limit: usize,
    ) -> Option<Vec<TimelineId>> {
        self.vat_listings.poll_vats(&mut self.context, job, first_vat, limit)
    }

    fn is_message_retired(&self, message: &vatline_model::Message) -> bool {
        self.answerer.retirement.contains_message(message)
    }

    fn is_class_retired(&self, class_name: &[u8]) -> bool {
        self.answerer.retirement.contains(class_name)
    }

    fn take_spare_vat(&mut self, replica_count: Option<u8>) -> Option<TimelineId> {
        self.pools[get_pool_index(replica_count)].take_spare(&mut self.context)
    }

    fn get_spare_refusal(&self, replica_count: Option<u8>) -> Option<&Failure> {
        self.pools[get_pool_index(replica_count)].get_refusal()
    }

    fn return_spare_vat(&mut self, timeline: TimelineId) {
        if let Some(assignment) = self.context.map.get_assignment(timeline) {
            self.pools[get_pool_index(Some(assignment.requested_replica_count))].add_spare(&mut self.context, timeline);
        }
    }
}
