//! Keeps a deploy from changing a method whose name a job or a task has stored.
//!
//! Each holds a **reservation**: a timer that is cancelled long before it is due. Its message names the class and the method, so
//! the search for pending messages finds it, and the retirement of a signature delays a new one.

use std::collections::BTreeSet;

use vatline_model::{ClassId, DeployNumber, Message};

use super::{MessageFilter, MessageHistory, UnreadableMessages, added_subclasses::list_added_overrides};
use crate::{Bundle, Class, DeployRequest, JOB_CLASS_NAME, JOBS_MODULE_NAME, compute_class_id};

/// The engine stores a cancellable timer to this method as a reservation. Its arguments are a job's class name or a task's
/// `replyTo`, and the name of the method. Release 0.4.0 stores it unchanged, so it names no method.
pub const RESERVATION_METHOD: &str = "reserveVatlineMethod";
pub const CURSOR_CLASS_NAME: &str = "VatlineJobCursor";
/// The cursor's method that calls one object.
pub const VISIT_METHOD: &str = "visitObject";
/// The number of parameters of [`VISIT_METHOD`] in release 0.4.0, by which the history of signatures shows its deploys.
const UNRESERVED_VISIT_PARAMETER_COUNT: usize = 3;
pub(crate) const TASK_QUEUE_CLASS_NAME: &str = "TaskQueue";
/// The queue's map from an id to a task.
pub const TASKS_FIELD_NAME: &str = "tasks";

#[derive(Clone, Copy)]
pub enum ReservationOwner {
    Job,
    Task,
}

impl ReservationOwner {
    /// Returns whether `message` is a reservation of this kind. The object of its target is then the one that holds it.
    pub fn is_reservation(self, message: &Message) -> bool {
        message.method.starts_with(self.get_prefix())
    }

    /// Returns the method of the timer that reserves `method`.
    pub fn format_timer_method(self, method: &str) -> String {
        format!("{}{method}", self.get_prefix())
    }

    fn get_prefix(self) -> &'static str {
        match self {
            Self::Job => "job:",
            Self::Task => "task:",
        }
    }
}

/// A change of a method that the arguments of earlier deploys do not survive.
pub(super) struct IncompatibleChange {
    pub messages: MessageFilter,
    /// Completes "the deploy ...".
    pub problem: String,
    /// A further remedy with its separator, or nothing.
    pub alternative: String,
}

/// Returns the reservations that refuse `candidate`, which makes `changes` to `active`.
pub(super) fn list_reservations(
    active: &Bundle,
    candidate: &Bundle,
    request: &DeployRequest,
    changes: &[IncompatibleChange],
) -> Vec<UnreadableMessages> {
    let number = request.get_active_number();
    let has_tasks = active.get_class(compute_class_id(TASK_QUEUE_CLASS_NAME)).is_some();
    let mut reservations: Vec<_> = changes.iter().flat_map(|change| change.list_reservations(candidate)).collect();
    let mut job_problem = changes.first().map(|change| change.problem.clone());
    for IncompatibleChange { messages, problem, alternative } in list_added_overrides(active, candidate, request) {
        let conflict = format!(
            "the deploy {problem}, but a running job calls that method; keep the parameters of the base class until the job has \
             finished, or cancel the job{alternative}"
        );
        let method = ReservationOwner::Job.format_timer_method(&messages.method);
        reservations.push(describe_messages(messages.class, method, number, &conflict));
        job_problem.get_or_insert(problem);
    }
    let mut reserve_class = |class: &Class, owner: ReservationOwner, conflict: String| {
        let methods = class.methods.iter().map(|method| owner.format_timer_method(&method.name));
        reservations.extend(methods.map(|method| describe_messages(class.id, method, number, &conflict)));
    };
    for class in &active.classes {
        let name = &class.name;
        if candidate.get_class(class.id).is_some() {
            let is_lost = |base: &ClassId| iter_ancestry(candidate, class.id).all(|other| other != *base);
            for base in iter_ancestry(active, class.id).filter(is_lost).filter_map(|base| active.get_class(base)) {
                let problem = format!("removes {} from the base classes of {name}", base.name);
                let conflict = format!(
                    "the deploy {problem}, but a running job visits that base class; keep it until the job has finished, or \
                     cancel the job"
                );
                reserve_class(base, ReservationOwner::Job, conflict);
                job_problem.get_or_insert(problem);
            }
        } else if has_tasks {
            let conflict = format!(
                "the deploy removes {name}, but it is the class of the `replyTo` of unfinished tasks; keep the class until \
                 those have finished"
            );
            reserve_class(class, ReservationOwner::Task, conflict);
        }
    }
    if let Some(problem) = job_problem {
        reservations.extend(list_unreserved_jobs(active, number, &problem));
        // An engine of release 0.4.0 stores the timer without converting it.
        let conflict = format!(
            "the deploy {problem}, but a job is running whose method a node of release 0.4.0 has not recorded; wait until it \
             has finished, or cancel it"
        );
        let classes = [JOB_CLASS_NAME, CURSOR_CLASS_NAME].map(compute_class_id).into_iter();
        let classes = classes.filter(|&class| active.get_class(class).is_some());
        reservations
            .extend(classes.map(|class| describe_messages(class, RESERVATION_METHOD.into(), number, &conflict)));
    }
    reservations
}

/// Yields `class` and its base classes.
pub(super) fn iter_ancestry(bundle: &Bundle, class: ClassId) -> impl Iterator<Item = ClassId> {
    std::iter::successors(Some(class), |&class| bundle.get_class(class)?.parent)
}

fn describe_messages(class: ClassId, method: String, last_deploy: DeployNumber, conflict: &str) -> UnreadableMessages {
    let filter = MessageFilter { class, method, deploys: DeployNumber(1)..=last_deploy };
    UnreadableMessages { filter, conflict: conflict.into() }
}

/// Returns the last deploy whose jobs made no reservations. `active` is the deploy `number`.
fn find_last_unreserved_deploy(active: &Bundle, number: DeployNumber) -> Option<DeployNumber> {
    if active.get_class(compute_class_id(JOB_CLASS_NAME))?.get_method(RESERVATION_METHOD).is_none() {
        return Some(number);
    }
    let earlier = active.schema.messages.signatures.iter().rfind(|earlier| {
        earlier.messages.class == compute_class_id(CURSOR_CLASS_NAME)
            && earlier.messages.method == VISIT_METHOD
            && earlier.signature.parameter_names.len() == UNRESERVED_VISIT_PARAMETER_COUNT
    })?;
    Some(*earlier.messages.deploys.end())
}

/// Returns the last deploy whose tasks made no reservations. `active` is the deploy `number`.
pub(super) fn find_last_unreserved_task_deploy(active: &Bundle, number: DeployNumber) -> Option<DeployNumber> {
    let queue = active.get_class(compute_class_id(TASK_QUEUE_CLASS_NAME))?;
    if !active.modules[queue.module_index as usize].name.starts_with("vatline:") {
        return None;
    }
    let is_unreserved = queue.get_method(RESERVATION_METHOD).is_none();
    is_unreserved.then_some(number).or(active.schema.messages.last_unreserved_task_deploy)
}

impl MessageHistory {
    /// Returns the class and the name of each reply method in `messages` that a task without a reservation can have.
    pub(crate) fn list_unreserved_replies(&self, messages: &[UnreadableMessages]) -> BTreeSet<(ClassId, String)> {
        let filters = messages.iter().map(|messages| &messages.filter);
        let filters = filters.filter(|filter| Some(*filter.deploys.start()) <= self.last_unreserved_task_deploy);
        let prefix = ReservationOwner::Task.get_prefix();
        filters.filter_map(|filter| Some((filter.class, filter.method.strip_prefix(prefix)?.into()))).collect()
    }
}

/// Returns the messages that jobs have sent before reservations. A step that handles one under later code makes a reservation.
fn list_unreserved_jobs(active: &Bundle, number: DeployNumber, problem: &str) -> Vec<UnreadableMessages> {
    let Some(last_deploy) = find_last_unreserved_deploy(active, number) else { return Vec::new() };
    let remedy = if last_deploy == number { "first deploy the source without that change and " } else { "" };
    let conflict = format!(
        "the deploy {problem}, but a job is running whose method release 0.4.0 has not recorded; cancel it, or {remedy}wait \
         for its next batch in each vat"
    );
    let classes = active.classes.iter();
    let classes = classes.filter(|class| active.modules[class.module_index as usize].name == JOBS_MODULE_NAME);
    let methods = classes.flat_map(|class| class.methods.iter().map(|method| (class.id, method.name.clone())));
    methods.map(|(class, method)| describe_messages(class, method, last_deploy, &conflict)).collect()
}

impl IncompatibleChange {
    /// Returns the reservations that refuse the change, which `candidate` makes.
    fn list_reservations(&self, candidate: &Bundle) -> Vec<UnreadableMessages> {
        let Self { messages, problem, alternative } = self;
        let describe = |class, owner: ReservationOwner, cause| UnreadableMessages {
            filter: MessageFilter { class, method: owner.format_timer_method(&messages.method), ..messages.clone() },
            conflict: format!("the deploy {problem}, but {cause}{alternative}"),
        };
        // A job also visits the subclasses of its class.
        let classes = iter_ancestry(candidate, messages.class);
        let job_cause = "a running job calls that method; keep the method and its types as they are until the job has \
                         finished, or cancel the job";
        let task_cause = "it is the `replyMethod` of unfinished tasks; keep the method and its types as they are until \
                          those have finished, and give the changed one another name";
        let task_classes = candidate.get_class(compute_class_id(TASK_QUEUE_CLASS_NAME)).map(|_| messages.class);
        let jobs = classes.map(|class| describe(class, ReservationOwner::Job, job_cause));
        jobs.chain(task_classes.map(|class| describe(class, ReservationOwner::Task, task_cause))).collect()
    }
}
