//! Connects the [`Mirror`] of each timeline that this node leads to its rows, and has idle streams closed.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::Rng;
use vatline_commit::stream::{
    Batch, Envelope, Mirror, MirrorEffect, MirrorId, MirrorMessage, MirrorRecord, StreamId, WitnessMessage,
};
use vatline_model::{
    Epoch, Key, KeyRange, KeySpace, LogEntryNumber, NodeId, Row, Scan, TimelineEvent, TimelineId, Timestamp, Urgency,
};

use super::gated::GatedQueue;
use crate::{
    Host,
    codec::{decode_row, encode_optional_row, encode_row, get_attempt_key, get_attempt_tag},
    leader::Gated,
    services::Services,
    timers::Timer,
    wire::{Body, MirrorRequest, Request, Routed, SequencerRequest},
};

/// The key of the timeline's [`MirrorId`]. It precedes those of the streams, each of which is followed by its batches.
fn get_id_key() -> Key {
    Key::new(KeySpace::Mirror)
}

fn get_stream_key(stream: StreamId) -> Key {
    get_attempt_key(KeySpace::Mirror, stream)
}

struct MirroringTimeline {
    epoch: Epoch,
    mirror: Mirror,
    gated: GatedQueue,
    /// The appends whose answers wait in `gated`. Their senders get them back when the leadership ends.
    appends: VecDeque<(LogEntryNumber, Routed)>,
    /// The length of each stream at the last timer. Empty while no timer is set.
    checked_counts: BTreeMap<StreamId, u64>,
}

impl MirroringTimeline {
    fn new(epoch: Epoch, mirror: Mirror) -> Self {
        Self { epoch, mirror, gated: GatedQueue::default(), appends: VecDeque::new(), checked_counts: BTreeMap::new() }
    }

    fn handle_message(&mut self, services: &mut Services, host: &mut Host, origin: NodeId, message: MirrorMessage) {
        let (timeline, mut effects) = (self.mirror.get_id().timeline, Vec::new());
        host.timelines.close_full_entry(timeline);
        if matches!(message, MirrorMessage::Append { .. }) {
            let entry = host.timelines.request_commit(timeline, services.clock.tick(host.now), Urgency::Deferred);
            let request = Request::Mirror(MirrorRequest::Protocol(message.clone()));
            self.appends.push_back((entry, Routed { timeline, origin, forward_count: 0, request }));
            services.counters.mirrored_batches_total += 1;
        }
        self.mirror.handle_message(message, &mut effects);
        for effect in effects {
            let (key, row) = match effect {
                MirrorEffect::Send(envelope) => {
                    self.gated.send_after_commit(services, host, timeline, envelope.into());
                    continue;
                }
                MirrorEffect::WriteRecord(stream, record) => (get_stream_key(stream), encode_optional_row(record)),
                MirrorEffect::WriteBatch { stream, number, batch } => {
                    (get_stream_key(stream).with_suffix(&number.to_be_bytes()), encode_optional_row(batch))
                }
            };
            if row.is_empty() || get_attempt_tag(&key).is_none() {
                host.timelines.write_row(timeline, key, row);
            } else {
                host.timelines.insert_row(timeline, key, row);
            }
            host.timelines.request_commit(timeline, services.clock.tick(host.now), Urgency::Deferred);
        }
        if self.checked_counts.is_empty() {
            self.schedule_check(services, host);
        }
    }

    fn schedule_check(&mut self, services: &mut Services, host: &Host) {
        self.checked_counts = self.mirror.iter_streams().map(|(stream, count)| (stream.id, count)).collect();
        if !self.checked_counts.is_empty() {
            let timer = Timer::Mirror { timeline: self.mirror.get_id().timeline, epoch: self.epoch };
            services.schedule(host.now, services.timeouts().inquiry, timer);
        }
    }
}

/// The timelines that this node leads, and that have ever been invited as a mirror.
#[derive(Default)]
pub(crate) struct StreamMirrors(BTreeMap<TimelineId, MirroringTimeline>);

impl StreamMirrors {
    pub fn has_work(&self, timeline: TimelineId) -> bool {
        self.0.get(&timeline).is_some_and(|mirroring| mirroring.mirror.iter_streams().next().is_some())
    }

    pub fn handle_timeline_event(&mut self, services: &mut Services, host: &mut Host, event: TimelineEvent) {
        match event {
            TimelineEvent::LeadershipGained { timeline, epoch, clock } => {
                let mirror = restore_mirror(host, timeline, clock);
                self.0.extend(mirror.map(|mirror| (timeline, MirroringTimeline::new(epoch, mirror))));
                self.0.entry(timeline).and_modify(|mirroring| mirroring.schedule_check(services, host));
            }
            TimelineEvent::LeadershipLost { timeline } => {
                for (_, routed) in self.0.remove(&timeline).into_iter().flat_map(|mirroring| mirroring.appends) {
                    services.router.send(routed.origin, Body::Bounce(routed), false);
                }
            }
            TimelineEvent::Committed { timeline, entry } => {
                if let Some(mirroring) = self.0.get_mut(&timeline) {
                    mirroring.appends.drain(..mirroring.appends.partition_point(|(required, _)| *required <= entry));
                    mirroring.gated.handle_commit(services, host, entry);
                }
            }
            TimelineEvent::Confirmed { .. } => {}
        }
    }

    /// This node leads `timeline` in `epoch`.
    pub fn handle_request(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        (timeline, epoch): (TimelineId, Epoch),
        origin: NodeId,
        request: MirrorRequest,
    ) {
        let mirroring = self.0.entry(timeline).or_insert_with(|| {
            let id = MirrorId { timeline, incarnation: services.random.random() };
            host.timelines.write_row(timeline, get_id_key(), encode_row(&id));
            host.timelines.request_commit(timeline, services.clock.tick(host.now), Urgency::Deferred);
            MirroringTimeline::new(epoch, Mirror::new(id, Timestamp::default(), []))
        });
        match request {
            MirrorRequest::Invite { sequencer, search_start } => {
                let request = Request::Sequencer(SequencerRequest::OfferMirror {
                    mirror: mirroring.mirror.get_id(),
                    search_start,
                });
                let offer = Gated::Send { timeline: sequencer, request, is_deferrable: false };
                mirroring.gated.send_after_commit(services, host, timeline, offer);
            }
            MirrorRequest::Protocol(message) => mirroring.handle_message(services, host, origin, message),
        }
    }

    /// Asks for the closure of each stream without a batch since the last timer. Its sequencer may no longer know it.
    pub fn handle_timer(&mut self, services: &mut Services, host: &mut Host, timeline: TimelineId, epoch: Epoch) {
        let Some(mirroring) = self.0.get_mut(&timeline).filter(|mirroring| mirroring.epoch == epoch) else { return };
        for (stream, count) in mirroring.mirror.iter_streams() {
            if mirroring.checked_counts.get(&stream.id) == Some(&count) {
                services.router.probe_timeline(host, TimelineId::DIRECTORY);
                services.send_envelope(host, Envelope::Witness(WitnessMessage::Close(stream.clone())));
            }
        }
        mirroring.mirror.raise_horizon(services.compute_horizon(host.now));
        mirroring.schedule_check(services, host);
    }
}

/// Returns `None` if `timeline` has never been a mirror.
fn restore_mirror(host: &mut Host, timeline: TimelineId, clock: Timestamp) -> Option<Mirror> {
    let id = decode_row(&host.timelines.read_row(timeline, &get_id_key()))?;
    let rows = host.timelines.scan_rows(timeline, &Scan::forward(KeyRange::from_space(KeySpace::Mirror), u32::MAX));
    Some(Mirror::new(id, clock, decode_copies(&rows)))
}

/// `rows` are all those of [`KeySpace::Mirror`], in order.
pub(super) fn decode_copies(rows: &[(Key, Row)]) -> Vec<(MirrorRecord, Vec<Arc<Batch>>)> {
    let mut records: Vec<(MirrorRecord, Vec<Arc<Batch>>)> = Vec::new();
    for (key, row) in rows.iter().skip(1) {
        match records.last_mut().filter(|_| get_attempt_tag(key).is_some()) {
            Some((_, batches)) => batches.extend(decode_row(row)),
            None => records.extend(decode_row(row).map(|record| (record, Vec::new()))),
        }
    }
    records
}
