//! The effect of each command on the leader's map. A command that is refused changes nothing.

use std::time::Duration;

use vatline_model::{
    DeployNumber, ErrorCode, Failure, NodeId, Reference, Row, TimelineId, Timelines,
    admin::{
        deploy::MigrationState,
        directory::{Member, MemberState, Membership, Progress},
    },
    decode_counter, encode_counter,
};

use super::{
    Leader,
    disks::{finish_recovery, register_disk},
    repeats::{Subject, allocate_request_id, find_deploy_result, write_deploy_result, write_dry_run_summary},
};
use crate::{
    config::check_node_id,
    context::Context,
    map::Deploy,
    message::{Command, DeployKind, PlannedDeploy, Reply},
    operations::{check_application, refuse_request},
    planning::{Balancing, DEFAULT_REPLICA_COUNT, ROOT_TIMELINE, add_timelines, can_dedicate_node, plan_moves},
    pool::MAX_GRANT_SIZE,
    profile::write_profile,
};

/// Every node keeps 8 bytes per timeline in memory, also for those that it does not host.
const MAX_TIMELINE_COUNT: u32 = 10_000_000;
/// How long a deploy that must repeat its search keeps further timelines from being added.
const MAX_GRANT_PAUSE: Duration = Duration::from_secs(2);
/// That of the row with the counter that [`Command::AdvanceSearchEpoch`] raises.
const SEARCH_EPOCH_KEY: &[u8] = b"e";
/// Precedes the id of each executed [`Command::CloseCluster`] in the key of a row.
const CLOSING_KEY_PREFIX: &[u8] = b"c";
pub(super) const RECOVERING_MAJORITY_MESSAGE: &str = "most of its nodes would be on replaced disks that still lack \
    replicas; repeat this when `vatline status` lists no lost or under-replicated timelines";

fn read_search_epoch(timelines: &mut impl Timelines) -> i64 {
    decode_counter(timelines.read_row(TimelineId::DIRECTORY, &SEARCH_EPOCH_KEY.into()).get_value())
}

impl Leader {
    pub(super) fn execute_command(
        &mut self,
        context: &Context,
        timelines: &mut impl Timelines,
        sender: NodeId,
        command: Command,
    ) -> Result<Reply, Failure> {
        let nonce = match &command {
            Command::GetSearchEpoch { nonce } => *nonce,
            Command::Deploy(deploy) | Command::DeployAfterDryRun(deploy, _) => Some(deploy.nonce),
            Command::RefuseDeploy(nonce) => Some(*nonce),
            _ => None,
        };
        if let Some(result) = nonce.and_then(|nonce| find_deploy_result(timelines, nonce)) {
            return result;
        }
        match command {
            Command::Synchronize => {}
            Command::OpenCluster => self.map.set_closed(false),
            Command::CloseCluster(id) => {
                let key = vatline_model::Key::from(&[CLOSING_KEY_PREFIX, &id.to_be_bytes()].concat()[..]);
                if timelines.read_row(TimelineId::DIRECTORY, &key).is_empty() {
                    timelines.write_row(TimelineId::DIRECTORY, key, Row::from_value(&[1]));
                    self.map.set_closed(true);
                }
            }
            Command::RaiseClusterVersion(version) => self.map.raise_cluster_version(version),
            Command::RegisterDisk { incarnation, stored_first_covered_vat, has_kept_replicas } => {
                register_disk(
                    &mut self.map,
                    timelines,
                    sender,
                    incarnation,
                    stored_first_covered_vat,
                    has_kept_replicas,
                );
            }
            Command::FinishRecovery(incarnation) => finish_recovery(&mut self.map, sender, incarnation),
            Command::GrantSpares { requested_replica_count, count } => {
                return self.grant_spares(context, requested_replica_count, count as usize);
            }
            Command::AddSparesThrough(timeline) => self.add_spares_through(timeline),
            Command::GetSearchEpoch { .. } => return Ok(Reply::SearchEpoch(read_search_epoch(timelines))),
            Command::AdvanceSearchEpoch => {
                let row = Row::from_value(&encode_counter(read_search_epoch(timelines) + 1));
                timelines.write_row(TimelineId::DIRECTORY, SEARCH_EPOCH_KEY.into(), row);
            }
            Command::Deploy(deploy) => return self.store_deploy(context, timelines, *deploy),
            Command::DeployAfterDryRun(deploy, summary) => {
                let (nonce, reply) = (deploy.nonce, self.store_deploy(context, timelines, *deploy)?);
                if matches!(reply, Reply::DeployStored(_)) {
                    write_dry_run_summary(timelines, nonce, &summary);
                }
                return Ok(reply);
            }
            Command::SetBackfillPause { id, is_paused } => {
                if id > Subject::BackfillPause.read_last_request(timelines).0 {
                    Subject::BackfillPause.write_last_request(timelines, id, None);
                    match (self.map.get_migration_state(), is_paused) {
                        (MigrationState::Backfilling, true) => self.map.set_migration_state(MigrationState::Paused),
                        (MigrationState::Paused, false) => self.map.set_migration_state(MigrationState::Backfilling),
                        _ => {}
                    }
                }
            }
            Command::RefuseDeploy(nonce) => write_deploy_result(timelines, nonce, None),
            Command::StartMove { id, timeline, replicas } => {
                let subject = Subject::Move(timeline);
                let result = match subject.read_last_request(timelines) {
                    (last_id, Some(refusal)) if id == last_id => return Err(refusal),
                    (last_id, _) if id <= last_id => return self.check_move(timeline, &replicas),
                    _ => self.move_timeline(timelines, timeline, &replicas),
                };
                subject.write_last_request(timelines, id, result.as_ref().err());
                return result;
            }
            Command::AllocateRequestId => return Ok(Reply::RequestId(allocate_request_id(timelines))),
            Command::MoveTimeline { timeline, replicas } => return self.move_timeline(timelines, timeline, &replicas),
            Command::CheckMove { timeline, replicas } => return self.check_move(timeline, &replicas),
            Command::FinishMoves(moves) => self.finish_moves(timelines, &moves),
            Command::PreferLeaders(leaders) => {
                for (timeline, leader) in leaders {
                    if let Some(assignment) = self.map.get_assignment(timeline)
                        && !self.map.dedications().contains_key(&leader)
                        && !self.map.dedications().values().any(|&dedicated| dedicated == timeline)
                    {
                        self.map.set_assignment(timeline, assignment.with_preferred_leader(leader));
                    }
                }
            }
            Command::DedicateNode(timeline) => {
                if can_dedicate_node(&self.map, sender, timeline) {
                    tracing::info!(node = %sender, %timeline, "dedicating a node to a hot timeline");
                    self.map.set_dedication(sender, Some(timeline));
                    plan_moves(&mut self.map, Balancing::RepairOnly);
                }
            }
            Command::ReleaseNode => {
                if self.map.dedications().contains_key(&sender) {
                    tracing::info!(node = %sender, "releasing a dedicated node");
                    self.map.set_dedication(sender, None);
                    plan_moves(&mut self.map, Balancing::Level);
                }
            }
            Command::SetProfile(profile) => write_profile(&mut self.map, sender, profile),
            Command::AddNode(member) => return self.add_node(member),
            Command::AnnounceNode { id, member } => {
                let (drain_id, _) = Subject::Drain(member.id).read_last_request(timelines);
                if id < drain_id && self.map.get_member(member.id).is_none() {
                    return refuse_request(format!("a later drain has cancelled the addition of node={}", member.id));
                }
                return self.add_node(member);
            }
            Command::StartDrain { id, nodes } => return self.start_drain(context, timelines, id, &nodes),
            Command::CancelDrain { id, nodes } => return self.cancel_drain(timelines, id, &nodes),
            Command::ReportDiskPressure(duration) => self.health.record_disk_pressure(context.now, sender, duration),
            Command::DrainNode(node) => return self.finish_drain(context, timelines, node),
            Command::ReportSuspects(suspects) => self.health.handle_report(context.now, &self.map, sender, &suspects),
            Command::Activate => self.activate_node(context, sender),
        }
        Ok(Reply::Done)
    }

    fn grant_spares(&mut self, context: &Context, requested_replica_count: u8, count: usize) -> Result<Reply, Failure> {
        let count = count.min(MAX_GRANT_SIZE);
        // A node without room counts as unreachable, so it gets a vat only if every copyset has such a node.
        let is_reachable = |node| {
            self.health.is_reachable(node) && self.health.get_disk_pressure_duration(context.now, node).is_none()
        };
        let mut timelines = self.spares.take_free(requested_replica_count, count, |timeline| {
            let is_healthy =
                |&node: &NodeId| is_reachable(node) && self.map.get_state(node) == Some(MemberState::Active);
            let hosts = self.map.get_hosts(timeline);
            hosts.iter().all(is_healthy) && !self.map.has_recovering_majority(hosts)
        });
        let node_count = self.map.get_nodes().len();
        let capacity = context.settings.max_replica_count.saturating_mul(node_count)
            / node_count.clamp(1, requested_replica_count.into());
        let max_count = capacity.min(MAX_TIMELINE_COUNT as usize);
        let new_count = (count - timelines.len()).min(max_count.saturating_sub(self.map.timeline_count() as usize));
        if new_count > 0 {
            timelines.extend(add_timelines(&mut self.map, new_count, requested_replica_count, is_reachable));
        }
        if timelines.is_empty() && new_count > 0 {
            return refuse_request(format!("cannot place a new vat: {RECOVERING_MAJORITY_MESSAGE}"));
        }
        if timelines.is_empty() {
            let remedy =
                if capacity == max_count { "; raise memory_limit_bytes on all nodes, or add nodes" } else { "" };
            let message =
                format!("cannot create a vat: the cluster has reached max_timeline_count={max_count}{remedy}");
            return Err(Failure::new(ErrorCode::LimitExceeded, message));
        }
        timelines.iter().for_each(|&timeline| self.spares.record_grant(context, timeline));
        Ok(Reply::Spares(timelines))
    }

    fn add_spares_through(&mut self, last_timeline: TimelineId) {
        let missing_count = (last_timeline.0.min(MAX_TIMELINE_COUNT - 1) + 1).saturating_sub(self.map.timeline_count());
        let (count, is_reachable) = (MAX_GRANT_SIZE.min(missing_count as usize), |node| self.health.is_reachable(node));
        if count > 0 {
            for timeline in add_timelines(&mut self.map, count, DEFAULT_REPLICA_COUNT, is_reachable) {
                self.spares.mark_free(&self.map, timeline);
            }
        }
    }

    fn store_deploy(
        &mut self,
        context: &Context,
        timelines: &mut impl Timelines,
        PlannedDeploy { previous, search, nonce, root_object, application, migration, kind }: PlannedDeploy,
    ) -> Result<Reply, Failure> {
        let state = self.map.get_migration_state();
        if self.map.deploy_number() != previous
            || search.is_some_and(|search| search.epoch != read_search_epoch(timelines))
            || (kind == DeployKind::Ordinary && state.has_backfill())
        {
            return Ok(Reply::DeployConflict);
        }
        if search.is_some_and(|search| search.timeline_count < self.map.timeline_count()) {
            self.grants_paused_until = context.now + MAX_GRANT_PAUSE;
            return Ok(Reply::DeployConflict);
        }
        self.grants_paused_until = Duration::ZERO;
        let class = check_application(&application, self.map.deploy())?;
        let first_root = Reference { timeline: ROOT_TIMELINE, object: root_object, class, facet: None };
        let root = self.map.deploy().map_or(first_root, |deploy| deploy.root);
        let number = DeployNumber(previous.0 + 1);
        let migration = if kind == DeployKind::Repair { migration.inherit_pause(state) } else { migration };
        self.map.set_deploy(Deploy { number, nonce, root, application }, Some(migration));
        write_deploy_result(timelines, nonce, Some(number));
        Ok(Reply::DeployStored(number))
    }

    fn add_node(&mut self, member: Member) -> Result<Reply, Failure> {
        let node = member.id;
        check_node_id(node).or_else(|error| refuse_request(error.to_string()))?;
        match self.map.get_member(node) {
            Some(existing) if existing.member == member && existing.state != MemberState::Removed => {
                return Ok(report_progress(0));
            }
            Some(_) => return refuse_request(format!("node={node} is or was a member; choose an unused id")),
            None => {}
        }
        let has_same_address = |other: &&Membership| {
            other.state != MemberState::Removed && other.member.peer_address == member.peer_address
        };
        if let Some(other) = self.map.members().find(has_same_address) {
            return refuse_request(format!("address={} belongs to node={}", member.peer_address, other.member.id));
        }
        self.map.set_member(Membership { member, state: MemberState::Joining });
        Ok(report_progress(0))
    }

    fn activate_node(&mut self, context: &Context, node: NodeId) {
        let nodes = match self.map.get_state(node) {
            Some(MemberState::Joining) if node == node.host() => vec![node],
            Some(MemberState::Dead) => self.activations.handle_request(context, &self.map, node),
            _ => Vec::new(),
        };
        if !nodes.is_empty() {
            tracing::info!(?nodes, "activating nodes");
            for node in nodes {
                self.map.iter_shards(node).for_each(|shard| self.health.mark_reachable(context.now, shard));
                self.map.set_state(node, MemberState::Active);
            }
            self.map.set_unreachable_nodes(self.health.list_unreachable_nodes());
            plan_moves(&mut self.map, Balancing::Level);
        }
    }
}

pub(super) fn report_progress(remaining_timeline_count: u32) -> Reply {
    Reply::Progress(Progress { is_complete: remaining_timeline_count == 0, remaining_timeline_count })
}
