//! The leader of the directory timeline.
//!
//! Commands edit a working copy of the map. The edits are written as one log entry, of which one is in flight at a
//! time. When it commits, they reach this node's cache and the other nodes, and the commands are answered.
//!
//! # Invariants
//! - No node sees a version that is not committed.
//! - A row that a command writes commits in the same entry as its edits, so those are written ahead of their proposal.
//! - Every reply, a refusal too, waits for an entry that was proposed after its command arrived. So it reflects every
//!   earlier command, and a deposed leader never answers.

mod activation;
mod backfill;
mod commands;
mod disks;
mod drains;
mod health;
mod moves;
mod repeats;
mod spares;

use std::{collections::BTreeMap, time::Duration};

use activation::Activations;
use backfill::BackfillMonitor;
use health::Health;
use spares::Spares;
pub use spares::encode_free_spare;
use vatline_model::{
    Failure, Key, KeyRange, LogEntryNumber, NodeId, Row, Scan, TimelineId, Timelines, Urgency,
    admin::directory::MemberState,
};

use crate::{
    context::Context,
    exchanges::Exchanges,
    gossip::{broadcast_delta, send_missing_records},
    hosting::FOUNDING_MAP_VERSION,
    map::{ClusterMap, Delta, RECORD_KEY_PREFIX, Version},
    message::{Body, Claims, Command, ExchangeId, Reply},
    planning::{Balancing, plan_domain_moves, plan_moves, redirect_blocked_repairs},
};

/// Each version costs every node a message, so versions are at least this far apart per node of the cluster.
const VERSION_INTERVAL_PER_NODE: Duration = Duration::from_micros(50);
const REPAIR_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Each caller's version, and the result for it.
type Replies = BTreeMap<(NodeId, ExchangeId), (Version, Result<Reply, Failure>)>;

struct Proposal {
    entry: LogEntryNumber,
    is_committed: bool,
    delta: Delta,
    replies: Replies,
}

pub struct Leader {
    map: ClusterMap,
    spares: Spares,
    health: Health,
    activations: Activations,
    pub backfill: BackfillMonitor,
    /// Replies to the commands that arrived since the last proposal.
    replies: Replies,
    proposal: Option<Proposal>,
    next_version_time: Duration,
    next_repair_check: Duration,
    /// Until then, requests for spares are ignored. Their senders repeat them.
    grants_paused_until: Duration,
}

impl Leader {
    /// Reads the directory's rows. The first leader finds none, and writes the founding map from its cache.
    pub fn load(context: &mut Context, timelines: &mut impl Timelines) -> Self {
        let rows = scan_prefix(timelines, RECORD_KEY_PREFIX);
        // The cache of an empty disk starts from the configuration, in which addresses may have been edited.
        let mut map = if rows.is_empty() { context.map.clone() } else { ClusterMap::default() };
        let records = rows.iter().map(|(_, row)| bytes::Bytes::copy_from_slice(row.get_value().unwrap_or_default()));
        if let Err(error) = map.apply_records(records) {
            panic!("cannot read the rows of the directory timeline: {error}");
        }
        let spares = if rows.is_empty() {
            for (key, record) in map.get_records_after(Version(0)) {
                timelines.write_row(TimelineId::DIRECTORY, key.encode(), Row::from_value(&record));
            }
            // A later map is that of a cluster whose directory was lost, and its vats may have committed calls.
            if map.version() == FOUNDING_MAP_VERSION {
                disks::expect_first_disks(&map, timelines);
            }
            map.raise_cluster_version(context.settings.supported_versions.newest);
            // The founders are waiting to register their disks and profiles.
            map.get_nodes().into_iter().for_each(|node| context.send(node, Body::Ping));
            Spares::found(&map)
        } else {
            // After an accepted rollback, the nodes can have a later map than the rows, and have acted on it.
            let later_records: Vec<_> = context.map.get_records_after(map.version()).collect();
            for (key, record) in &later_records {
                timelines.write_row(TimelineId::DIRECTORY, key.encode(), Row::from_value(record));
            }
            map.apply_records(later_records.into_iter().map(|(_, record)| record))
                .expect("this node has applied the records");
            // Releases up to 0.2.0 could leave a timeline's majority in one failure domain.
            plan_domain_moves(&mut map);
            Spares::load(context, &map, timelines)
        };
        let health = Health::new(context.now, &map);
        let mut leader = Self {
            map,
            spares,
            health,
            activations: Activations::default(),
            backfill: BackfillMonitor::default(),
            replies: Replies::new(),
            proposal: None,
            next_version_time: context.now,
            next_repair_check: context.now,
            grants_paused_until: Duration::ZERO,
        };
        leader.propose_edits(context, timelines);
        leader
    }

    pub fn handle_command(
        &mut self,
        context: &Context,
        timelines: &mut impl Timelines,
        (sender, id): (NodeId, ExchangeId),
        version: Version,
        command: Command,
    ) {
        let is_proposed = self.proposal.as_ref().is_some_and(|proposal| proposal.replies.contains_key(&(sender, id)));
        let is_paused = matches!(command, Command::GrantSpares { .. }) && context.now < self.grants_paused_until;
        if !is_proposed && !is_paused && !self.replies.contains_key(&(sender, id)) {
            let writes_rows = matches!(
                command,
                Command::Deploy(_)
                    | Command::DeployAfterDryRun(..)
                    | Command::SetBackfillPause { .. }
                    | Command::StartMove { .. }
                    | Command::MoveTimeline { .. }
                    | Command::StartDrain { .. }
                    | Command::CancelDrain { .. }
            );
            let result = self.execute_command(context, timelines, sender, command);
            if writes_rows {
                self.write_edits(timelines);
            }
            self.replies.insert((sender, id), (version, result));
        }
    }

    pub fn handle_pong(&mut self, now: Duration, sender: NodeId) {
        self.health.mark_reachable(now, sender);
    }

    pub fn handle_claims(&mut self, sender: NodeId, claims: &Claims) {
        self.spares.handle_claims(&mut self.map, sender, claims);
    }

    pub fn handle_commit(&mut self, entry: LogEntryNumber) {
        if let Some(proposal) = &mut self.proposal {
            proposal.is_committed |= entry >= proposal.entry;
        }
    }

    /// Returns the delta of a committed proposal. The caller applies it to the cache before [`Self::tick`].
    pub fn get_committed_delta(&self) -> Option<&Delta> {
        self.proposal.as_ref().filter(|proposal| proposal.is_committed).map(|proposal| &proposal.delta)
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, timelines: &mut impl Timelines) {
        if let Some(proposal) = self.proposal.take_if(|proposal| proposal.is_committed) {
            self.publish_proposal(context, timelines, proposal);
        }
        self.backfill.tick(context, exchanges, timelines, &mut self.map);
        self.update_health(context);
        if !self.map.moving_timelines().is_empty()
            && context.poll_timer(&mut self.next_repair_check, REPAIR_CHECK_INTERVAL)
        {
            let get_cut_duration = |source, destination| self.health.get_cut_duration(context.now, source, destination);
            let get_pressure_duration = |node| self.health.get_disk_pressure_duration(context.now, node);
            redirect_blocked_repairs(
                &mut self.map,
                context.settings.repair_delay,
                get_cut_duration,
                get_pressure_duration,
            );
        }
        self.spares.check_old_grants(context, &self.map);

        let has_new_version = self.map.has_edits() || self.map.version() > context.map.version();
        let has_work = self.map.has_edits() || self.spares.has_edits() || !self.replies.is_empty();
        if self.proposal.is_none() && has_work {
            let interval = VERSION_INTERVAL_PER_NODE * self.map.members().count() as u32;
            if !has_new_version || context.poll_timer(&mut self.next_version_time, interval) {
                self.propose_edits(context, timelines);
            } else {
                context.wake_at(self.next_version_time);
            }
        }
    }

    fn update_health(&mut self, context: &mut Context) {
        self.health.send_pings(context, &self.map);
        let unreachable_nodes = self.health.list_unreachable_nodes();
        let has_returned_node = !self.map.unreachable_nodes().is_subset(&unreachable_nodes);
        self.map.set_unreachable_nodes(unreachable_nodes);
        if has_returned_node {
            plan_domain_moves(&mut self.map);
        }
        let dead_nodes = self.health.find_dead_nodes(context, &self.map);
        if !dead_nodes.is_empty() {
            tracing::warn!(nodes = ?dead_nodes, "rebuilding the replicas of unreachable nodes");
            for node in dead_nodes {
                self.map.set_state(node, MemberState::Dead);
                self.spares.check_spares_on(context, &self.map, node);
            }
            plan_moves(&mut self.map, Balancing::RepairOnly);
        }
    }

    fn write_edits(&mut self, timelines: &mut impl Timelines) {
        for (key, record) in self.map.seal_edits() {
            timelines.write_row(TimelineId::DIRECTORY, key.encode(), Row::from_value(&record));
        }
        self.spares.write_edits(timelines);
    }

    fn propose_edits(&mut self, context: &Context, timelines: &mut impl Timelines) {
        self.write_edits(timelines);
        self.proposal = Some(Proposal {
            entry: timelines.request_commit(TimelineId::DIRECTORY, context.clock, Urgency::Immediate),
            is_committed: false,
            delta: self.map.get_delta(context.map.version()),
            replies: std::mem::take(&mut self.replies),
        });
    }

    fn publish_proposal(&self, context: &mut Context, timelines: &impl Timelines, proposal: Proposal) {
        let Proposal { delta, replies, .. } = proposal;
        if delta.version > delta.base {
            let mut recipients = context.map.get_nodes();
            recipients.retain(|&node| node != context.node_id);
            let is_suspected = |node| {
                let is_active = self.map.get_state(node) == Some(MemberState::Active);
                !is_active || timelines.get_failure_detector().is_suspected(node) || !self.health.is_reachable(node)
            };
            broadcast_delta(context, &delta, &recipients, is_suspected);
        }
        for ((recipient, id), (version, result)) in replies {
            if recipient != context.node_id {
                send_missing_records(context, recipient, version);
            }
            context.send(recipient, Body::Reply { id, version: delta.version, result });
        }
    }
}

fn scan_prefix(timelines: &mut impl Timelines, prefix: u8) -> Vec<(Key, Row)> {
    let range = KeyRange::from_prefix(&Key::from(&[prefix][..]));
    timelines.scan_rows(TimelineId::DIRECTORY, &Scan::forward(range, u32::MAX))
}
