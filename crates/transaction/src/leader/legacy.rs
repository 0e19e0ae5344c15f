//! Connects [`vatline_commit::legacy`] to the rows that release 0.1.0 wrote. Their keys have no tag after the attempt's id.

use std::{sync::Arc, time::Duration};

use serde::Deserialize;
use vatline_commit::{
    Decision, Gate,
    legacy::{Effect, Message, PreparedVote, Record, ResourceManager},
};
use vatline_model::{KeySpace, Row, Urgency};

use super::{Gated, Leader};
use crate::{
    Host,
    cells::Footprint,
    codec::{encode_row, get_attempt_key},
    services::Services,
    timers::LeaderTimer,
    wire::Request,
};

#[derive(Debug, Deserialize)]
pub(super) struct PreparedRecord {
    vote: PreparedVote,
    footprint: Arc<Footprint>,
}

impl Leader {
    pub(super) fn start_legacy_manager(
        &mut self,
        services: &mut Services,
        host: &Host,
        prepared: Vec<PreparedRecord>,
        records: Vec<Record>,
    ) {
        let lock_attempt = |PreparedRecord { vote, footprint }| {
            self.locks.insert_prepared(vote.descriptor.id, vote.timestamp, footprint, host.now.monotonic);
            vote.descriptor
        };
        let descriptors = prepared.into_iter().map(lock_attempt);
        self.legacy_manager = Some(Box::new(ResourceManager::new(self.timeline, self.epoch, descriptors, records)));
        self.schedule(services, host, Duration::ZERO, LeaderTimer::RecoverLegacy { repeat_count: 0 });
    }

    pub fn handle_legacy_message(&mut self, services: &mut Services, host: &mut Host, message: Message) {
        if self.legacy_manager.is_none() {
            self.start_legacy_manager(services, host, Vec::new(), Vec::new());
        }
        let mut effects = Vec::new();
        self.legacy_manager.as_mut().expect("the manager was just started").handle_message(message, &mut effects);
        host.timelines.close_full_entry(self.timeline);
        self.execute_legacy_effects(services, host, effects);
    }

    pub(super) fn recover_legacy_attempts(&mut self, services: &mut Services, host: &mut Host, repeat_count: u32) {
        self.legacy_manager.take_if(|manager| manager.is_empty());
        let Some(manager) = &mut self.legacy_manager else { return };
        let mut effects = Vec::new();
        manager.repeat_requests(&mut effects);
        services.counters.recoveries_total += 1;
        self.execute_legacy_effects(services, host, effects);
        let timeouts = services.timeouts();
        let interval = (timeouts.ballot_interval * (repeat_count + 1)).min(timeouts.unavailability);
        let interval = services.add_jitter(interval);
        self.schedule(services, host, interval, LeaderTimer::RecoverLegacy { repeat_count: repeat_count + 1 });
    }

    fn execute_legacy_effects(&mut self, services: &mut Services, host: &mut Host, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Send(timeline, message, gate) => {
                    services.router.probe_timeline(host, timeline);
                    let (request, is_deferrable) = (Request::Legacy(Box::new(message)), gate == Gate::DeferredCommit);
                    self.send_through_gate(services, host, gate, Gated::Send { timeline, request, is_deferrable });
                }
                Effect::StoreRecord(record) => {
                    let key = get_attempt_key(KeySpace::Acceptor, record.descriptor.id);
                    host.timelines.write_row(self.timeline, key, encode_row(&record));
                }
                Effect::DeleteRecord(attempt) => {
                    let key = get_attempt_key(KeySpace::Acceptor, attempt);
                    host.timelines.write_row(self.timeline, key, Row::default());
                    self.request_commit(services, host, Urgency::Deferred);
                }
                Effect::ApplyDecision { attempt, decision, amendment } => {
                    let committed_at = decision.get_timestamp();
                    let (is_committed, is_amended) = (decision != Decision::Abort, amendment.is_some());
                    tracing::info!(
                        timeline = self.timeline.0,
                        "decided an attempt of 0.1.0: is_committed={is_committed} is_amended={is_amended}"
                    );
                    let key = get_attempt_key(KeySpace::Prepared, attempt);
                    host.timelines.write_row(self.timeline, key, Row::default());
                    self.release_prepared(services, host, attempt, committed_at, |footprint| {
                        *footprint = Arc::new(apply_linked_amendment(footprint, &amendment?));
                        None
                    });
                    if !is_committed {
                        self.record_reversal(services, host, attempt.start);
                    }
                }
            }
        }
    }
}

#[derive(Debug, Deserialize)]
enum LinkedAmendment {
    /// The encoded footprint.
    Replacement(Vec<u8>),
    /// Bytes that overwrite the encoded prepared footprint, each run with its offset.
    Patch(Vec<(usize, Vec<u8>)>),
}

fn apply_linked_amendment(prepared: &Footprint, amendment: &[u8]) -> Footprint {
    let encoded = match postcard::from_bytes(amendment).expect("an amendment is well-formed") {
        LinkedAmendment::Replacement(encoded) => encoded,
        LinkedAmendment::Patch(runs) => {
            let mut encoded = postcard::to_stdvec(prepared).expect("footprint is serializable");
            runs.iter().for_each(|(offset, bytes)| encoded[*offset..][..bytes.len()].copy_from_slice(bytes));
            encoded
        }
    };
    postcard::from_bytes(&encoded).expect("an amendment gives encoded footprint")
}
