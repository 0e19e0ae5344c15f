//! When a prepared participant starts and repeats the recovery of an attempt, and asks whether a record is still needed.

use std::time::Duration;

use vatline_commit::{AttemptId, Effect, Outgoing};
use vatline_model::TimelineId;

use super::{Leader, locks::Owner};
use crate::{Host, router::Health, services::Services, timers::LeaderTimer};

/// How often ballots that supersede each other can double the interval of a recovery.
const MAX_DOUBLING_COUNT: u32 = 5;

/// Probes the timelines to which `effects` send, so that a repetition finds their leaders.
pub(crate) fn probe_recipients(services: &mut Services, host: &mut Host, effects: &[Effect]) {
    for effect in effects {
        if let Effect::Send(Outgoing::Timeline(timeline, _), _) = effect {
            services.router.probe_timeline(host, *timeline);
        }
    }
}

impl Leader {
    /// Follows the recovery timeout. A large attempt gets `extension_ms` more, but only while its executor leads its root.
    ///
    /// The executor's proposal restarts the timeout, because it shows that the attempt is slow and not abandoned.
    pub(super) fn check_executor(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        attempt: AttemptId,
        extension_ms: u32,
    ) {
        let Some(root) = self.manager.get_vote(attempt).map(|vote| vote.descriptor.root) else { return };
        let timeout = services.timeouts().recovery;
        let proposed_at = self.locks.get_prepared(attempt).and_then(|grant| grant.proposed_at);
        if let Some(proposal_age) = proposed_at.map(|time| host.now.monotonic - time).filter(|&age| age < timeout) {
            let delay = services.add_jitter(timeout) - proposal_age;
            return self.schedule(services, host, delay, LeaderTimer::CheckExecutor { attempt, extension_ms });
        }
        let router = &mut services.router;
        if extension_ms == 0
            || router.probe_timeline(host, root) == Health::Unavailable
            || router.find_confirmed_leader(root).is_some_and(|leader| leader != attempt.executor)
            || router.processes.has_restarted(attempt.get_process())
        {
            return self.recover_attempt(services, host, attempt);
        }
        let interval = timeout / 2;
        let extension_ms = extension_ms.saturating_sub(interval.as_millis().max(1) as u32);
        self.schedule(services, host, interval, LeaderTimer::CheckExecutor { attempt, extension_ms });
    }

    pub(super) fn recover_attempt(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId) {
        let is_superseded =
            self.recovery_deadlines.get(&attempt).is_some_and(|&deadline| host.now.monotonic < deadline);
        let Some(vote) = self.manager.get_vote(attempt).filter(|_| !is_superseded) else { return };
        services.counters.recoveries_total += 1;
        let mut effects = Vec::new();
        if services.router.probe_timeline(host, TimelineId::DIRECTORY) == Health::Healthy {
            self.manager.ask_witness(attempt, &mut effects);
        } else {
            // Their health now tells whether the attempt is blocked.
            for timeline in vote.descriptor.participants.to_vec() {
                services.router.probe_timeline(host, timeline);
            }
        }
        self.manager.continue_recovery(attempt, &mut effects);
        probe_recipients(services, host, &effects);
        host.timelines.close_full_entry(self.timeline);
        self.execute_effects(services, host, effects);
        let interval = self.compute_recovery_interval(services, host, attempt);
        self.recovery_deadlines.insert(attempt, host.now.monotonic + interval);
        self.schedule(services, host, interval, LeaderTimer::Recover(attempt));
    }

    /// The interval grows with the age and with the round, so that ballots stop superseding each other however slow they are.
    pub(super) fn compute_recovery_interval(
        &mut self,
        services: &mut Services,
        host: &Host,
        attempt: AttemptId,
    ) -> Duration {
        let grant = self.locks.get_grant(Owner::Prepared(attempt)).expect("a prepared attempt holds locks");
        let age = (host.now.monotonic - grant.time).min(Duration::from_secs(4));
        let doubling_count = self.manager.get_promised_round(attempt).saturating_sub(1).min(MAX_DOUBLING_COUNT);
        services.add_jitter((services.timeouts().ballot_interval * (1 << doubling_count)).max(age / 4))
    }

    pub(super) fn inquire_attempt(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId) {
        if !self.manager.has_record(attempt) {
            return;
        }
        let mut effects = Vec::new();
        self.manager.inquire(attempt, &mut effects);
        probe_recipients(services, host, &effects);
        self.execute_effects(services, host, effects);
        self.schedule(services, host, services.timeouts().inquiry, LeaderTimer::Inquire(attempt));
    }
}
