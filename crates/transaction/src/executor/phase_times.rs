//! Maps the states of a transaction to the phases in which its time is counted.

use std::time::Duration;

use vatline_model::{
    InvocationKind,
    admin::call_times::{CallPath, CallPhase},
    client::ResponseBody,
};

use super::{Kind, Phase, Transaction};
use crate::{
    call_times::{CallTiming, PhaseTimer},
    context::Context,
};

impl Kind {
    pub(super) fn create_phase_timer(&self, now: Duration) -> PhaseTimer {
        PhaseTimer::new(now, if matches!(self, Self::Call(_)) { CallPath::SingleTimeline } else { CallPath::Query })
    }
}

impl Transaction {
    pub(super) fn set_phase(&mut self, now: Duration, phase: Phase) {
        let counted_phase = match &phase {
            Phase::Ready | Phase::AwaitingPermit(_) => CallPhase::Queue,
            Phase::InBackground => CallPhase::Execution,
            Phase::Fetching(round) if round.is_reserving() => CallPhase::Locks,
            Phase::Fetching(_) | Phase::Loading => CallPhase::Fetch,
            Phase::Repeating => CallPhase::Locks,
            Phase::Committing { footprints, .. } if footprints.len() == 1 => CallPhase::Sync,
            Phase::Committing { .. } => {
                self.phase_timer.path = CallPath::CrossTimeline;
                CallPhase::Votes
            }
            Phase::Streaming(streamed) => {
                self.phase_timer.path = CallPath::HotObject;
                if streamed.is_submitted() { CallPhase::Decision } else { CallPhase::Votes }
            }
            Phase::Sleeping | Phase::CheckingDeploy | Phase::AwaitingTimeline(_) | Phase::Upgrading(_) => {
                CallPhase::Backoff
            }
        };
        self.phase_timer.enter_phase(now, counted_phase);
        self.phase = phase;
    }

    /// Starts the last phase, which lasts until `answer` is durable. Returns `None` unless that is the verdict of a method, so
    /// that refusals and redirects do not hide slow commits.
    pub(super) fn end_timing(&mut self, context: &mut Context, answer: &ResponseBody) -> Option<CallTiming> {
        let has_failed = match answer {
            ResponseBody::Committed { .. } | ResponseBody::QueryResult(_) => false,
            ResponseBody::Done => self.phase_timer.has_handler_failed,
            ResponseBody::Aborted { .. } => true,
            _ => return None,
        };
        let (invocation, timer) = (&self.invocation, &mut self.phase_timer);
        matches!(invocation.kind, InvocationKind::Call | InvocationKind::Query).then_some(())?;
        timer.enter_phase(context.host.now.monotonic, CallPhase::Sync);
        let call_times = &mut context.services.call_times;
        let (class, method) = (invocation.target.class, &invocation.method);
        let is_declared = !has_failed || context.host.engine.is_method_declared(class, method);
        let series = call_times.choose_series(class, method, timer.path, is_declared);
        if has_failed {
            call_times.record_failure(series);
        }
        Some((series, *timer))
    }
}
