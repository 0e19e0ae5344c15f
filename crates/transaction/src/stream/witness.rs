//! Connects the [`Witness`] to the rows of the directory timeline, while this node leads it.

use std::{collections::VecDeque, time::Duration};

use vatline_commit::{
    Gate,
    stream::{Envelope, Witness, WitnessEffect, WitnessMessage},
};
use vatline_model::{Epoch, KeyRange, KeySpace, LogEntryNumber, Row, Scan, TimelineId, Timestamp, Urgency};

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
    gated: VecDeque<(LogEntryNumber, Envelope)>,
    release_request_time: Duration,
    has_timer: bool,
}

impl StreamWitness {
    pub fn start(services: &mut Services, host: &mut Host, epoch: Epoch, clock: Timestamp) -> Self {
        services.clock.observe(host.now, clock);
        let rows = host.timelines.scan_rows(TIMELINE, &Scan::forward(KeyRange::from_space(KeySpace::Stream), u32::MAX));
        let witness = Witness::new(rows.iter().filter_map(|(_, row)| decode_row(row)));
        let mut this =
            Self { epoch, witness, gated: VecDeque::new(), release_request_time: Duration::ZERO, has_timer: false };
        this.execute_effects(services, host, Vec::new());
        this
    }

    pub fn handle_message(&mut self, services: &mut Services, host: &mut Host, message: WitnessMessage) {
        let mut effects = Vec::new();
        self.witness.handle_message(message, &mut effects);
        self.execute_effects(services, host, effects);
    }

    pub fn handle_commit(&mut self, services: &mut Services, host: &mut Host, entry: LogEntryNumber) {
        while let Some((_, envelope)) = self.gated.pop_front_if(|(required, _)| *required <= entry) {
            services.send_envelope(host, envelope);
        }
    }

    pub fn handle_timer(&mut self, services: &mut Services, host: &mut Host) {
        let (now, mut effects) = (host.now.monotonic, Vec::new());
        self.has_timer = false;
        self.witness.abandon_fencings();
        if now >= self.release_request_time {
            self.release_request_time = now + services.timeouts().inquiry;
            self.witness.request_releases(&mut effects);
            for stream in self.witness.iter_streams() {
                services.router.probe_timeline(host, stream.sequencer);
            }
        }
        self.execute_effects(services, host, effects);
    }

    fn execute_effects(&mut self, services: &mut Services, host: &mut Host, effects: Vec<WitnessEffect>) {
        for effect in effects {
            let (stream, row) = match effect {
                WitnessEffect::Send(envelope, Gate::Open) => {
                    services.send_envelope(host, envelope);
                    continue;
                }
                WitnessEffect::Send(envelope, _) => {
                    let entry =
                        host.timelines.request_commit(TIMELINE, services.clock.tick(host.now), Urgency::Immediate);
                    self.gated.push_back((entry, envelope));
                    continue;
                }
                WitnessEffect::StoreRecord(record) => {
                    services.counters.closed_streams_total += u64::from(!record.is_released);
                    (record.closure.stream.id, encode_row(&record))
                }
                WitnessEffect::DeleteRecord(stream) => (stream, Row::default()),
            };
            host.timelines.write_row(TIMELINE, get_attempt_key(KeySpace::Stream, stream), row);
            host.timelines.request_commit(TIMELINE, services.clock.tick(host.now), Urgency::Deferred);
        }
        if !self.has_timer && !self.witness.is_idle() {
            self.has_timer = true;
            services.schedule(host.now, services.timeouts().recovery, Timer::Witness(self.epoch));
        }
    }
}
