//! Finds out whether this node has missed a rotation.
//!
//! A rotation succeeds only when a majority of every timeline has its version. So if a majority of any one timeline has
//! nothing newer than this node, in answers to a probe that was sent after some event, then this node has every rotation
//! that succeeded before that event. One round of probes runs at a time, and serves all waiters that preceded it.
//!
//! A host that was installed again can have forgotten a rotation that counted on it. So one with an empty disk is part of no
//! majority. It counts only if all hosts of the timeline answer, as before their first replica or in a salvage.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use vatline_model::{ErrorCode, Failure, NodeId};

pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// How long after a waiter's timeout the node counts as isolated, unless a round succeeds.
const ISOLATION_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub struct ProbeAnswer {
    pub version: u64,
    /// The host has no replica, or has not fetched the secrets that were announced with its first.
    pub is_disk_empty: bool,
}

struct Round {
    /// The number of waiters, from the oldest on, that the round confirms.
    waiter_count: usize,
    next_probe_at: Instant,
    answers: BTreeMap<NodeId, ProbeAnswer>,
    /// The numbers of other hosts and of empty disks for which a majority was last sought.
    checked_counts: Option<(usize, usize)>,
}

pub struct Confirmations<Waiter> {
    /// Each with its deadline, in order of arrival.
    waiters: Vec<(Instant, Waiter)>,
    round_id: u64,
    round: Option<Round>,
    isolated_until: Option<Instant>,
}

impl<Waiter> Confirmations<Waiter> {
    /// `first_round_id` must be random, so that a restarted node ignores the answers to its earlier probes.
    pub fn new(first_round_id: u64) -> Self {
        Self { waiters: Vec::new(), round_id: first_round_id, round: None, isolated_until: None }
    }

    pub fn add_waiter(&mut self, now: Instant, waiter: Waiter) {
        self.waiters.push((now + CONFIRMATION_TIMEOUT, waiter));
    }

    #[inline]
    pub fn count_waiters(&self) -> usize {
        self.waiters.len()
    }

    /// Returns true if the last confirmation has timed out, and did so recently.
    pub fn is_isolated(&self, now: Instant) -> bool {
        self.isolated_until.is_some_and(|time| now < time)
    }

    /// Returns the id of the round if its probes are due.
    pub fn poll_probe(&mut self, now: Instant) -> Option<u64> {
        if self.round.is_none() && !self.waiters.is_empty() {
            self.round_id = self.round_id.wrapping_add(1);
            let (waiter_count, answers) = (self.waiters.len(), BTreeMap::new());
            self.round = Some(Round { waiter_count, next_probe_at: now, answers, checked_counts: None });
        }
        self.round.as_mut().filter(|round| now >= round.next_probe_at)?.next_probe_at = now + PROBE_INTERVAL;
        Some(self.round_id)
    }

    pub fn handle_answer(&mut self, node: NodeId, round_id: u64, answer: ProbeAnswer) {
        if let Some(round) = self.round.as_mut().filter(|_| round_id == self.round_id) {
            // The first answer of a host with a replica suffices, and a later one can have a later rotation.
            let stored = round.answers.entry(node).or_insert(answer);
            if stored.is_disk_empty {
                *stored = answer;
            }
        }
    }

    /// Returns the waiters that are done, each with whether it is confirmed. `has_majority` is
    /// [`vatline_node::Node::has_timeline_majority`].
    ///
    /// Nothing is confirmed before `is_disk_checked`, because the map of an old disk can make this node a majority.
    pub fn take_results(
        &mut self,
        now: Instant,
        (own_host, own_answer): (NodeId, ProbeAnswer),
        is_disk_checked: bool,
        has_majority: impl FnOnce(&[NodeId], &[NodeId]) -> bool,
    ) -> Vec<(Waiter, bool)> {
        let Some(round) = &mut self.round else { return Vec::new() };
        let answers = round.answers.iter().filter(|(_, answer)| answer.version <= own_answer.version);
        let hosts: Vec<_> = answers.clone().map(|(&host, _)| host).collect();
        let empty_answers = answers.chain([(&own_host, &own_answer)]).filter(|(_, answer)| answer.is_disk_empty);
        let empty_hosts: Vec<_> = empty_answers.map(|(&host, _)| host).collect();
        let counts = (hosts.len(), empty_hosts.len());
        let is_confirmed = is_disk_checked
            && round.checked_counts.replace(counts) != Some(counts)
            && has_majority(&hosts, &empty_hosts);
        let count = if is_confirmed {
            round.waiter_count
        } else {
            self.waiters.partition_point(|(deadline, _)| now >= *deadline)
        };
        if count > 0 {
            self.isolated_until = (!is_confirmed).then(|| now + ISOLATION_TIME);
        }
        round.waiter_count = round.waiter_count.saturating_sub(count);
        self.round.take_if(|round| round.waiter_count == 0);
        self.waiters.drain(..count).map(|(_, waiter)| (waiter, is_confirmed)).collect()
    }
}

/// Returns the refusal for a waiter that is not confirmed.
pub fn build_unconfirmed_failure() -> Failure {
    let message = format!(
        "this node has reached no timeline's majority within timeout={CONFIRMATION_TIMEOUT:?}, so it cannot check the \
         request against the cluster's latest secrets"
    );
    Failure::new(ErrorCode::TimelineUnavailable, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(2);

    fn has_majority(hosts: &[NodeId], _empty_hosts: &[NodeId]) -> bool {
        hosts.contains(&PEER)
    }

    fn build_answer(version: u64) -> ProbeAnswer {
        ProbeAnswer { version, is_disk_empty: false }
    }

    #[test]
    fn a_waiter_needs_a_later_probe_and_the_version_of_its_answers() {
        let (mut confirmations, now) = (Confirmations::new(u64::MAX), Instant::now());
        confirmations.add_waiter(now, "first");
        let first_round = confirmations.poll_probe(now).unwrap();
        confirmations.add_waiter(now, "second");
        assert_eq!(confirmations.poll_probe(now), None);
        assert_eq!(confirmations.poll_probe(now + PROBE_INTERVAL), Some(first_round));
        confirmations.handle_answer(PEER, first_round, build_answer(0));
        assert_eq!(confirmations.take_results(now, (NodeId(1), build_answer(0)), false, has_majority), []);
        assert_eq!(
            confirmations.take_results(now, (NodeId(1), build_answer(0)), true, has_majority),
            [("first", true)]
        );

        let second_round = confirmations.poll_probe(now).unwrap();
        confirmations.handle_answer(PEER, first_round, build_answer(0));
        confirmations.handle_answer(PEER, second_round, build_answer(1));
        assert_eq!(confirmations.take_results(now, (NodeId(1), build_answer(0)), true, has_majority), []);
        assert_eq!(
            confirmations.take_results(now, (NodeId(1), build_answer(1)), true, has_majority),
            [("second", true)]
        );
    }

    #[test]
    fn each_waiter_times_out_without_a_majority() {
        let (mut confirmations, now) = (Confirmations::new(0), Instant::now());
        confirmations.add_waiter(now, "first");
        let round = confirmations.poll_probe(now).unwrap();
        confirmations.handle_answer(NodeId(3), round, build_answer(0));
        confirmations.add_waiter(now + PROBE_INTERVAL, "second");
        let now = now + CONFIRMATION_TIMEOUT;
        assert_eq!(
            confirmations.take_results(now, (NodeId(1), build_answer(0)), true, has_majority),
            [("first", false)]
        );
        assert!(confirmations.is_isolated(now) && !confirmations.is_isolated(now + ISOLATION_TIME));

        let round = confirmations.poll_probe(now).unwrap();
        confirmations.handle_answer(PEER, round, build_answer(0));
        assert_eq!(
            confirmations.take_results(now, (NodeId(1), build_answer(0)), true, has_majority),
            [("second", true)]
        );
        assert!(!confirmations.is_isolated(now));
    }
}
