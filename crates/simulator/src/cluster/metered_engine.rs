//! Gives each execution on a node's protocol thread a simulated duration.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use vatline_model::{
    Candidate, ClassId, ConsoleLine, DeployNumber, Engine, Execution, Failure, Invocation, Message, Reference, Row,
    Turn,
};

#[derive(Default)]
pub(super) struct ExecutionMeter {
    pub time_per_execution: Cell<Duration>,
    /// The part of `busy_time` that the processor has not been charged yet.
    pub uncharged_time: Cell<Duration>,
    busy_time: Cell<Duration>,
}

/// The node reads the meter as its engine's busy time, so it schedules turns and bounds its steps as a real one does.
pub(super) struct MeteredEngine {
    pub inner: Box<dyn Engine>,
    pub meter: Rc<ExecutionMeter>,
}

#[deny(clippy::missing_trait_methods, reason = "a default method would hide that of the inner engine")]
impl Engine for MeteredEngine {
    fn report_dead_letter(&self, message: &mut Message, failure: &Failure) -> Option<Message> {
        self.inner.report_dead_letter(message, failure)
    }

    fn report_discard(&self, message: &Message) -> Option<Message> {
        self.inner.report_discard(message)
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        for sum in [&self.meter.busy_time, &self.meter.uncharged_time] {
            sum.update(|time| time + self.meter.time_per_execution.get());
        }
        self.inner.execute(invocation, turn)
    }

    fn get_busy_time(&self) -> Duration {
        self.meter.busy_time.get()
    }

    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
        self.inner.install_deploy(deploy, bundle)
    }

    fn prepare_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> bool {
        self.inner.prepare_deploy(deploy, bundle)
    }

    fn prepare_candidate(&mut self, candidate: &Candidate) -> Result<bool, Failure> {
        self.inner.prepare_candidate(candidate)
    }

    fn unload_candidate(&mut self) {
        self.inner.unload_candidate();
    }

    fn is_own_reference(&self, row: &Row, reference: &Reference) -> bool {
        self.inner.is_own_reference(row, reference)
    }

    fn classify_object(&self, row: &Row) -> Option<(ClassId, u32)> {
        self.inner.classify_object(row)
    }

    fn get_class_name(&self, class: ClassId) -> Option<String> {
        self.inner.get_class_name(class)
    }

    fn is_method_declared(&self, class: vatline_model::ClassId, method: &str) -> bool {
        self.inner.is_method_declared(class, method)
    }

    fn is_field_declared(&self, column: &[u8]) -> bool {
        self.inner.is_field_declared(column)
    }

    fn get_deploy(&self) -> DeployNumber {
        self.inner.get_deploy()
    }

    fn check_message(&self, invocation: &Invocation, deploy: DeployNumber) -> Result<(), Failure> {
        self.inner.check_message(invocation, deploy)
    }

    fn take_console_lines(&mut self) -> Vec<ConsoleLine> {
        self.inner.take_console_lines()
    }

    fn publish_console_lines(&mut self, lines: Vec<ConsoleLine>) {
        self.inner.publish_console_lines(lines);
    }
}
