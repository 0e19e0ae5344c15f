//! The end of every scenario: end the faults, wait for the cluster to settle, read its state, and run the checkers.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{
    LeaderStatus, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest},
        replication::{ReplicaDescription, ReplicationRequest},
        transaction::{DeadLetter, TransactionRequest},
    },
};

use crate::{
    Simulation,
    checker::{Promise, Violation, check_history, check_quiescence, ensure},
    clients::Route,
    cluster::WALL_CLOCK_ORIGIN,
    simulation::{PROGRESS_TIMEOUT, decode_admin_reply},
    workload::{Observation, Step},
};

/// The number of timelines that one of the final queries reads.
const TIMELINES_PER_QUERY: usize = 16;
const MAX_CHECKED_VAT_COUNT: usize = 1000;

impl Simulation {
    /// Starts every node, and ends all partitions, pauses, disk faults and clock errors.
    pub fn end_faults(&mut self) {
        tracing::info!(time = ?self.time(), "end of faults");
        self.cluster.network.heal();
        for node in self.cluster.list_nodes() {
            self.cluster.heal_node(node);
            self.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN);
        }
    }

    /// Ends the faults, and checks every promise that concerns the run as a whole.
    pub fn verify(&mut self) -> Result<(), Violation> {
        self.run_final_checks().inspect_err(|_| self.log_cluster_state())
    }

    /// Logs the reports of all nodes, and the replicas of the timelines that are not in order.
    fn log_cluster_state(&mut self) {
        if !tracing::enabled!(tracing::Level::INFO) || self.read_placement().is_err() {
            return;
        }
        let nodes: Vec<_> = self
            .cluster
            .list_nodes()
            .flat_map(|host| self.cluster.list_shards(host))
            .filter(|&node| self.cluster.get_report(node).is_some())
            .collect();
        for (timeline, placed) in (0..).map(TimelineId).zip(self.clients.placement.clone()) {
            let replicas = self.describe_replicas(timeline, &nodes).unwrap_or_default();
            let is_in_order = |replica: &ReplicaDescription| {
                matches!(replica.leader, LeaderStatus::Known(_)) && replica.applied_index == replicas[0].last_index
            };
            if replicas.len() != placed.len() || !replicas.iter().all(is_in_order) {
                tracing::info!(%timeline, ?placed, "state");
                replicas.iter().for_each(|replica| tracing::info!(?replica, "state"));
            }
        }
        nodes.into_iter().for_each(|node| tracing::info!(report = ?self.cluster.get_report(node), "state"));
    }

    fn run_final_checks(&mut self) -> Result<(), Violation> {
        self.end_faults();
        let timelines = self.generator.list_all_timelines();
        let is_answered =
            self.run_until(PROGRESS_TIMEOUT, |simulation| simulation.clients.pending_task_count() == 0)?;
        ensure!(is_answered, Promise::Progress, "unanswered requests: {}", self.clients.describe_pending_tasks());
        self.run_for(self.cluster.get_last_arrival().saturating_sub(self.time()))?;
        self.retry_check(Self::check_all_quiescent)?;

        // A timer that was set on a clock that was ahead is due only when the other clocks have caught up.
        for node in self.cluster.list_nodes() {
            self.set_wall_clock_origin(node, self.max_wall_clock_origin);
        }
        self.clients.history.throwing_handlers = self.generator.throwing_handlers.iter().copied().collect();
        let delivery_result = self.retry_check(|simulation| simulation.read_records(&timelines));
        self.clients.history.records_listed_at = self.clients.take_event_index();
        self.read_final_state(&timelines)?;
        let watch_result = self.finish_watchers();
        check_history(&self.clients.history)?;
        delivery_result?;
        watch_result?;

        self.retry_check(Self::check_fully_replicated)?;
        self.retry_check(|simulation| simulation.check_replicas_equal(&timelines))?;
        self.retry_check(Self::check_all_quiescent)
    }

    /// Repeats `check` while it reports a lack of progress, for up to `PROGRESS_TIMEOUT`.
    pub fn retry_check(&mut self, mut check: impl FnMut(&mut Self) -> Result<(), Violation>) -> Result<(), Violation> {
        let (deadline, mut delay) = (self.time() + PROGRESS_TIMEOUT, Duration::from_millis(100));
        loop {
            match check(self) {
                Err(Violation { promise: Promise::Progress, .. }) if self.time() < deadline => self.run_for(delay)?,
                result => return result,
            }
            delay = (delay * 2).min(Duration::from_secs(2));
        }
    }

    pub(crate) fn check_all_quiescent(&mut self) -> Result<(), Violation> {
        for node in self.cluster.list_nodes().flat_map(|host| self.cluster.list_shards(host)) {
            let report = self.cluster.get_report(node);
            let report =
                report.ok_or_else(|| Violation::new(Promise::Progress, format!("node={node} is not running")))?;
            check_quiescence(node, &report.transactions)?;
        }
        let job_count = self.cluster.count_blocked_jobs();
        ensure!(job_count == 0, Promise::Progress, "job_count={job_count} background jobs are still blocked");
        Ok(())
    }

    /// Reads the records and dead letters into the history. Fails while a message has yet to be handled.
    fn read_records(&mut self, timelines: &[TimelineId]) -> Result<(), Violation> {
        let mut records = BTreeMap::new();
        for chunk in timelines.chunks(TIMELINES_PER_QUERY) {
            for observation in self.run_query(chunk[0], chunk.iter().copied().map(Step::ListRecords).collect())? {
                if let Observation::Listed(record) = observation {
                    records.insert(record.program, record);
                }
            }
        }
        let (mut undelivered, mut throw_count) = (Vec::new(), 0);
        for observation in records.values().flat_map(|record| &record.observations) {
            match observation {
                Observation::Sent { handler, .. } if self.clients.history.throwing_handlers.contains(handler) => {
                    throw_count += 1
                }
                Observation::Sent { handler, .. } if !records.contains_key(handler) => {
                    undelivered.push(observation.clone())
                }
                _ => {}
            }
        }
        self.clients.history.records = records;
        let mut dead_letter_count = 0;
        for &timeline in timelines {
            let request =
                TransactionRequest::ListDeadLetters { timeline: Some(timeline), limit: u32::MAX, after_id: None };
            let letters: Vec<DeadLetter> =
                self.request_admin(Route::Leader(timeline), &AdminRequest::Transaction(request))?;
            dead_letter_count += letters.len();
        }
        self.clients.history.dead_letter_count = dead_letter_count;
        ensure!(undelivered.is_empty(), Promise::Progress, "undelivered={undelivered:?}");
        ensure!(dead_letter_count >= throw_count, Promise::Progress, "a throwing handler left no dead letter");
        Ok(())
    }

    /// Reads every cell, so that the checkers compare the final state with the committed programs.
    fn read_final_state(&mut self, timelines: &[TimelineId]) -> Result<(), Violation> {
        for chunk in timelines.chunks(TIMELINES_PER_QUERY) {
            let steps = chunk.iter().flat_map(|&timeline| self.generator.list_full_read_steps(timeline)).collect();
            self.run_query(chunk[0], steps)?;
        }
        let observations = self.clients.history.records.values().flat_map(|record| &record.observations);
        let read_vats = observations.filter_map(|observation| match observation {
            Observation::VatCreated(timeline) => Some(Step::ReadVat(*timeline)),
            _ => None,
        });
        let read_vats: Vec<Step> = read_vats.take(MAX_CHECKED_VAT_COUNT).collect();
        for steps in read_vats.chunks(TIMELINES_PER_QUERY).chain([&[self.generator.get_audit_step()][..]]) {
            self.run_query(timelines[0], steps.to_vec())?;
        }
        Ok(())
    }

    /// Checks that every timeline has a leader and all its replicas, and that no move is in progress.
    pub fn check_fully_replicated(&mut self) -> Result<(), Violation> {
        let status: ClusterStatus =
            self.request_admin(Route::AnyNode, &AdminRequest::Directory(DirectoryRequest::GetStatus))?;
        let ClusterStatus { under_replicated_timelines, leaderless_timeline_count, moving_timeline_count, .. } = status;
        ensure!(
            under_replicated_timelines.is_empty() && leaderless_timeline_count == 0 && moving_timeline_count == 0,
            Promise::Progress,
            "under_replicated_timelines={under_replicated_timelines:?}, \
             leaderless_timeline_count={leaderless_timeline_count}, moving_timeline_count={moving_timeline_count}"
        );
        Ok(())
    }

    /// Checks that all replicas of `timelines` have applied the same entries.
    fn check_replicas_equal(&mut self, timelines: &[TimelineId]) -> Result<(), Violation> {
        self.read_placement()?;
        for &timeline in timelines.iter().chain(&[TimelineId::DIRECTORY]) {
            let nodes = self.clients.placement[timeline.0 as usize].clone();
            let replicas = self.describe_replicas(timeline, &nodes)?;
            for replica in &replicas {
                self.digests.check_digest(replica.node, timeline, replica.applied_index, &replica.digest)?;
            }
            let indexes: Vec<u64> = replicas.iter().map(|replica| replica.applied_index).collect();
            ensure!(
                indexes.len() == nodes.len() && indexes.iter().all(|index| *index == indexes[0]),
                Promise::Progress,
                "timeline={timeline} has applied indexes={indexes:?} on nodes={nodes:?}"
            );
        }
        Ok(())
    }

    /// Leaves out the nodes that do not host `timeline`.
    pub fn describe_replicas(
        &mut self,
        timeline: TimelineId,
        nodes: &[NodeId],
    ) -> Result<Vec<ReplicaDescription>, Violation> {
        let request = AdminRequest::Replication(ReplicationRequest::DescribeReplica { timeline });
        let tasks: Vec<_> = nodes.iter().map(|&node| self.submit_admin(Route::Node(node), &request)).collect();
        let mut replicas = Vec::new();
        for task in tasks {
            replicas.extend(decode_admin_reply::<ReplicaDescription>(&self.wait_for_task(task, PROGRESS_TIMEOUT)?));
        }
        Ok(replicas)
    }
}
