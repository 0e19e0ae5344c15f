//! One pass over the object rows of one vat.

use std::{collections::VecDeque, time::Duration};

use vatline_commit::AttemptId;
use vatline_model::{KeyRange, KeySpace, ObjectId, Reference, Scan, TimelineId, Timestamp};

use super::{Continuation, ScanJob, Selection, StepBudget};
use crate::{Host, context::Context, executor::ScanTask};

const MAX_PAGE_ROW_COUNT: u32 = 128;
const MAX_PAGE_BYTES: usize = 256 << 10;
/// Half of the node's tasks, so that a vat whose tasks wait does not stop the others.
const MAX_VISIT_COUNT: usize = super::MAX_RUNNING_TASK_COUNT / 2;
const RETRY_DELAY: Duration = Duration::from_millis(200);

enum Stage {
    /// The rows can lack an acknowledged transaction: this leader may be deposed, or may not have applied an attempt.
    Synchronizing {
        fence: Timestamp,
        /// The highest of the attempts that were unapplied at the start.
        last_attempt: Option<AttemptId>,
    },
    Reading {
        unread_keys: KeyRange,
    },
    /// No further page is needed.
    Draining,
}

impl Stage {
    fn start_reading() -> Self {
        Self::Reading { unread_keys: KeyRange::from_space(KeySpace::Object) }
    }
}

pub(super) struct Pass<Job: ScanJob> {
    pub vat: TimelineId,
    pub job_state: Job::PassState,
    stage: Stage,
    /// What is left of [`Selection::limit`] for each generation.
    remaining_limits: Vec<u64>,
    /// The selected objects of the last page whose visits have not begun.
    unvisited_objects: VecDeque<Reference>,
    /// The objects that have a running task, or one in `delayed_tasks`.
    visit_count: usize,
    /// In the order of their earliest start times.
    delayed_tasks: VecDeque<(Duration, ScanTask)>,
}

impl<Job: ScanJob> Pass<Job> {
    pub fn start(context: &mut Context, selection: &Selection, vat: TimelineId, job_state: Job::PassState) -> Self {
        let stage = if Job::NEEDS_SYNCHRONIZATION {
            let leader = context.leaders.get_mut(&vat).expect("only led vats are scanned");
            let fence = leader.request_confirmation(context.services, context.host);
            Stage::Synchronizing { fence, last_attempt: leader.iter_unapplied_attempts().max() }
        } else {
            Stage::start_reading()
        };
        Self {
            vat,
            job_state,
            stage,
            remaining_limits: vec![selection.limit; selection.generations.len()],
            unvisited_objects: VecDeque::new(),
            visit_count: 0,
            delayed_tasks: VecDeque::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Draining) && self.unvisited_objects.is_empty() && self.visit_count == 0
    }

    /// Returns the next task that can start within `budget`.
    pub fn poll_task(
        &mut self,
        job: &mut Job,
        context: &mut Context,
        selection: &Selection,
        budget: &mut StepBudget,
    ) -> Option<ScanTask> {
        while !budget.is_exhausted(context.host) && !context.host.timelines.is_backlogged(self.vat) {
            if self.delayed_tasks.front().is_some_and(|(start_at, _)| *start_at <= context.host.now.monotonic) {
                return self.delayed_tasks.pop_front().map(|(_, task)| task);
            }
            if self.visit_count == MAX_VISIT_COUNT {
                return None;
            }
            if let Some(object) = self.unvisited_objects.pop_front() {
                self.visit_count += 1;
                return Some(job.create_task(&mut self.job_state, object));
            }
            self.stage = match &self.stage {
                &Stage::Synchronizing { fence, last_attempt } => {
                    let leader = &context.leaders[&self.vat];
                    let is_applied = || leader.iter_unapplied_attempts().all(|attempt| Some(attempt) > last_attempt);
                    (leader.is_confirmed(fence) && is_applied()).then_some(())?;
                    Stage::start_reading()
                }
                Stage::Reading { unread_keys } => {
                    self.read_page(job, context.host, selection, unread_keys.clone(), budget)
                }
                Stage::Draining => return None,
            };
        }
        None
    }

    /// Fills `unvisited_objects` from the first page of `range`, and returns the next stage.
    fn read_page(
        &mut self,
        job: &mut Job,
        host: &mut Host,
        selection: &Selection,
        range: KeyRange,
        budget: &mut StepBudget,
    ) -> Stage {
        budget.charge_vat();
        let mut counts = selection.iter_object_counts(host, self.vat).zip(&self.remaining_limits);
        if !counts.any(|(object_count, &limit)| object_count > 0 && limit > 0) {
            return Stage::Draining;
        }
        let scan = Scan::forward(range, MAX_PAGE_ROW_COUNT);
        let page = host.timelines.scan_page(self.vat, &scan, MAX_PAGE_BYTES);
        budget.charge_page(&page);
        job.record_page(self.vat, page.rows.len() as u64);
        for (key, row) in &page.rows {
            let Some((class, generation)) = host.engine.classify_object(row) else { continue };
            let mut limits = selection.generations.iter().zip(&mut self.remaining_limits);
            let limit = limits.find(|(selected, _)| (selected.class, selected.generation) == (class, generation));
            if let Some((_, limit @ 1..)) = limit {
                *limit -= 1;
                let object = ObjectId(key[1..].try_into().expect("the key of an object row ends in the object's id"));
                self.unvisited_objects.push_back(Reference { timeline: self.vat, object, class, facet: None });
            }
        }
        page.get_continuation().map_or(Stage::Draining, |last_key| Stage::Reading {
            unread_keys: KeyRange { start: last_key.get_successor(), end: scan.range.end },
        })
    }

    /// Handles the end of `task`.
    pub fn continue_visit(&mut self, now: Duration, task: ScanTask, continuation: Continuation) {
        match continuation {
            Continuation::Done => self.visit_count -= 1,
            Continuation::Retry => self.delayed_tasks.push_back((now + RETRY_DELAY, task)),
            Continuation::Next(next_task) => self.delayed_tasks.push_front((Duration::ZERO, next_task)),
        }
    }
}
