//! The engine of `vatline dev`: it repeats some executions on purpose, and reports failures to the console.

use std::time::Duration;

use bytes::Bytes;
use vatline_compiler::Bundle;
use vatline_model::{
    Candidate, ClassId, DeployNumber, Engine, Execution, Failure, Invocation, InvocationKind, Lane, Message, Reference,
    Row, Turn,
};
use vatline_script::{ConsoleLevel, ConsoleLine, ConsoleSink, ScriptEngine};

pub struct DevelopmentEngine {
    engine: ScriptEngine,
    bundle: Option<Bundle>,
    /// The output of the latest execution.
    lines: Vec<ConsoleLine>,
    /// One in this many calls is discarded. 0 means none.
    reexecution_interval: u32,
    call_count: u32,
}

impl DevelopmentEngine {
    pub fn new(lane: Lane, sink: ConsoleSink, reexecution_interval: u32) -> Self {
        let mut engine = ScriptEngine::new(lane);
        engine.set_console_sink(sink);
        // An execution is discarded by passing it to the background lane, whose own executions are final.
        let reexecution_interval = if lane == Lane::Inline { reexecution_interval } else { 0 };
        Self { engine, bundle: None, lines: Vec::new(), reexecution_interval, call_count: 0 }
    }

    fn report_failure(&mut self, invocation: &Invocation, failure: &Failure) {
        let Invocation { target, method, kind, .. } = invocation;
        let class = self.bundle.as_ref().and_then(|bundle| bundle.get_class(target.class));
        let method = if *kind == InvocationKind::CreateRoot { "the constructor" } else { method };
        let text = format!("{method} failed with {failure}\n{}", failure.stack.as_deref().unwrap_or_default());
        self.lines.push(ConsoleLine {
            level: ConsoleLevel::Error,
            text: text.trim_end().to_owned(),
            timeline: target.timeline,
            object: target.object,
            class_name: class.map_or_else(String::new, |class| class.name.clone()),
            call_id: None,
        });
    }
}

impl Engine for DevelopmentEngine {
    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
        self.engine.install_deploy(deploy, bundle)?;
        self.bundle = Bundle::decode(bundle).ok();
        Ok(())
    }

    fn prepare_candidate(&mut self, candidate: &Candidate) -> Result<bool, Failure> {
        self.engine.prepare_candidate(candidate)
    }

    fn unload_candidate(&mut self) {
        self.engine.unload_candidate();
    }

    fn is_own_reference(&self, row: &Row, reference: &Reference) -> bool {
        self.engine.is_own_reference(row, reference)
    }

    fn classify_object(&self, row: &Row) -> Option<(ClassId, u32)> {
        self.engine.classify_object(row)
    }

    fn is_method_declared(&self, class: vatline_model::ClassId, method: &str) -> bool {
        self.engine.is_method_declared(class, method)
    }

    fn is_field_declared(&self, column: &[u8]) -> bool {
        self.engine.is_field_declared(column)
    }

    fn get_deploy(&self) -> DeployNumber {
        self.engine.get_deploy()
    }

    fn get_busy_time(&self) -> Duration {
        self.engine.get_busy_time()
    }

    fn check_message(&self, invocation: &Invocation, deploy: DeployNumber) -> Result<(), Failure> {
        self.engine.check_message(invocation, deploy)
    }

    fn report_dead_letter(&self, message: &mut Message, failure: &Failure) -> Option<Message> {
        self.engine.report_dead_letter(message, failure)
    }

    fn report_discard(&self, message: &Message) -> Option<Message> {
        self.engine.report_discard(message)
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        let execution = self.engine.execute(invocation, turn);
        let is_complete_call = invocation.kind == InvocationKind::Call && matches!(execution, Execution::Returned(_));
        self.call_count = self.call_count.wrapping_add(u32::from(is_complete_call));
        let is_discarded = is_complete_call && self.call_count.checked_rem(self.reexecution_interval) == Some(0);
        self.lines = self.engine.take_console_lines();
        if is_discarded {
            self.lines.iter_mut().for_each(|line| line.text.insert_str(0, "(discarded execution) "));
            self.engine.publish_console_lines(std::mem::take(&mut self.lines));
            return Execution::OverBudget;
        }
        // The refusal of the deploy lists the failures of its dry run.
        if let Execution::Failed(failure) | Execution::MethodMissing(failure) = &execution
            && invocation.kind != InvocationKind::DryRun
        {
            self.report_failure(invocation, failure);
        }
        execution
    }

    fn take_console_lines(&mut self) -> Vec<ConsoleLine> {
        std::mem::take(&mut self.lines)
    }

    fn publish_console_lines(&mut self, lines: Vec<ConsoleLine>) {
        self.engine.publish_console_lines(lines);
    }
}
