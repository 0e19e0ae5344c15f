//! The answers and frames that wait while a backup chooses its cut. See `BackupRequest::Hold`.

use std::{mem, time::Duration};

use vatline_model::{ConnectionId, NodeId, Now, client::Response};
use vatline_replication::Replicator;

use crate::Effect;

#[derive(Default)]
pub(crate) struct HeldOutputs {
    responses: Vec<(ConnectionId, Response)>,
    frames: Vec<(NodeId, Vec<u8>)>,
    /// The earliest timeout of a hold that they wait for.
    deadline: Option<Duration>,
}

impl HeldOutputs {
    /// Passes `effect` to `perform`, unless a backup holds it.
    pub fn pass_effect(
        &mut self,
        now: Now,
        replicator: &Replicator,
        effect: Effect<'_>,
        perform: &mut impl FnMut(Effect<'_>),
    ) {
        let peer = if let Effect::SendFrame { peer, .. } = effect { Some(peer) } else { None };
        let Some(deadline) = replicator.get_hold_deadline(now, peer) else { return perform(effect) };
        self.deadline = Some(self.get_deadline().min(deadline));
        match effect {
            Effect::SendFrame { peer, frame } => self.frames.push((peer, frame.to_vec())),
            Effect::Respond { connection, response } => self.responses.push((connection, response)),
            effect => perform(effect),
        }
    }

    /// Passes what no backup holds any more to `perform`.
    pub fn release_effects(&mut self, now: Now, replicator: &Replicator, perform: &mut impl FnMut(Effect<'_>)) {
        if self.deadline.is_none() {
            return;
        }
        self.deadline = replicator.get_hold_deadline(now, None);
        for (peer, frame) in mem::take(&mut self.frames) {
            if let Some(deadline) = replicator.get_hold_deadline(now, Some(peer)) {
                self.deadline = Some(self.get_deadline().min(deadline));
                self.frames.push((peer, frame));
            } else {
                perform(Effect::SendFrame { peer, frame: &frame });
            }
        }
        if self.deadline.is_none() {
            for (connection, response) in mem::take(&mut self.responses) {
                perform(Effect::Respond { connection, response });
            }
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline.unwrap_or(Duration::MAX)
    }
}
