//! Chooses the three acceptors of an attempt.
//!
//! Only a recovery uses them. The first is the root and the second another participant, so that an attempt whose
//! participants are healthy always resolves. No two should lose their majorities together, which they cannot through two
//! failures if they share at most one node.

use rand::Rng;
use smallvec::SmallVec;
use vatline_model::TimelineId;

use crate::{Host, services::Services};

/// How many participants, and then how many other timelines, are considered for each acceptor.
const MAX_CANDIDATES: usize = 8;
/// Added for a timeline that may be lost. It exceeds any number of shared nodes.
const UNHEALTHY_RISK: usize = 1 << 16;

/// Returns `None` if fewer than three timelines are known.
pub(super) fn choose_acceptors(
    services: &mut Services,
    host: &Host,
    participants: &[TimelineId],
    root: TimelineId,
) -> Option<[TimelineId; 3]> {
    let (before, after) = participants.split_at(services.random.random_range(0..participants.len()));
    let others = after.iter().chain(before).copied().filter(|&timeline| timeline != root);
    let candidates = others.take(MAX_CANDIDATES);
    let mut chosen = SmallVec::<[TimelineId; 3]>::from_slice(&[root]);
    while chosen.len() < 3 {
        let mut best = choose_independent(services, host, &chosen, candidates.clone());
        if best.is_none_or(|(risk, _)| risk > 0 && chosen.len() == 2) {
            let witnesses = draw_witnesses(services, host)?;
            best = best
                .into_iter()
                .chain(choose_independent(services, host, &chosen, witnesses))
                .min_by_key(|(risk, _)| *risk);
        }
        chosen.push(best?.1);
    }
    chosen.into_inner().ok()
}

fn draw_witnesses(services: &mut Services, host: &Host) -> Option<impl Iterator<Item = TimelineId> + use<>> {
    let vat_count = Some(host.placement.get_witness_count()).filter(|&count| count > 0)?;
    // Consecutive timelines are on different copysets.
    let first = services.random.random_range(0..vat_count);
    Some((0..vat_count.min(4 * MAX_CANDIDATES as u32)).map(move |offset| TimelineId(1 + (first + offset) % vat_count)))
}

/// Returns the first candidate with the lowest risk of failing together with one of `chosen`, and that risk.
fn choose_independent(
    services: &Services,
    host: &Host,
    chosen: &[TimelineId],
    candidates: impl Iterator<Item = TimelineId>,
) -> Option<(usize, TimelineId)> {
    let mut best: Option<(usize, TimelineId)> = None;
    for candidate in candidates.filter(|candidate| !chosen.contains(candidate)) {
        let replicas = host.placement.get_replicas(candidate);
        let count_shared_nodes = |&other: &TimelineId| {
            host.placement.get_replicas(other).iter().filter(|node| replicas.contains(node)).count()
        };
        let shared_risk = chosen.iter().map(count_shared_nodes).max().unwrap_or(0).saturating_sub(1);
        let risk = match services.router.is_presumed_healthy(host, candidate) {
            _ if replicas.is_empty() => usize::MAX,
            true => shared_risk,
            false => shared_risk + UNHEALTHY_RISK,
        };
        if risk == 0 {
            return Some((risk, candidate));
        }
        best = best.filter(|(lowest, _)| *lowest <= risk).or(Some((risk, candidate)));
    }
    best
}
