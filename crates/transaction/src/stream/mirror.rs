//! Connects this process's [`Mirror`] to the network, and closes the streams that have gone idle.

use std::collections::BTreeMap;

use vatline_commit::stream::{Mirror, MirrorMessage, Process, StreamId};
use vatline_model::{NodeId, TimelineId};

use crate::{Host, shared::Shared, timers::Timer, wire::Body};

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

    pub fn handle_invitation(&self, shared: &mut Shared, sequencer: TimelineId, leader: NodeId) {
        shared.send(leader, Body::MirrorOffer { sequencer, process: self.process }, false);
    }

    pub fn handle_message(&mut self, shared: &mut Shared, host: &mut Host, message: MirrorMessage) {
        shared.counters.mirrored_batches_total += u64::from(matches!(message, MirrorMessage::Append { .. }));
        let mut envelopes = Vec::new();
        self.mirror.handle_message(message, &mut envelopes);
        envelopes.into_iter().for_each(|envelope| shared.send_envelope(host, envelope));
        if self.checked_counts.is_none() {
            self.schedule_check(shared, host);
        }
    }

    /// Starts the closure of each stream without a batch since the last timer. Its sequencer may no longer know it.
    pub fn handle_timer(&mut self, shared: &mut Shared, host: &mut Host) {
        let checked_counts = self.checked_counts.replace(BTreeMap::new()).unwrap_or_default();
        let idle = self.mirror.iter_streams().filter(|(stream, count)| checked_counts.get(&stream.id) == Some(count));
        for stream in idle.map(|(stream, _)| stream.clone()).collect::<Vec<_>>() {
            shared.probe_timeline(host, TimelineId::DIRECTORY);
            self.handle_message(shared, host, MirrorMessage::Fence(stream));
        }
        self.mirror.raise_horizon(shared.compute_horizon(host.now));
        self.checked_counts = None;
        if self.mirror.iter_streams().next().is_some() {
            self.schedule_check(shared, host);
        }
    }

    fn schedule_check(&mut self, shared: &mut Shared, host: &Host) {
        self.checked_counts = Some(self.mirror.iter_streams().map(|(stream, count)| (stream.id, count)).collect());
        shared.schedule(host.now, shared.settings.inquiry_timeout, Timer::Mirror);
    }
}
