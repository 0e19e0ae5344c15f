//! Connects the [`Witness`] to the rows of the directory timeline, while this node leads it.

use std::time::Duration;

use vatline_commit::{
    Gate,
    stream::{Envelope, MirrorMessage, Witness, WitnessEffect, WitnessMessage},
};
use vatline_model::{Epoch, KeyRange, KeySpace, LogEntryNumber, Row, Scan, TimelineId, Timestamp, Urgency};

use super::gated::GatedQueue;
use crate::{
    Host,
    codec::{decode_row, encode_row, get_attempt_key},
    services::Services,
    timers::Timer,
};

const TIMELINE: TimelineId = TimelineId::DIRECTORY;

pub(crate) struct StreamWitness {
    pub epoch: Epoch,
    witness: Witness,
    gated: GatedQueue,
    release_request_time: Duration,
    has_timer: bool,
}

impl StreamWitness {
    pub fn start(services: &mut Services, host: &mut Host, epoch: Epoch, clock: Timestamp) -> Self {
        services.clock.observe(host.now, clock);
        let [records, aborts] = [KeySpace::Stream, KeySpace::StreamRecovery]
            .map(|space| host.timelines.scan_rows(TIMELINE, &Scan::forward(KeyRange::from_space(space), u32::MAX)));
        let witness = Witness::new(
            records.iter().filter_map(|(_, row)| decode_row(row)),
            aborts.iter().filter_map(|(_, row)| decode_row(row)),
        );
        let mut this = Self {
            epoch,
            witness,
            gated: GatedQueue::default(),
            release_request_time: Duration::ZERO,
            has_timer: false,
        };
        this.execute_effects(services, host, Vec::new());
        this
    }

    pub fn handle_message(&mut self, services: &mut Services, host: &mut Host, message: WitnessMessage) {
        let mut effects = Vec::new();
        self.witness.handle_message(message, &mut effects);
        self.execute_effects(services, host, effects);
    }

    pub fn handle_commit(&mut self, services: &mut Services, host: &mut Host, entry: LogEntryNumber) {
        self.gated.handle_commit(services, host, entry);
    }

    pub fn handle_timer(&mut self, services: &mut Services, host: &mut Host) {
        let (now, mut effects) = (host.now.monotonic, Vec::new());
        self.has_timer = false;
        self.witness.repeat_fences(&mut effects);
        if now >= self.release_request_time {
            self.release_request_time = now + services.timeouts().inquiry;
            self.witness.abandon_fencings();
            self.witness.request_releases(&mut effects);
        }
        for effect in &effects {
            if let WitnessEffect::Send(Envelope::Sequencer(timeline, _), _) = effect {
                services.router.probe_timeline(host, *timeline);
            }
        }
        self.execute_effects(services, host, effects);
    }

    fn execute_effects(&mut self, services: &mut Services, host: &mut Host, effects: Vec<WitnessEffect>) {
        for effect in effects {
            if let WitnessEffect::Send(Envelope::Mirror(timeline, MirrorMessage::Fence(_)), _) = effect {
                services.router.probe_timeline(host, timeline);
            }
            let (space, id, row) = match effect {
                WitnessEffect::Send(envelope, Gate::Open) => {
                    services.send_envelope(host, envelope);
                    continue;
                }
                WitnessEffect::Send(envelope, _) => {
                    self.gated.send_after_commit(services, host, TIMELINE, envelope.into());
                    continue;
                }
                WitnessEffect::StoreRecord(record) => (KeySpace::Stream, record.closure.stream.id, encode_row(&record)),
                WitnessEffect::DeleteRecord(stream) => (KeySpace::Stream, stream, Row::default()),
                WitnessEffect::StoreAbort(record) => (KeySpace::StreamRecovery, record.attempt, encode_row(&record)),
                WitnessEffect::DeleteAbort(attempt) => (KeySpace::StreamRecovery, attempt, Row::default()),
            };
            let key = get_attempt_key(space, id);
            if space == KeySpace::Stream && host.timelines.read_row(TIMELINE, &key).is_empty() {
                services.counters.closed_streams_total += 1;
            }
            host.timelines.write_row(TIMELINE, key, row);
            host.timelines.request_commit(TIMELINE, services.clock.tick(host.now), Urgency::Deferred);
        }
        if !self.has_timer && !self.witness.is_idle() {
            self.has_timer = true;
            services.schedule(host.now, services.timeouts().ballot_interval, Timer::Witness(self.epoch));
        }
    }
}
