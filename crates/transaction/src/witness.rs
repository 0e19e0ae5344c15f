//! Connects the [`Witness`] of ordinary attempts to the rows of the directory timeline, while this node leads it.

use std::{collections::VecDeque, time::Duration};

use vatline_commit::{AttemptId, CommitMessage, Effect, Gate, Record, Witness};
use vatline_model::{Epoch, KeyRange, KeySpace, LogEntryNumber, Row, Scan, TimelineId, Urgency};

use crate::{
    Host,
    codec::{decode_row, encode_row},
    leader::{Gated, get_record_key, probe_recipients},
    services::Services,
    timers::Timer,
};

const TIMELINE: TimelineId = TimelineId::DIRECTORY;

pub(crate) struct AttemptWitness {
    pub epoch: Epoch,
    witness: Witness,
    gated: VecDeque<(LogEntryNumber, Gated)>,
}

impl AttemptWitness {
    pub fn start(services: &mut Services, host: &mut Host, epoch: Epoch) -> Self {
        let scan = Scan::forward(KeyRange::from_space(KeySpace::Acceptor), u32::MAX);
        let records: Vec<Record> =
            host.timelines.scan_rows(TIMELINE, &scan).iter().filter_map(|(_, row)| decode_row(row)).collect();
        for record in &records {
            services.schedule(host.now, Duration::ZERO, Timer::InquireWitnessed { epoch, attempt: record.attempt });
        }
        Self { epoch, witness: Witness::new(records), gated: VecDeque::new() }
    }

    pub fn get_record_count(&self) -> usize {
        self.witness.get_record_count()
    }

    pub fn handle_message(&mut self, services: &mut Services, host: &mut Host, message: CommitMessage) {
        let mut effects = Vec::new();
        host.timelines.close_full_entry(TIMELINE);
        self.witness.handle_message(message, &mut effects);
        self.execute_effects(services, host, effects);
    }

    pub fn handle_commit(&mut self, services: &mut Services, host: &mut Host, entry: LogEntryNumber) {
        while let Some((_, gated)) = self.gated.pop_front_if(|(required, _)| *required <= entry) {
            gated.release(services, host);
        }
    }

    pub fn inquire_attempt(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId) {
        if !self.witness.has_record(attempt) {
            return;
        }
        let mut effects = Vec::new();
        self.witness.send_inquiries(attempt, &mut effects);
        probe_recipients(services, host, &effects);
        self.execute_effects(services, host, effects);
        self.schedule_inquiry(services, host, attempt);
    }

    fn schedule_inquiry(&self, services: &mut Services, host: &Host, attempt: AttemptId) {
        let timer = Timer::InquireWitnessed { epoch: self.epoch, attempt };
        services.schedule(host.now, services.timeouts().inquiry, timer);
    }

    fn execute_effects(&mut self, services: &mut Services, host: &mut Host, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Send(outgoing, Gate::Open) => Gated::from_outgoing(outgoing, false).release(services, host),
                Effect::Send(outgoing, _) => {
                    let clock = services.clock.tick(host.now);
                    let entry = host.timelines.request_commit(TIMELINE, clock, Urgency::Immediate);
                    self.gated.push_back((entry, Gated::from_outgoing(outgoing, false)));
                }
                Effect::StoreRecord { record, is_new } => {
                    host.timelines.write_row(TIMELINE, get_record_key(record.attempt), encode_row(&record));
                    if is_new {
                        self.schedule_inquiry(services, host, record.attempt);
                    }
                }
                Effect::DeleteRecord { attempt } => {
                    host.timelines.write_row(TIMELINE, get_record_key(attempt), Row::default());
                    host.timelines.request_commit(TIMELINE, services.clock.tick(host.now), Urgency::Deferred);
                }
                Effect::StoreAcceptor { .. } | Effect::ApplyDecision { .. } => {
                    unreachable!("a witness has effect={effect:?} of a participant")
                }
            }
        }
    }
}
