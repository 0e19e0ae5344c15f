//! Reports failed peers to the directory, and this node's own return. A healthy cluster sends nothing.

use std::{collections::BTreeMap, time::Duration};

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

struct Suspicion {
    start: Duration,
    last_observed: Duration,
    has_ended: bool,
}

#[derive(Default)]
pub struct SuspectReporter {
    /// The latest suspicion of each peer.
    suspicions: BTreeMap<NodeId, Suspicion>,
    next_report: Duration,
    call: Option<ExchangeId>,
}

impl SuspectReporter {
    pub fn was_suspected_since(&self, node: NodeId, time: Duration) -> bool {
        self.suspicions.get(&node).is_some_and(|suspicion| suspicion.last_observed >= time)
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &Replicator) {
        let now = context.now;
        for node in replicator.suspected_peers() {
            let continued = self.suspicions.get(&node).filter(|suspicion| !suspicion.has_ended);
            let start = continued.map_or(now, |suspicion| suspicion.start);
            self.suspicions.insert(node, Suspicion { start, last_observed: now, has_ended: false });
        }
        self.suspicions.values_mut().for_each(|suspicion| suspicion.has_ended = suspicion.last_observed != now);

        exchanges.poll_call(context, &mut self.call);
        if self.call.is_some() || now < self.next_report {
            return;
        }
        if let Some(command) = self.build_report(context, replicator) {
            self.next_report = now + REPORT_INTERVAL;
            self.call = Some(exchanges.start_call(context, command, CALL_TIMEOUT));
        }
    }

    fn build_report(&self, context: &Context, replicator: &Replicator) -> Option<Command> {
        if matches!(context.map.get_state(context.node_id), Some(MemberState::Joining | MemberState::Dead)) {
            return (!replicator.is_suspected(context.node_id)).then_some(Command::Activate);
        }
        let suspects: Vec<_> = self
            .suspicions
            .iter()
            .filter(|(node, suspicion)| {
                !suspicion.has_ended && context.map.get_state(**node) == Some(MemberState::Active)
            })
            .map(|(&node, suspicion)| (node, context.now - suspicion.start))
            .filter(|&(_, duration)| duration >= MIN_REPORTED_DURATION)
            .collect();
        (!suspects.is_empty()).then_some(Command::ReportSuspects(suspects))
    }
}
