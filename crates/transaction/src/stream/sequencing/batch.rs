//! The execution of the submissions that form one batch. Nothing else happens in the timeline meanwhile.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vatline_commit::stream::{Executed, Slot, StreamId};
use vatline_model::{Execution, KeySpace, TimelineId, Timestamp};

use super::source::{PredictedRows, SubmissionSource};
use crate::{
    Host,
    cells::Work,
    claim::execute_turn,
    leader::{Leader, LockRequest, Obstacle},
    shared::Shared,
    stream::{Amendment, MAX_STREAMED_BYTES, Submission, overlay::Overlay},
    wire::{Position, Refusal, Reply},
};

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

pub(super) struct FormingBatch {
    pub timestamp: Timestamp,
    pub executed: Vec<Executed>,
    pub byte_count: usize,
    predicted: PredictedRows,
    /// The work in the sequencer's timeline, apart from its rows.
    work: Work,
}

impl FormingBatch {
    pub fn new(stream: StreamId, timestamp: Timestamp) -> Self {
        let (predicted, work) = (PredictedRows::new(stream), Work::default());
        Self { timestamp, executed: Vec::new(), byte_count: 0, predicted, work }
    }

    pub fn into_parts(self) -> (Vec<Executed>, Work) {
        (self.executed, Work { rows: self.predicted.works.into_iter().collect(), ..self.work })
    }

    /// Adds `submission` to the batch. After an error the batch is unchanged.
    pub fn execute(
        &mut self,
        leader: &mut Leader,
        shared: &mut Shared,
        host: &mut Host,
        remote: &mut RemoteWrites,
        submission: &Submission,
    ) -> Result<(), Obstacle> {
        let &Submission { attempt, ref invocation, ref claim, ref branches, .. } = submission;
        if !branches.iter().all(|branch| remote.overlay.is_complete(branch.snapshot.watermark)) {
            return Err(Refusal::Unready.into());
        }
        shared.counters.executions_total += 1;
        let (timelines, predicted, overlay) = (&mut *host.timelines, &mut self.predicted, &remote.overlay);
        let source = &mut SubmissionSource { submission, leader, timelines, predicted, overlay };
        let (execution, mut workspace) = execute_turn(host.engine, invocation, Some(claim), source);
        let inputs = workspace.list_inputs();
        let verdict = match execution {
            Execution::Returned(result) => Ok(result),
            Execution::Failed(failure) => Err(failure),
            Execution::Incomplete => return Err(Refusal::Uncovered(inputs).into()),
            Execution::OverBudget => return Err(Refusal::TooLarge.into()),
            _ => {
                host.placement.request_refresh();
                return Err(Refusal::Unready.into());
            }
        };
        claim.record_verdict(&mut workspace, invocation, &verdict);
        let written_bytes = workspace.get_written_byte_count();
        let mut works: BTreeMap<TimelineId, Work> = workspace.into_unversioned_works().collect();
        let own_work = works.remove(&leader.timeline).unwrap_or_default();

        let mut amended = Vec::with_capacity(branches.len());
        for branch in branches {
            let mut work = works.remove(&branch.timeline).unwrap_or_default();
            branch.resolve_additions(&mut work, &inputs);
            let replace = || branch.covers(&work).then(|| Amendment::from_replacement(&work));
            let Some(mut amendment) = Amendment::from_values(&branch.work, &work).or_else(replace) else {
                return Err(Refusal::Uncovered(inputs).into());
            };
            let voted = Position { timestamp: branch.snapshot.voted_at, index: 0 };
            if !work.sends.is_empty() {
                amendment.send_position =
                    remote.send_positions.get(&branch.timeline).copied().filter(|&next| next > voted);
            }
            amended.push((branch.timeline, amendment.encode(), amendment.send_position.unwrap_or(voted), work));
        }
        if !works.is_empty() {
            return Err(Refusal::Uncovered(inputs).into());
        }
        if amended.iter().flat_map(|(_, encoded, ..)| encoded).map(|bytes| bytes.len()).sum::<usize>()
            > MAX_STREAMED_BYTES
        {
            return Err(Refusal::TooLarge.into());
        }
        let is_contended = self.check_own_work(leader, shared, host, submission, &own_work)?;

        let slot = Slot { timestamp: self.timestamp, index: self.executed.len() as u32 };
        let record_branch = |(timeline, encoded, mut position, work): (_, _, Position, Work)| {
            if !work.sends.is_empty() {
                position.index += work.sends.len() as u32;
                remote.send_positions.insert(timeline, position);
            }
            remote.overlay.record_writes(timeline, work, slot);
            (timeline, encoded)
        };
        self.executed.push(Executed {
            attempt,
            amendments: amended.into_iter().map(record_branch).collect(),
            is_contended,
        });
        self.byte_count += written_bytes;
        self.add_own_work(own_work);
        if invocation.target.timeline == leader.timeline {
            shared.reply(attempt.executor, Reply::Executed { attempt, verdict });
        }
        Ok(())
    }

    /// Returns true if `work` uses a hot row.
    fn check_own_work(
        &mut self,
        leader: &mut Leader,
        shared: &mut Shared,
        host: &mut Host,
        submission: &Submission,
        work: &Work,
    ) -> Result<bool, Obstacle> {
        let stream = &submission.stream;
        // Two attempts of one transaction must not share a batch.
        let mut claims = work.rows.iter().take_while(|(key, _)| key[0] < KeySpace::Object as u8);
        if claims.any(|(key, _)| self.predicted.works.contains_key(key))
            || leader.contention.is_attracted_elsewhere(host.now, work, stream)
        {
            return Err(Refusal::Conflict(Vec::new()).into());
        }
        let request = LockRequest { work, ranges: &[], priority: submission.priority, stream: Some(stream.id) };
        leader.check_streamed_work(shared, host, request, |leader, timelines, key| {
            self.predicted.read_row(leader, timelines, key)
        })?;
        let mut is_contended = false;
        for (key, row) in &work.rows {
            let previous = self.predicted.works.get(key).or_else(|| leader.iter_pending_works(stream.id, key).last());
            if let Some(columns) = previous.and_then(|previous| row.find_conflict(previous)) {
                leader.contention.record_conflict(&shared.settings, host.now, key, columns);
            }
            is_contended |= leader.contention.find_stream(host.now, key, row).is_some();
        }
        Ok(is_contended)
    }

    fn add_own_work(&mut self, Work { rows, scans, sends, outcomes, turns }: Work) {
        rows.into_iter().for_each(|(key, row)| self.predicted.add_work(key, row));
        self.work.scans.extend(scans);
        self.work.sends.extend(sends);
        self.work.outcomes.extend(outcomes);
        self.work.turns.extend(turns);
    }
}
