//! Connects this process's [`Mirror`] to the network, and closes the streams that have gone idle.

use std::collections::BTreeMap;

use vatline_commit::stream::{Mirror, MirrorMessage, Process, StreamId};
use vatline_model::{NodeId, TimelineId};

use crate::{Host, services::Services, timers::Timer, wire::Body};

pub(crate) struct StreamMirror {
    process: Process,
    mirror: Mirror,
    /// The length of each stream at the last timer. `None` while no timer is set.
    checked_counts: Option<BTreeMap<StreamId, u64>>,
}

impl StreamMirror {
    pub fn new(process: Process) -> Self {
        Self { process, mirror: Mirror::new(process), checked_counts: None }
    }

    pub fn handle_invitation(&self, services: &mut Services, sequencer: TimelineId, leader: NodeId) {
        services.router.send(leader, Body::MirrorOffer { sequencer, process: self.process }, false);
    }

    pub fn handle_message(&mut self, services: &mut Services, host: &mut Host, origin: NodeId, message: MirrorMessage) {
        let answered_timeline = match &message {
            MirrorMessage::Append { stream, .. } => Some(stream.sequencer),
            MirrorMessage::Fence(_) => Some(TimelineId::DIRECTORY),
            MirrorMessage::Open(_) | MirrorMessage::Closed(_) => None,
        };
        if let Some(timeline) = answered_timeline.filter(|_| origin != services.node) {
            // Nothing here waits for that timeline, so nothing else would correct the route of the answer.
            services.router.suggest_leader(timeline, origin);
        }
        if matches!(message, MirrorMessage::Append { .. }) {
            services.counters.mirrored_batches_total += 1;
            services.router.mirroring_until = host.now.monotonic + services.timeouts().recovery;
        }
        let mut envelopes = Vec::new();
        self.mirror.handle_message(message, &mut envelopes);
        envelopes.into_iter().for_each(|envelope| services.send_envelope(host, envelope));
        if self.checked_counts.is_none() {
            self.schedule_check(services, host);
        }
    }

    /// Starts the closure of each stream without a batch since the last timer. Its sequencer may no longer know it.
    pub fn handle_timer(&mut self, services: &mut Services, host: &mut Host) {
        let checked_counts = self.checked_counts.replace(BTreeMap::new()).unwrap_or_default();
        let idle = self.mirror.iter_streams().filter(|(stream, count)| checked_counts.get(&stream.id) == Some(count));
        for stream in idle.map(|(stream, _)| stream.clone()).collect::<Vec<_>>() {
            services.router.probe_timeline(host, TimelineId::DIRECTORY);
            self.handle_message(services, host, services.node, MirrorMessage::Fence(stream));
        }
        self.mirror.raise_horizon(services.compute_horizon(host.now));
        self.checked_counts = None;
        if self.mirror.iter_streams().next().is_some() {
            self.schedule_check(services, host);
        }
    }

    fn schedule_check(&mut self, services: &mut Services, host: &Host) {
        self.checked_counts = Some(self.mirror.iter_streams().map(|(stream, count)| (stream.id, count)).collect());
        services.schedule(host.now, services.timeouts().inquiry, Timer::Mirror);
    }
}
