//! Connects [`vatline_commit::legacy`] to the rows that release 0.1.0 wrote. Their keys have no tag after the attempt's id.

use std::{sync::Arc, time::Duration};

use serde::Deserialize;
use vatline_commit::{
    Decision, Gate,
    legacy::{Effect, Message, PreparedVote, Record, Site},
};
use vatline_model::{KeySpace, Row, Urgency};

use super::{Gated, Leader};
use crate::{
    Host,
    cells::Work,
    codec::{encode_row, get_attempt_key},
    shared::Shared,
    timers::LeaderTimer,
    wire::Request,
};

#[derive(Debug, Deserialize)]
pub(super) struct PreparedRecord {
    vote: PreparedVote,
    work: Arc<Work>,
}

impl Leader {
    pub(super) fn start_legacy_site(
        &mut self,
        shared: &mut Shared,
        host: &Host,
        prepared: Vec<PreparedRecord>,
        records: Vec<Record>,
    ) {
        let lock_attempt = |PreparedRecord { vote, work }| {
            self.locks.insert_prepared(vote.descriptor.id, vote.timestamp, work, host.now.monotonic);
            vote.descriptor
        };
        let descriptors = prepared.into_iter().map(lock_attempt);
        self.legacy_site = Some(Box::new(Site::new(self.timeline, self.epoch, descriptors, records)));
        self.schedule(shared, host, Duration::ZERO, LeaderTimer::RecoverLegacy { repeat_count: 0 });
    }

    pub fn handle_legacy_message(&mut self, shared: &mut Shared, host: &mut Host, message: Message) {
        if self.legacy_site.is_none() {
            self.start_legacy_site(shared, host, Vec::new(), Vec::new());
        }
        let mut effects = Vec::new();
        self.legacy_site.as_mut().expect("the site was just started").handle_message(message, &mut effects);
        host.timelines.close_full_batch(self.timeline);
        self.execute_legacy_effects(shared, host, effects);
    }

    pub(super) fn recover_legacy_attempts(&mut self, shared: &mut Shared, host: &mut Host, repeat_count: u32) {
        self.legacy_site.take_if(|site| site.is_empty());
        let Some(site) = &mut self.legacy_site else { return };
        let mut effects = Vec::new();
        site.repeat_requests(&mut effects);
        shared.counters.recoveries_total += 1;
        self.execute_legacy_effects(shared, host, effects);
        let settings = &shared.settings;
        let interval = (settings.recovery_timeout / 3 * (repeat_count + 1)).min(settings.unavailability_timeout);
        let interval = shared.add_jitter(interval);
        self.schedule(shared, host, interval, LeaderTimer::RecoverLegacy { repeat_count: repeat_count + 1 });
    }

    fn execute_legacy_effects(&mut self, shared: &mut Shared, host: &mut Host, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Send(timeline, message, gate) => {
                    shared.probe_timeline(host, timeline);
                    let (request, is_deferrable) = (Request::Legacy(Box::new(message)), gate == Gate::DeferredCommit);
                    self.pass_gate(shared, host, gate, Gated::Send { timeline, request, is_deferrable });
                }
                Effect::StoreRecord(record) => {
                    let key = get_attempt_key(KeySpace::Acceptor, record.descriptor.id);
                    host.timelines.write_row(self.timeline, key, encode_row(&record));
                }
                Effect::DeleteRecord(attempt) => {
                    let key = get_attempt_key(KeySpace::Acceptor, attempt);
                    host.timelines.write_row(self.timeline, key, Row::default());
                    self.request_commit(shared, host, Urgency::Deferred);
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
                    self.release_prepared(shared, host, attempt, committed_at, |work| {
                        *work = Arc::new(apply_linked_amendment(work, &amendment?));
                        None
                    });
                }
            }
        }
    }
}

#[derive(Debug, Deserialize)]
enum LinkedAmendment {
    /// The encoded work.
    Replacement(Vec<u8>),
    /// Bytes that overwrite the encoded prepared work, each run with its offset.
    Patch(Vec<(usize, Vec<u8>)>),
}

fn apply_linked_amendment(prepared: &Work, amendment: &[u8]) -> Work {
    let encoded = match postcard::from_bytes(amendment).expect("an amendment is well-formed") {
        LinkedAmendment::Replacement(encoded) => encoded,
        LinkedAmendment::Patch(runs) => {
            let mut encoded = postcard::to_stdvec(prepared).expect("work is serializable");
            runs.iter().for_each(|(offset, bytes)| encoded[*offset..][..bytes.len()].copy_from_slice(bytes));
            encoded
        }
    };
    postcard::from_bytes(&encoded).expect("an amendment gives encoded work")
}
