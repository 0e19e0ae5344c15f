//! Connects this process's [`Holder`] to the network, and expires its tallies.

use std::time::Duration;

use vatline_commit::{Holder, HolderMessage, Process};
use vatline_model::{NodeId, Timestamp};

use crate::{Host, leader::Gated, services::Services, timers::Timer};

const EXPIRIES_PER_RETENTION: u32 = 32;

pub(crate) struct Tallies {
    holder: Holder,
    /// When the clock is next read for an expiry.
    next_reading_at: Duration,
}

impl Tallies {
    pub fn new(process: Process) -> Self {
        Self { holder: Holder::new(process), next_reading_at: Duration::ZERO }
    }

    pub fn handle_message(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        origin: NodeId,
        incarnation: u32,
        message: HolderMessage,
    ) {
        if let HolderMessage::Fence { participant, .. } = message {
            services.router.suggest_leader(participant, origin);
        }
        if let Some(outgoing) = self.holder.handle_message(Process { node: services.node, incarnation }, message) {
            Gated::from_outgoing(services, outgoing, false).release(services, host);
        }
        // A horizon at a fixed distance from the clock would drop the tallies of running attempts when the clock jumps.
        if host.now.monotonic >= self.next_reading_at {
            let (retention, horizon) = (services.settings.tally_retention, services.clock.tick(host.now));
            self.next_reading_at = host.now.monotonic + retention / EXPIRIES_PER_RETENTION;
            services.schedule(host.now, retention, Timer::ExpireTallies(horizon));
        }
    }

    pub fn expire_tallies(&mut self, horizon: Timestamp) {
        self.holder.raise_horizon(horizon);
    }
}
