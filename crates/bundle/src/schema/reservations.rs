//! Keeps a deploy from changing a method whose name a job or a task has stored.
//!
//! Each holds a **reservation**: a timer that is cancelled long before it is due. Its message names the class and the method, so
//! the search for pending messages finds it, and the retirement of a signature delays a new one.

use vatline_model::{ClassId, DeployNumber};

use super::{MessageFilter, UnreadableMessages};
use crate::{Bundle, JOB_CLASS_NAME, JOBS_MODULE_NAME, compute_class_id};

/// The engine stores a cancellable timer to this method as a reservation. Its arguments are a job's class name or a task's
/// `replyTo`, and the name of the method. Release 0.4.0 stores it unchanged, which has no effect.
pub const RESERVATION_METHOD: &str = "reserveVatlineMethod";
const TASK_QUEUE_CLASS_NAME: &str = "TaskQueue";

#[derive(Clone, Copy)]
pub enum ReservationOwner {
    Job,
    Task,
}

impl ReservationOwner {
    /// Returns the method of the timer that reserves `method`.
    pub fn format_timer_method(self, method: &str) -> String {
        match self {
            Self::Job => format!("job:{method}"),
            Self::Task => format!("task:{method}"),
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

impl IncompatibleChange {
    /// Returns the reservations that refuse the change, which `candidate` makes.
    pub fn list_reservations(&self, candidate: &Bundle) -> Vec<UnreadableMessages> {
        let Self { messages, problem, alternative } = self;
        let describe = |class, owner: ReservationOwner, cause| UnreadableMessages {
            filter: MessageFilter { class, method: owner.format_timer_method(&messages.method), ..messages.clone() },
            conflict: format!("the deploy {problem}, but {cause}{alternative}"),
        };
        // A job also visits the subclasses of its class.
        let classes = std::iter::successors(Some(messages.class), |&class| candidate.get_class(class)?.parent);
        let job_cause = "a running job calls that method; keep the method and its types as they are until the job has \
                         finished, or cancel the job";
        let task_cause = "it is the `replyMethod` of unfinished tasks; keep the method and its types as they are until \
                          those have finished, and give the changed one another name";
        let task_classes = candidate.get_class(compute_class_id(TASK_QUEUE_CLASS_NAME)).map(|_| messages.class);
        let jobs = classes.map(|class| describe(class, ReservationOwner::Job, job_cause));
        jobs.chain(task_classes.map(|class| describe(class, ReservationOwner::Task, task_cause))).collect()
    }

    /// Returns the messages of every running job, if `active`, the deploy `number`, is from before reservations.
    pub fn list_unreserved_jobs(&self, active: &Bundle, number: DeployNumber) -> Vec<UnreadableMessages> {
        let job_class = active.get_class(compute_class_id(JOB_CLASS_NAME));
        if job_class.is_none_or(|class| class.get_method(RESERVATION_METHOD).is_some()) {
            return Vec::new();
        }
        let conflict = format!(
            "the deploy {}, but a job is running whose method release 0.4.0 has not recorded; wait until it has finished, \
             cancel it, or first deploy the source without that change",
            self.problem
        );
        let describe = |class: ClassId, method: &str| UnreadableMessages {
            filter: MessageFilter { class, method: method.into(), deploys: DeployNumber(1)..=number },
            conflict: conflict.clone(),
        };
        let classes = active.classes.iter();
        let classes = classes.filter(|class| active.modules[class.module_index as usize].name == JOBS_MODULE_NAME);
        classes.flat_map(|class| class.methods.iter().map(|method| describe(class.id, &method.name))).collect()
    }
}
