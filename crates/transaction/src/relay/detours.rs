//! Reaches a node through a third while the direct link is cut.
//!
//! A detour opens when a check through a third node overtakes a direct probe, and the far end answers the same way. Both then
//! check the direct link and the detour together. A direct answer closes it. Answers on the detour alone prove that the link
//! is cut, which no timeout could: a node that is slow or down delays both kinds. Every node may be waiting for the same
//! saturated leader, so an unanswered check is repeated only rarely.

mod other_layers;

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

use super::{Packet, Packets};
use crate::{Host, wire::Body};

/// The time between an answer on the detour and the check that confirms the cut.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The confirming check must also follow the first answer by this many round trips of the detour. Where those are long,
/// the nodes are saturated, and the queue of the direct link can be several times as long.
const CONFIRMATION_ROUND_TRIP_COUNT: u32 = 16;
const MAX_UNANSWERED_CHECK_COUNT: u32 = 3;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DetouredMessage {
    pub(super) source: NodeId,
    pub(super) destination: NodeId,
    pub(super) content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Content {
    Body(Box<Body>),
    /// With the time at which the check was sent.
    Check(Duration),
    Checked(Duration),
}

#[derive(Debug, Default)]
struct Detour {
    relay: NodeId,
    used_at: Duration,
    next_check_at: Duration,
    /// That answer may only have overtaken the direct one.
    first_answer_at: Option<Duration>,
    max_round_trip: Duration,
    is_link_cut: bool,
    unanswered_count: u32,
}

impl Detour {
    fn record_answer(&mut self, now: Duration, sent_at: Duration) {
        self.unanswered_count = 0;
        self.max_round_trip = self.max_round_trip.max(now.saturating_sub(sent_at));
        let delay = CONFIRMATION_DELAY.max(self.max_round_trip * CONFIRMATION_ROUND_TRIP_COUNT);
        let confirmation_time = *self.first_answer_at.get_or_insert(now) + delay;
        self.is_link_cut |= sent_at >= confirmation_time;
        if !self.is_link_cut {
            self.next_check_at = self.next_check_at.min(confirmation_time);
        }
    }
}

/// A check through a third node, of a node that has not answered a direct probe.
#[derive(Debug)]
struct Trial {
    /// `None` once the check is sent.
    relay: Option<NodeId>,
    expires_at: Duration,
    is_probe_answered: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Detours {
    by_destination: BTreeMap<NodeId, Detour>,
    trials: BTreeMap<NodeId, Trial>,
    /// Without this delay, messages in flight would make the two ends reopen each other's detours indefinitely.
    closed_until: BTreeMap<NodeId, Duration>,
}

impl Detours {
    /// Tests whether `destination` answers through `relay`, unless it was tested recently.
    pub fn start_trial(&mut self, now: Duration, destination: NodeId, relay: NodeId) {
        let trial = Trial { relay: Some(relay), expires_at: now + CHECK_INTERVAL, is_probe_answered: false };
        self.trials.entry(destination).or_insert(trial);
    }

    pub fn record_probe_answer(&mut self, sender: NodeId) {
        self.trials.entry(sender).and_modify(|trial| trial.is_probe_answered = true);
    }

    pub fn is_link_cut(&self, destination: NodeId) -> bool {
        self.by_destination.get(&destination).is_some_and(|detour| detour.is_link_cut)
    }

    /// Returns true if `node` may serve this one as a relay or a mirror.
    pub fn is_usable(&self, host: &Host, node: NodeId) -> bool {
        let detector = host.timelines.get_failure_detector();
        detector.is_reachable(node) && !detector.is_degraded(node) && !self.is_link_cut(node)
    }

    pub fn open_detour(&mut self, now: Duration, destination: NodeId, relay: NodeId) {
        if !self.closed_until.contains_key(&destination) {
            let detour = Detour { relay, used_at: now, next_check_at: now, ..Detour::default() };
            let detour = self.by_destination.entry(destination).or_insert(detour);
            (detour.relay, detour.used_at, detour.unanswered_count) = (relay, now, 0);
        }
    }

    pub fn get_relay(&self, destination: NodeId) -> Option<NodeId> {
        self.by_destination.get(&destination).map(|detour| detour.relay)
    }

    pub fn count_cut_links(&self) -> u32 {
        self.by_destination.values().filter(|detour| detour.is_link_cut).count() as u32
    }

    pub fn remove_relay(&mut self, relay: NodeId) {
        self.by_destination.retain(|_, detour| detour.relay != relay);
    }

    pub(super) fn handle_direct_answer(&mut self, now: Duration, sender: NodeId) {
        self.record_probe_answer(sender);
        if self.by_destination.remove(&sender).is_some() {
            self.closed_until.insert(sender, now + CONFIRMATION_DELAY);
        }
    }

    /// Takes a message for this node that came through `relay`, and returns its body.
    pub(super) fn handle_message(
        &mut self,
        now: Duration,
        relay: NodeId,
        DetouredMessage { source, destination, content }: DetouredMessage,
        packets: &mut Packets,
    ) -> Option<Body> {
        match content {
            Content::Body(body) => {
                self.open_detour(now, source, relay);
                return Some(*body);
            }
            Content::Check(sent_at) => {
                let answer =
                    DetouredMessage { source: destination, destination: source, content: Content::Checked(sent_at) };
                packets.push((relay, Packet::Detoured(answer)));
            }
            Content::Checked(sent_at) => {
                if self.trials.get(&source).is_some_and(|trial| !trial.is_probe_answered)
                    && self.get_relay(source).is_none()
                {
                    self.open_detour(now, source, relay);
                    return None;
                }
                self.by_destination.get_mut(&source)?.record_answer(now, sent_at);
            }
        }
        None
    }

    /// Sends the checks of node `source` that are due, and closes the detours that are idle or do not work.
    pub(super) fn send_checks(&mut self, now: Duration, source: NodeId, packets: &mut Packets) {
        self.closed_until.retain(|_, time| now < *time);
        self.trials.retain(|&destination, trial| {
            let check = Packet::Detoured(DetouredMessage { source, destination, content: Content::Check(now) });
            packets.extend(trial.relay.take().map(|relay| (relay, check)));
            now < trial.expires_at
        });
        self.by_destination.retain(|&destination, detour| {
            if now < detour.next_check_at {
                return true;
            }
            if detour.unanswered_count >= MAX_UNANSWERED_CHECK_COUNT || now >= detour.used_at + IDLE_TIMEOUT {
                return false;
            }
            detour.unanswered_count += 1;
            detour.next_check_at = now + CHECK_INTERVAL;
            let check = DetouredMessage { source, destination, content: Content::Check(now) };
            packets.extend([(destination, Packet::Check), (detour.relay, Packet::Detoured(check))]);
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many milliseconds a link with these round trips counts as cut, if it does.
    fn measure_time_to_cut(detour_round_trip_ms: u64, direct_round_trip_ms: u64) -> Option<u64> {
        let [node, relay, peer] = [1, 2, 3].map(NodeId);
        let (mut detours, mut answers) = (Detours::default(), Vec::new());
        detours.open_detour(Duration::ZERO, peer, relay);
        (0..60_000).find(|&time_ms| {
            let (now, mut checks) = (Duration::from_millis(time_ms), Packets::new());
            detours.send_checks(now, node, &mut checks);
            for (_, check) in checks {
                if let Packet::Detoured(message) = check {
                    let mut packets = Packets::new();
                    Detours::default().handle_message(now, relay, message, &mut packets);
                    answers.push((time_ms + detour_round_trip_ms, packets.remove(0).1));
                } else {
                    answers.push((time_ms + direct_round_trip_ms, Packet::Checked));
                }
            }
            for (_, answer) in answers.extract_if(.., |(arrival_ms, _)| *arrival_ms <= time_ms) {
                match answer {
                    Packet::Detoured(message) => drop(detours.handle_message(now, relay, message, &mut Packets::new())),
                    _ => detours.handle_direct_answer(now, peer),
                }
            }
            detours.count_cut_links() > 0
        })
    }

    #[test]
    fn link_between_saturated_nodes_does_not_count_as_cut() {
        assert_eq!(
            [(50, 600), (300, 3000)].map(|(detour_ms, direct_ms)| measure_time_to_cut(detour_ms, direct_ms)),
            [None; 2]
        );
        assert!(measure_time_to_cut(2, 100_000).is_some_and(|time_ms| time_ms < 250));
        assert!(measure_time_to_cut(300, 100_000).is_some());
    }
}
