//! Decides, before any disk changes, from which log each timeline continues after a rollback, and whether it can.
//!
//! The logs of one history are states of one run of Raft, however old each is. So the greatest log has every committed entry
//! of the others, and the committed membership with the highest version supersedes theirs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::{
    NodeId, TimelineId,
    admin::rollback::{Acceptance, HistoryId, LogEnd, Rollback},
};

use crate::{GroupMember, Incarnation, Membership, ReplicaId};

/// The answer to [`vatline_model::admin::AdminRequest::DescribeDisk`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskDescription {
    pub(crate) node: NodeId,
    pub(crate) incarnation: Incarnation,
    /// The earlier incarnations whose replicas the disk hosts after an acceptance.
    pub(crate) former_incarnations: Vec<Incarnation>,
    /// A peer has witnessed writes that the withheld replicas lack.
    pub(crate) is_refuted: bool,
    pub(crate) copy_point: CopyPoint,
    /// The cluster is so small that its hosts exchange heartbeats even if they share no timeline.
    pub(crate) has_all_members_as_peers: bool,
    pub(crate) history: HistoryId,
    /// The hosted and the withheld replicas that have rows.
    pub(crate) log_groups: Vec<(LogAttributes, Vec<(TimelineId, LogEnd)>)>,
    /// The highest serial of each timeline that was removed from the disk.
    pub(crate) removed_serials: BTreeMap<TimelineId, u32>,
    /// The ends of the latest logs of an earlier acceptance, until the disk's replicas have caught up with them.
    pub(crate) min_log_ends: BTreeMap<TimelineId, LogEnd>,
}

/// When the withheld replicas of a disk were last written.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum CopyPoint {
    /// The disk is trusted.
    Current,
    /// No node has run on them since a restore wrote them.
    Restore,
    /// At the orderly stop of a node. Any later write belongs to another boot, which the node's peers have witnessed.
    Stop,
    /// The node may have continued, and its peers witness that only up to a heartbeat later.
    Unknown,
}

/// What many logs of a disk have in common.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LogAttributes {
    pub serial: u32,
    /// The history that has last changed the log.
    pub history: HistoryId,
    pub is_abandoned: bool,
    pub committed_membership: Membership,
    pub pending_membership: Option<Membership>,
}

#[derive(Clone, Copy)]
struct Log<'a> {
    disk: &'a DiskDescription,
    attributes: &'a LogAttributes,
    end: LogEnd,
}

impl Log<'_> {
    fn get_replica_id(&self) -> ReplicaId {
        ReplicaId { node: self.disk.node, serial: self.attributes.serial }
    }
}

#[derive(Debug)]
pub struct RollbackPlan {
    pub acceptance: Acceptance,
    /// The timelines whose latest log could not win an election after the acceptance.
    pub leaderless_timelines: BTreeSet<TimelineId>,
    /// The timelines that may lack a commit that another timeline has, because their majority needs a refuted disk, or
    /// because the latest log of an earlier acceptance is absent.
    pub incomplete_timelines: BTreeSet<TimelineId>,
    /// The disks are proven to be states of one point in time. Otherwise any timeline that needs an untrusted disk can lack
    /// a commit that another has.
    pub is_single_point_in_time: bool,
    /// No node has run on any of the disks since a restore wrote them.
    pub is_unused_restore: bool,
    /// The sets of hosts that have the logs of one timeline as its voters, and so witness each other.
    host_groups: BTreeSet<Vec<NodeId>>,
}

impl RollbackPlan {
    /// Returns `None` unless `disks` have exactly one history. `history` must be random.
    pub fn new(history: HistoryId, disks: &[DiskDescription]) -> Option<Self> {
        let parent_history = disks.first()?.history;
        if disks.iter().any(|disk| disk.history != parent_history) {
            return None;
        }
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for disk in disks {
            for (attributes, ends) in &disk.log_groups {
                for &(timeline, end) in ends {
                    logs.entry(timeline).or_default().push(Log { disk, attributes, end });
                }
            }
        }
        let acceptance = Acceptance {
            rollback: Rollback { history, incarnations: disks.iter().map(|disk| disk.incarnation.0).collect() },
            parent_history,
            nodes: disks.iter().map(|disk| disk.node).collect(),
            diverged_timelines: BTreeSet::new(),
            min_log_ends: BTreeMap::new(),
        };
        let mut plan = Self {
            acceptance,
            leaderless_timelines: BTreeSet::new(),
            incomplete_timelines: BTreeSet::new(),
            is_single_point_in_time: false,
            is_unused_restore: (disks.iter().filter(|disk| !disk.log_groups.is_empty()))
                .all(|disk| disk.copy_point == CopyPoint::Restore),
            host_groups: BTreeSet::new(),
        };
        let disks_by_node = disks.iter().map(|disk| (disk.node, disk)).collect();
        logs.into_iter().for_each(|(timeline, logs)| plan.add_timeline(timeline, logs, &disks_by_node));
        plan.is_single_point_in_time = plan.prove_single_point_in_time(disks);
        Some(plan)
    }

    /// Copies from different stops differ by a boot. If witnesses connect all hosts, one of them has seen such a boot.
    fn prove_single_point_in_time(&self, disks: &[DiskDescription]) -> bool {
        let disks: Vec<_> = disks.iter().filter(|disk| !disk.log_groups.is_empty()).collect();
        disks.len() <= 1
            || self.is_unused_restore
            || (disks.iter().all(|disk| disk.copy_point != CopyPoint::Unknown)
                && (disks.iter().all(|disk| disk.has_all_members_as_peers) || self.are_hosts_connected()))
    }

    fn are_hosts_connected(&self) -> bool {
        let mut groups: Vec<_> = self.host_groups.iter().filter(|group| !group.is_empty()).collect();
        let mut unvisited_hosts = groups.pop().cloned().unwrap_or_default();
        while let Some(host) = unvisited_hosts.pop() {
            unvisited_hosts.extend(groups.extract_if(.., |group| group.contains(&host)).flatten());
        }
        groups.is_empty()
    }

    fn add_timeline(&mut self, timeline: TimelineId, mut logs: Vec<Log>, disks: &BTreeMap<NodeId, &DiskDescription>) {
        let is_diverged = logs.iter().any(|log| log.attributes.history != logs[0].attributes.history);
        self.acceptance.diverged_timelines.extend(is_diverged.then_some(timeline));
        let abandoned_logs = logs.extract_if(.., |log| is_diverged && log.attributes.is_abandoned);
        let abandoned_nodes: Vec<_> = abandoned_logs.map(|log| log.disk.node).collect();
        let memberships = logs.iter().map(|log| &log.attributes.committed_membership);
        let Some(membership) = memberships.max_by_key(|membership| membership.version) else {
            self.leaderless_timelines.insert(timeline);
            return;
        };
        let is_voter = |log: &Log| membership.is_voter(log.get_replica_id());
        let latest = logs.iter().max_by_key(|log| (is_voter(log), log.end)).expect("a log has the membership");

        let find_log = |node| logs.iter().find(|log| log.disk.node == node);
        let find_disk = |member: &GroupMember| {
            let disk = disks.get(&member.id.node).filter(|disk| !abandoned_nodes.contains(&disk.node))?;
            (disk.incarnation == member.incarnation || disk.former_incarnations.contains(&member.incarnation))
                .then_some(disk)
        };
        let voters = membership.members.iter().filter(|member| member.is_voter && find_disk(member).is_some());
        let logging_nodes = voters.map(|member| member.id.node).filter(|&node| find_log(node).is_some());
        self.host_groups.insert(logging_nodes.map(NodeId::host).collect());
        let is_removed = |member: &GroupMember| {
            let removed_serial = find_disk(member).and_then(|disk| disk.removed_serials.get(&timeline));
            removed_serial.is_some_and(|&serial| member.id.serial <= serial)
                || find_log(member.id.node).is_some_and(|log| member.id.serial < log.attributes.serial)
        };
        let can_elect = |membership: &Membership| {
            // See `replica/survivor.rs`.
            let has_survivor =
                membership.voters().count() == 2 && membership.voters().all(|node| disks.contains_key(&node));
            // A removed voter proves that the timeline has continued beyond this membership.
            !membership.members.iter().any(|member| member.is_voter && is_removed(member))
                && (has_survivor || membership.is_majority(|member| find_disk(member).is_some()))
        };
        let is_complete = membership.is_majority(|member| {
            find_disk(member).is_some_and(|disk| !disk.is_refuted || disk.incarnation == member.incarnation)
        });
        // Entries that no voter of a complete majority has are not committed.
        let has_commits_without_voter = !is_complete && logs.iter().any(|log| log.end > latest.end);
        let mut candidates = [membership].into_iter().chain(&latest.attributes.pending_membership);
        if !is_voter(latest) || has_commits_without_voter || !candidates.any(can_elect) {
            self.leaderless_timelines.insert(timeline);
        }
        let lacks_accepted_log = disks.values().any(|disk| disk.min_log_ends.get(&timeline) > Some(&latest.end));
        self.incomplete_timelines.extend((!is_complete || lacks_accepted_log).then_some(timeline));

        let mut nodes: BTreeSet<_> = logs.iter().map(|log| log.disk.node).chain(membership.voters()).collect();
        if !membership.is_at_target() {
            // During a move the map still names the founders, whose copies can be from before the creation.
            nodes.extend(disks.keys());
        }
        for node in nodes {
            if disks.contains_key(&node) && find_log(node).is_none_or(|log| log.end < latest.end) {
                self.acceptance.min_log_ends.entry(node).or_default().push((timeline, latest.end));
            }
        }
    }
}
