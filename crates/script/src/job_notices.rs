//! Tells a job what has become of its own messages. A handler that fails has no effect, so the job cannot record that itself.

use vatline_bundle::{CURSOR_CLASS_NAME, VISIT_METHOD, compute_class_id};
use vatline_model::{Failure, Message};
use vatline_value::Value;

use crate::application::Application;

/// The methods of the compiler's `jobs.ts` without which a job stalls or miscounts. `splitVats` replaces a failed `openVats`.
const STEP_METHODS: [&str; 10] = [
    "selectVats",
    "splitVats",
    "checkVat",
    "openVat",
    "requestBatch",
    "releaseBatches",
    "addResults",
    "listBatch",
    "runBatch",
    "finishBatch",
];

impl Application {
    /// See [`vatline_model::Engine::report_dead_letter`]. The dead letter becomes one of `retryStep`, so that the job also learns
    /// of its successful retry, and counts no failed one again.
    pub fn report_dead_letter(&self, message: &mut Message, failure: &Failure) -> Option<Message> {
        let method = STEP_METHODS.into_iter().find(|method| *method == message.method)?;
        let error = format!("{method}: {}: {}", failure.code, failure.message);
        let notice = self.create_job_message(message, "addFailedSteps", &[1.0.into(), error.as_str().into()])?;
        let arguments = [method.into(), Value::decode(&message.arguments).ok()?];
        *message = self.create_job_message(message, "retryStep", &arguments)?;
        Some(notice)
    }

    /// See [`vatline_model::Engine::report_discard`].
    pub fn report_discard(&self, message: &Message) -> Option<Message> {
        (message.method == VISIT_METHOD && message.target.class == compute_class_id(CURSOR_CLASS_NAME))
            .then(|| self.create_job_message(message, "discardVisit", &[]))?
    }

    /// Returns `None` unless the target of `message` is a job or a cursor that has `method`, which those of release 0.4.0 lack.
    fn create_job_message(&self, message: &Message, method: &str, arguments: &[Value]) -> Option<Message> {
        let target = message.target;
        self.get_class(target.class).filter(|class| class.is_part_of_job)?;
        self.bundle.get_class(target.class)?.get_method(method)?;
        Some(Message {
            target,
            method: method.into(),
            arguments: Value::encode_array(arguments).ok()?,
            deploy: self.deploy,
        })
    }
}
