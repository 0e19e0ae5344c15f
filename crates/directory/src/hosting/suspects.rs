//! Reports failed peers to the directory, and this node's own return. A healthy cluster sends nothing.

use std::time::Duration;

use vatline_model::{NodeId, Timelines, admin::directory::MemberState};
use vatline_replication::Replicator;

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Command, ExchangeId},
};

/// A shorter suspicion is not reported.
const MIN_REPORTED_DURATION: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SuspectReporter {
    next_report: Duration,
    /// The suspects of the last report. A further one is reported at once.
    reported_nodes: Vec<NodeId>,
    call: Option<ExchangeId>,
}

impl SuspectReporter {
    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &Replicator) {
        let now = context.now;
        exchanges.poll_call(context, &mut self.call);
        if self.call.is_some() {
            return;
        }
        let Some(command) = self.build_report(context, replicator) else { return };
        let nodes = match &command {
            Command::ReportSuspects(suspects) => suspects.iter().map(|&(node, _)| node).collect(),
            _ => Vec::new(),
        };
        if now >= self.next_report || nodes.iter().any(|node| !self.reported_nodes.contains(node)) {
            (self.next_report, self.reported_nodes) = (now + REPORT_INTERVAL, nodes);
            self.call = Some(exchanges.start_call(context, command, CALL_TIMEOUT));
        }
    }

    fn build_report(&self, context: &Context, replicator: &Replicator) -> Option<Command> {
        if matches!(context.map.get_state(context.node_id), Some(MemberState::Joining | MemberState::Dead)) {
            return (!replicator.get_failure_detector().is_suspected(context.node_id)).then_some(Command::Activate);
        }
        let suspects: Vec<_> = replicator
            .get_failure_detector()
            .suspicions()
            .filter(|&(node, _)| node != context.node_id && context.map.get_state(node) == Some(MemberState::Active))
            .map(|(node, start)| (node, context.now.saturating_sub(start)))
            .filter(|&(_, duration)| duration >= MIN_REPORTED_DURATION)
            .collect();
        (!suspects.is_empty()).then_some(Command::ReportSuspects(suspects))
    }
}
