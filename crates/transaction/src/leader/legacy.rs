//! Connects [`vatline_commit::legacy`] to the rows that earlier releases wrote. The keys of release 0.1.0 have no tag after
//! the attempt's id, and neither have those of the records that recoveries store now.

use std::{sync::Arc, time::Duration};

use serde::Deserialize;
use vatline_commit::{
    AttemptId, Decision, Gate,
    legacy::{Effect, Message, PreparedVote, ResourceManager, polling},
};
use vatline_model::{Key, KeySpace, Row, Urgency};

use super::{Gated, Leader};
use crate::{
    Host,
    cells::Footprint,
    codec::{decode_tagged_rows, encode_row, get_attempt_key},
    services::Services,
    timers::LeaderTimer,
    wire::Request,
};

/// Follows the id in the keys of release 0.2.0.
const POLLED_TAG: u8 = 3;

#[derive(Debug, Deserialize)]
struct PreparedRecord<Vote> {
    vote: Vote,
    footprint: Arc<Footprint>,
}

/// Iterates over the attempts that release 0.2.0 prepared.
pub(super) fn decode_polled_footprints(rows: &[(Key, Row)]) -> impl Iterator<Item = (AttemptId, Arc<Footprint>)> {
    decode_tagged_rows(rows, KeySpace::Prepared, Some(POLLED_TAG))
        .map(|PreparedRecord::<polling::PreparedVote> { vote, footprint }| (vote.id, footprint))
}

impl Leader {
    /// `rows` are sorted.
    pub(super) fn restore_legacy_attempts(&mut self, services: &mut Services, host: &Host, rows: &[(Key, Row)]) {
        let (mut descriptors, mut polled_votes) = (Vec::new(), Vec::new());
        for PreparedRecord::<PreparedVote> { vote, footprint } in decode_tagged_rows(rows, KeySpace::Prepared, None) {
            self.restore_locks(host, vote.descriptor.id, vote.timestamp, footprint, rows);
            descriptors.push(vote.descriptor);
        }
        for record in decode_tagged_rows(rows, KeySpace::Prepared, Some(POLLED_TAG)) {
            let PreparedRecord::<polling::PreparedVote> { vote, footprint } = record;
            self.restore_locks(host, vote.id, vote.timestamp, footprint, rows);
            polled_votes.push(vote);
        }
        let records = decode_tagged_rows(rows, KeySpace::Acceptor, None);
        let mut manager = ResourceManager::new(self.timeline, self.epoch, descriptors, records);
        manager.add_polled_attempts(polled_votes, decode_tagged_rows(rows, KeySpace::Acceptor, Some(POLLED_TAG)));
        if !manager.is_empty() {
            self.start_legacy_manager(services, host, manager);
        }
    }

    fn start_legacy_manager(&mut self, services: &mut Services, host: &Host, manager: ResourceManager) {
        self.legacy_manager = Some(Box::new(manager));
        self.schedule(services, host, Duration::ZERO, LeaderTimer::RecoverLegacy { repeat_count: 0 });
    }

    fn delete_legacy_rows(&self, host: &mut Host, space: KeySpace, attempt: AttemptId) {
        let key = get_attempt_key(space, attempt);
        for key in [key.clone().with_suffix(&[POLLED_TAG]), key] {
            host.timelines.write_row(self.timeline, key, Row::default());
        }
    }

    pub fn handle_legacy_message(&mut self, services: &mut Services, host: &mut Host, message: Message) {
        if self.legacy_manager.is_none() {
            self.start_legacy_manager(services, host, ResourceManager::new(self.timeline, self.epoch, [], []));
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
                    self.delete_legacy_rows(host, KeySpace::Acceptor, attempt);
                    self.request_commit(services, host, Urgency::Deferred);
                }
                Effect::ApplyDecision { attempt, decision, amendment } => {
                    let committed_at = decision.get_timestamp();
                    let (is_committed, is_amended) = (decision != Decision::Abort, amendment.is_some());
                    tracing::info!(
                        timeline = self.timeline.0,
                        "decided an attempt of an earlier release: is_committed={is_committed} is_amended={is_amended}"
                    );
                    self.delete_legacy_rows(host, KeySpace::Prepared, attempt);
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
