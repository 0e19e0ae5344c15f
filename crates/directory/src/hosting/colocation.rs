//! Moves a timeline whose hot rows have joined the stream of another onto the nodes of that sequencer.

use std::collections::BTreeMap;

use vatline_model::{NodeId, TimelineId};

use crate::{
    context::Context,
    exchanges::Exchanges,
    message::{Command, ExchangeId},
};

#[derive(Default)]
pub struct Colocation {
    /// The requested replicas of each timeline, with the leader first.
    pub requests: BTreeMap<TimelineId, Vec<NodeId>>,
    call: Option<ExchangeId>,
}

impl Colocation {
    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges) {
        exchanges.poll_call(context, &mut self.call);
        if self.call.is_none()
            && let Some((timeline, replicas)) = self.requests.pop_first()
        {
            self.call = Some(exchanges.start_call(
                context,
                Command::MoveTimeline { timeline, replicas },
                std::time::Duration::from_secs(2),
            ));
        }
    }
}
