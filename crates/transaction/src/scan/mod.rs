//! Visits the objects of some generations of classes in every vat that this node leads.
//!
//! A **sweep** goes through the led vats in order, and starts a **pass** in each that the [`ScanJob`] selects. A pass reads the
//! object rows in pages, and runs the job's tasks for each object on the executor. Sweeps repeat, which is how a scan finds
//! new leaderships and retries. Nothing here is durable: a job resumes from what its tasks have stored.
//!
//! # Invariants
//! - A step has a bounded cost, and the numbers of passes and of running tasks are bounded.
//! - A pass that finishes has run within one leadership. It has visited every object that the leader's rows had
//!   in a selected generation from its start to its end, up to the limit of the [`Selection`].

mod pacing;
mod pass;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

pub(crate) use pacing::{Pacer, StepBudget};
use vatline_model::{
    Key, KeySpace, Reference, TimelineId, client::ResponseBody, decode_counter, migration::ClassGeneration,
};

use self::pass::Pass;
use crate::{
    Host,
    context::Context,
    executor::{Executor, ScanTask},
    wire::TaskId,
};

const MAX_PASS_COUNT: usize = 32;
const MAX_RUNNING_TASK_COUNT: usize = 128;
/// No task starts while this many need a background thread, which calls need too.
const MAX_BACKGROUND_TASK_COUNT: usize = 2;
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// With this, sweeps that find no work take a few percent of the node's time at most.
const SWEEP_INTERVAL_PER_VAT: Duration = Duration::from_micros(100);
/// How often passes that can start no task are checked, unless an input arrives.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a scan does with the objects that it finds.
pub(crate) trait ScanJob {
    /// The job's state for one pass. It is dropped if the leadership ends first.
    type PassState;

    /// Whether a pass first waits until the leader's rows have every transaction that was acknowledged before its start.
    const NEEDS_SYNCHRONIZATION: bool;

    /// Returns `None` to skip `vat` in this sweep.
    fn start_pass(&mut self, host: &mut Host, selection: &Selection, vat: TimelineId) -> Option<Self::PassState>;

    fn record_page(&mut self, vat: TimelineId, row_count: u64);

    /// Returns the first task for `object`.
    fn create_task(&mut self, state: &mut Self::PassState, object: Reference) -> ScanTask;

    fn handle_answer(
        &mut self,
        state: &mut Self::PassState,
        selection: &Selection,
        task: &ScanTask,
        answer: ResponseBody,
    ) -> Continuation;

    fn finish_pass(&mut self, now: Duration, vat: TimelineId, state: Self::PassState);

    fn handle_leadership_loss(&mut self, _vat: TimelineId) {}
}

/// What follows a task for the same object.
pub(crate) enum Continuation {
    Done,
    /// The same task runs again after a delay.
    Retry,
    Next(ScanTask),
}

/// The objects that a scan visits.
pub(crate) struct Selection {
    pub generations: Vec<ClassGeneration>,
    /// The maximum number of objects of each generation in one pass.
    pub limit: u64,
}

impl Selection {
    /// Iterates over the number of objects that the led `vat` has of each generation.
    pub fn iter_object_counts(&self, host: &mut Host, vat: TimelineId) -> impl Iterator<Item = i64> + use<'_> {
        let counts = host.timelines.read_row(vat, &Key::new(KeySpace::ClassCount));
        let columns = self.generations.iter().map(|generation| generation.count_column.as_bytes());
        columns.map(move |column| decode_counter(counts.get_column(column)))
    }

    /// `object` must be selected.
    pub fn get_class_name(&self, object: &Reference) -> &str {
        let generation = self.generations.iter().find(|generation| generation.class == object.class);
        &generation.expect("the object is selected").class_name
    }
}

enum Sweep {
    Running { next_vat: TimelineId },
    Waiting { until: Duration },
}

pub(crate) struct Scanner<Job: ScanJob> {
    pub job: Job,
    selection: Selection,
    sweep: Sweep,
    /// They take turns. One step usually serves one, so that its writes share a log entry.
    passes: VecDeque<Pass<Job>>,
    running_tasks: BTreeMap<TaskId, ScanTask>,
}

impl<Job: ScanJob> Scanner<Job> {
    pub fn new(job: Job, selection: Selection) -> Self {
        let sweep = Sweep::Waiting { until: Duration::ZERO };
        Self { job, selection, sweep, passes: VecDeque::new(), running_tasks: BTreeMap::new() }
    }

    /// Returns when [`Self::run_step`] is next needed, if the last step had budget left and no answer arrives.
    pub fn get_deadline(&self, now: Duration) -> Duration {
        match self.sweep {
            Sweep::Waiting { until } if self.passes.is_empty() => until,
            _ => now + POLL_INTERVAL,
        }
    }

    pub fn run_step(
        &mut self,
        executor: &mut Executor,
        context: &mut Context,
        led_vats: &BTreeSet<TimelineId>,
        budget: &mut StepBudget,
    ) {
        self.start_passes(context, led_vats, budget);
        let background_count = self.running_tasks.keys().filter(|&&id| executor.is_in_background_lane(id)).count();
        if background_count >= MAX_BACKGROUND_TASK_COUNT {
            return;
        }
        for _ in 0..self.passes.len() {
            if budget.is_exhausted(context.host) || self.running_tasks.len() == MAX_RUNNING_TASK_COUNT {
                return;
            }
            let mut pass = self.passes.pop_front().expect("each pass has one turn");
            while self.running_tasks.len() < MAX_RUNNING_TASK_COUNT
                && let Some(task) = pass.poll_task(&mut self.job, context, &self.selection, budget)
            {
                budget.charge_task();
                self.running_tasks.insert(executor.start_scan_task(context, task.clone()), task);
            }
            if pass.is_finished() {
                self.job.finish_pass(context.host.now.monotonic, pass.vat, pass.job_state);
                budget.request_next_step();
            } else {
                self.passes.push_back(pass);
            }
        }
    }

    fn start_passes(&mut self, context: &mut Context, led_vats: &BTreeSet<TimelineId>, budget: &mut StepBudget) {
        let now = context.host.now.monotonic;
        // The other half is for the passes, which a long sweep would otherwise stall.
        while self.passes.len() < MAX_PASS_COUNT && !budget.is_half_spent(context.host) {
            let first_vat = match self.sweep {
                Sweep::Running { next_vat } => next_vat,
                Sweep::Waiting { until } if now >= until => TimelineId::ROOT,
                Sweep::Waiting { .. } => return,
            };
            let Some(&vat) = led_vats.range(first_vat..).next() else {
                let interval = MIN_SWEEP_INTERVAL.max(SWEEP_INTERVAL_PER_VAT * led_vats.len() as u32);
                self.sweep = Sweep::Waiting { until: now + interval };
                return;
            };
            self.sweep = Sweep::Running { next_vat: TimelineId(vat.0 + 1) };
            budget.charge_vat();
            budget.request_next_step();
            if self.passes.iter().all(|pass| pass.vat != vat)
                && let Some(job_state) = self.job.start_pass(context.host, &self.selection, vat)
            {
                self.passes.push_back(Pass::start(context, &self.selection, vat, job_state));
            }
        }
    }

    pub fn has_task(&self, id: TaskId) -> bool {
        self.running_tasks.contains_key(&id)
    }

    /// Requires [`Self::has_task`].
    pub fn handle_answer(&mut self, now: Duration, id: TaskId, answer: ResponseBody) {
        let task = self.running_tasks.remove(&id).expect("the task is running");
        let pass = self.passes.iter_mut().find(|pass| pass.vat == task.object.timeline);
        let pass = pass.expect("a pass outlasts its tasks");
        let continuation = self.job.handle_answer(&mut pass.job_state, &self.selection, &task, answer);
        pass.continue_visit(now, task, continuation);
    }

    pub fn handle_leadership_loss(&mut self, executor: &mut Executor, vat: TimelineId) {
        self.job.handle_leadership_loss(vat);
        let Some(index) = self.passes.iter().position(|pass| pass.vat == vat) else { return };
        self.passes.remove(index);
        for (id, _) in self.running_tasks.extract_if(.., |_, task| task.object.timeline == vat) {
            executor.cancel_scan_task(id);
        }
    }

    pub fn cancel_tasks(self, executor: &mut Executor) {
        self.running_tasks.into_keys().for_each(|id| executor.cancel_scan_task(id));
    }
}
