//! The execution of the submissions that form one batch. Nothing else happens in the timeline meanwhile.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use vatline_commit::stream::{Executed, ExecutedBranch, Slot, StreamId};
use vatline_model::{ConsoleLine, Execution, Failure, KeySpace, Lane, TimelineId, Timestamp};

use super::{
    gaps::{Gaps, append_scan},
    source::{PredictedRows, SubmissionSource},
    upgrades::UpgradeIds,
};
use crate::{
    Host,
    cells::{Footprint, ScanRead},
    claim::{execute_turn, update_wall_time},
    leader::{Leader, Obstacle},
    services::Services,
    stream::{MAX_STREAMED_BYTES, PreparedBranch, Submission, overlay::Overlay},
    wire::{Position, Refusal, Reply},
};

/// A batch takes no further submission after this long, so that the node's other work is not delayed.
const MAX_BATCH_TIME: Duration = Duration::from_micros(500);
/// It starts no upgrade after this long. The margin is that of one inline execution, so that a call's few upgrades fit.
const MAX_UPGRADING_BATCH_TIME: Duration = MAX_BATCH_TIME.saturating_add(Lane::INLINE_CPU_BUDGET);
const MAX_BATCH_BYTES: usize = 1 << 20;
/// An execution on upgraded objects can reach further outdated ones. After this many rounds, the root upgrades those.
const MAX_UPGRADE_ROUND_COUNT: usize = 4;

/// What the sequencer remembers of its commits in other timelines.
#[derive(Debug, Default)]
pub(super) struct RemoteWrites {
    pub overlay: Overlay,
    /// The position after the last message. A later commit must not send before it, even if it has voted earlier.
    send_positions: FxHashMap<TimelineId, Position>,
}

impl RemoteWrites {
    pub fn trim(&mut self, floor: Timestamp) {
        self.overlay.trim(floor, usize::MAX);
        self.send_positions.retain(|_, position| position.timestamp > floor);
    }
}

/// The upgrades of one submission.
#[derive(Default)]
struct SubmissionUpgrades {
    /// The arguments of those that its latest execution requires.
    required: Vec<Bytes>,
    /// By arguments, those that precede it in the batch and have aborted.
    failures: BTreeMap<Bytes, Failure>,
}

pub(super) struct FormingBatch {
    pub timestamp: Timestamp,
    pub executed: Vec<Executed>,
    byte_count: usize,
    /// The engine's busy time at the start of the batch.
    initial_busy_time: Duration,
    pub console_lines: Vec<ConsoleLine>,
    pub predicted: PredictedRows,
    /// The executions that have only predicted a call. They count toward its length.
    pub prediction_count: usize,
    /// The footprint in the sequencer's timeline, apart from its rows.
    footprint: Footprint,
}

impl FormingBatch {
    pub fn new(stream: StreamId, gaps: Gaps, timestamp: Timestamp, initial_busy_time: Duration) -> Self {
        let (predicted, footprint) = (PredictedRows::new(stream, gaps), Footprint::default());
        let (executed, console_lines) = (Vec::new(), Vec::new());
        Self {
            timestamp,
            executed,
            byte_count: 0,
            initial_busy_time,
            console_lines,
            predicted,
            prediction_count: 0,
            footprint,
        }
    }

    pub fn can_add_submission(&self, services: &Services, host: &Host) -> bool {
        self.is_within_limits(services, host, MAX_BATCH_TIME)
    }

    fn is_within_limits(&self, services: &Services, host: &Host, max_time: Duration) -> bool {
        self.executed.len() + self.prediction_count < services.settings.max_batch_length
            && self.byte_count < MAX_BATCH_BYTES
            && (services.settings.is_time_virtual || host.engine.get_busy_time() < self.initial_busy_time + max_time)
    }

    pub fn into_parts(self) -> (Vec<Executed>, Footprint, Gaps) {
        let (footprints, mut gaps) = (self.predicted.footprints, self.predicted.gaps);
        gaps.retain_locked(&self.footprint.scans);
        (self.executed, Footprint { rows: footprints.into_iter().collect(), ..self.footprint }, gaps)
    }

    /// Adds `submission` to the batch, after the upgrades that it requires. After an error the batch has gained only upgrades.
    ///
    /// An upgrade that needs another timeline or exceeds the limits of the batch is left to the root, which finds it on
    /// the rows of [`Refusal::Uncovered`].
    pub fn execute(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        (remote, upgrade_ids): (&mut RemoteWrites, &mut UpgradeIds),
        submission: &Submission,
    ) -> Result<(), Obstacle> {
        let (mut round_count, mut upgrades) = (0, SubmissionUpgrades::default());
        loop {
            let previous_count = upgrade_ids.committed_count;
            let result = self.execute_member(leader, services, host, remote, submission, &mut upgrades);
            for arguments in
                std::mem::take(&mut upgrades.required).into_iter().filter(|_| round_count < MAX_UPGRADE_ROUND_COUNT)
            {
                if !self.is_within_limits(services, host, MAX_UPGRADING_BATCH_TIME) {
                    break;
                }
                let upgrade = upgrade_ids.create_submission(services, host.now, leader.timeline, submission, arguments);
                let Some(upgrade) = upgrade else { continue };
                match self.execute_member(leader, services, host, remote, &upgrade, &mut SubmissionUpgrades::default())
                {
                    Ok(failure) => {
                        upgrade_ids.committed_count += 1;
                        upgrades.failures.extend(failure.map(|failure| (upgrade.invocation.arguments, failure)));
                    }
                    Err(Obstacle::Refusal(_)) => break,
                    Err(lock @ Obstacle::Lock(_)) => return Err(lock),
                }
            }
            if upgrade_ids.committed_count == previous_count {
                return result.map(drop);
            }
            round_count += 1;
        }
    }

    /// Adds `submission` to the batch, and returns its failure if it aborts. After an error the batch is unchanged.
    fn execute_member(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        remote: &mut RemoteWrites,
        submission: &Submission,
        upgrades: &mut SubmissionUpgrades,
    ) -> Result<Option<Failure>, Obstacle> {
        let &Submission { attempt, ref invocation, ref claim, ref branches, .. } = submission;
        if !host.has_required_deploy()
            || !branches.iter().all(|branch| remote.overlay.is_complete(branch.snapshot.watermark))
        {
            return Err(Refusal::Unready.into());
        }
        services.counters.executions_total += 1;
        let invocation = &mut invocation.clone();
        update_wall_time(invocation, host, true);
        self.predicted.found_gaps.clear();
        let (timelines, predicted, overlay) = (&mut *host.timelines, &mut self.predicted, &mut remote.overlay);
        let failed_upgrades = &upgrades.failures;
        let source = &mut SubmissionSource { submission, leader, timelines, predicted, overlay, failed_upgrades };
        let (execution, mut workspace) =
            execute_turn(host.engine, invocation, Some(claim), host.placement.get_root_object(), source);
        let inputs = workspace.list_inputs();
        let verdict = match execution {
            Execution::Returned(result) => Ok(result),
            Execution::Failed(_) if workspace.has_lost_reads => return Err(Refusal::TooLarge.into()),
            Execution::Failed(failure) => Err(failure),
            Execution::Incomplete => {
                upgrades.required = std::mem::take(&mut workspace.needs.upgrades);
                return Err(Refusal::Uncovered(inputs).into());
            }
            Execution::UpgradesRequired(arguments) => {
                upgrades.required = arguments;
                return Err(Refusal::Uncovered(inputs).into());
            }
            Execution::OverBudget => return Err(Refusal::TooLarge.into()),
            _ => {
                host.placement.request_refresh();
                return Err(Refusal::Unready.into());
            }
        };
        claim.record_verdict(host.engine, &mut workspace, invocation, &submission.idempotency_key, &verdict);
        claim.label_lines(services, &invocation.target, &submission.idempotency_key, &mut workspace.console_lines);
        let console_lines = std::mem::take(&mut workspace.console_lines);
        let written_bytes = workspace.get_written_byte_count();
        let mut footprints: Vec<(TimelineId, Footprint)> = workspace.into_unversioned_footprints().collect();
        footprints.sort_unstable_by_key(|(timeline, _)| std::cmp::Reverse(*timeline));
        // The branches ascend, so each is usually the last.
        let mut take_footprint = |timeline: TimelineId| {
            let index = footprints.iter().rposition(|(other, _)| *other == timeline);
            index.map(|index| footprints.remove(index).1).unwrap_or_default()
        };
        let mut own_footprint = take_footprint(leader.timeline);

        let mut amended = Vec::with_capacity(branches.len());
        for branch in branches {
            let mut footprint = take_footprint(branch.timeline);
            let Some(mut amendment) = branch.compute_amendment(&mut footprint, &inputs) else {
                return Err(Refusal::Uncovered(inputs).into());
            };
            let voted = Position { timestamp: branch.snapshot.voted_at, index: 0 };
            if !footprint.sends.is_empty() {
                amendment.send_position =
                    remote.send_positions.get(&branch.timeline).copied().filter(|&next| next > voted);
            }
            amended.push((branch, amendment.encode(), amendment.send_position.unwrap_or(voted), footprint));
        }
        if !footprints.is_empty() {
            return Err(Refusal::Uncovered(inputs).into());
        }
        if amended.iter().flat_map(|(_, encoded, ..)| encoded).map(|bytes| bytes.len()).sum::<usize>()
            > MAX_STREAMED_BYTES
        {
            return Err(Refusal::TooLarge.into());
        }
        // The stream has the locks of the gaps already.
        let clip_scan = |scan: &ScanRead| ScanRead { range: self.predicted.gaps.clip_range(&scan.range), ..*scan };
        let clipped_scans = own_footprint.scans.iter().map(clip_scan).filter(|scan| !scan.range.is_empty()).collect();
        let scans = std::mem::replace(&mut own_footprint.scans, clipped_scans);
        let is_contended = self.check_own_footprint(leader, services, host, submission, &own_footprint)?;
        own_footprint.scans = scans;

        let slot = Slot { timestamp: self.timestamp, index: self.executed.len() as u32 };
        let record_branch =
            |(branch, amendment, mut position, footprint): (&PreparedBranch, _, Position, Footprint)| {
                let (timeline, watermark) = (branch.timeline, branch.snapshot.watermark);
                if !footprint.sends.is_empty() {
                    position.index += footprint.sends.len() as u32;
                    remote.send_positions.insert(timeline, position);
                }
                remote.overlay.record_writes(timeline, footprint, slot);
                ExecutedBranch { timeline, watermark, amendment }
            };
        self.executed.push(Executed {
            attempt,
            branches: amended.into_iter().map(record_branch).collect(),
            is_contended,
        });
        self.byte_count += written_bytes;
        self.console_lines.extend(console_lines);
        self.add_own_footprint(own_footprint);
        let failure = verdict.as_ref().err().cloned();
        if invocation.target.timeline == leader.timeline {
            services.router.reply(attempt.executor, Reply::Executed { attempt, verdict });
        }
        Ok(failure)
    }

    /// Returns true if `footprint` uses a hot row.
    fn check_own_footprint(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        submission: &Submission,
        footprint: &Footprint,
    ) -> Result<bool, Obstacle> {
        let stream = &submission.stream;
        // Two attempts of one transaction must not share a batch.
        let mut claims = footprint.rows.iter().take_while(|(key, _)| key[0] < KeySpace::Object as u8);
        if claims.any(|(key, row)| {
            (row.is_written() || !key.is_in(KeySpace::VatClaim)) && self.predicted.footprints.contains_key(key)
        }) {
            return Err(Refusal::Conflict(Vec::new()).into());
        }
        leader.check_member(services, host, submission.describe_call(), footprint, |leader, timelines, key| {
            self.predicted.read_row(leader, timelines, key)
        })?;
        let mut is_contended = false;
        for (key, row) in &footprint.rows {
            let previous =
                self.predicted.footprints.get(key).or_else(|| leader.iter_pending_footprints(stream.id, key).last());
            if let Some(columns) = previous.and_then(|previous| row.find_conflict(previous)) {
                leader.contention.record_conflict(&services.settings, host.now, key, columns);
            }
            is_contended |= leader.contention.find_stream(host.now, key, row).is_some();
        }
        Ok(is_contended)
    }

    fn add_own_footprint(&mut self, mut footprint: Footprint) {
        crate::record::attach_member_rows(&mut footprint);
        let Footprint { rows, scans, sends, outcomes, turns } = footprint;
        self.predicted.add_scans(&scans);
        rows.into_iter().for_each(|(key, row)| self.predicted.add_footprint(key, row));
        scans.into_iter().for_each(|scan| append_scan(&mut self.footprint.scans, scan));
        self.footprint.sends.extend(sends);
        self.footprint.outcomes.extend(outcomes);
        self.footprint.turns.extend(turns);
    }
}
