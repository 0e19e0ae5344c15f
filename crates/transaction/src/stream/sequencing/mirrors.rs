//! Chooses the mirror of a stream: the first timeline that commits an answer, among those that fail neither with its sequencer
//! nor with the witness.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use smallvec::SmallVec;
use vatline_commit::stream::Stream;
use vatline_model::{NodeId, TimelineId, Timestamp};

use crate::{
    Host,
    services::Services,
    wire::{MirrorRequest, Request},
};

const MAX_INVITATION_COUNT: usize = 4;

/// Which failures of the sequencer's nodes a mirror survives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Independence {
    None,
    /// Those of any smallest majority.
    Majority,
    /// It fails only with the witness, without which nothing replaces the sequencer. One timeline could not mirror all the
    /// streams of a large cluster, where some vat is always better.
    Directory,
    /// Those of all, and of one more node.
    Full,
}

/// The greater is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    independence: Independence,
    /// It keeps its majority after the loss of any smallest majority of the witness's nodes.
    survives_witness: bool,
}

fn rank_mirror(host: &Host, sequencer: TimelineId, mirror: TimelineId) -> Rank {
    let [nodes, sequencer, witness] = &[mirror, sequencer, TimelineId::DIRECTORY]
        .map(|timeline| NodeId::list_hosts::<SmallVec<[_; 6]>>(host.placement.get_replicas(timeline)));
    let count_shared = |replicas: &[NodeId]| nodes.iter().filter(|node| replicas.contains(node)).count();
    let count_in_majority = |replicas: &[NodeId]| count_shared(replicas).min(replicas.len() / 2 + 1);
    let can_commit_without = |lost_count: usize| 2 * lost_count < nodes.len();
    let independence = if mirror == TimelineId::DIRECTORY {
        Independence::Directory
    } else if can_commit_without(count_shared(sequencer) + 1) {
        Independence::Full
    } else if can_commit_without(count_in_majority(sequencer)) {
        Independence::Majority
    } else {
        Independence::None
    };
    Rank { independence, survives_witness: can_commit_without(count_in_majority(witness)) }
}

/// Returns some timelines of the best rank among those that seem healthy, and that rank. Their preferred leaders differ.
fn choose_candidates(services: &mut Services, host: &Host, sequencer: TimelineId) -> (Vec<TimelineId>, Option<Rank>) {
    let (router, placement) = (&services.router, &*host.placement);
    let mut timelines: Vec<_> = (0..=placement.get_witness_count()).map(TimelineId).collect();
    timelines.retain(|&id| router.is_presumed_healthy(host, id) && !placement.get_replicas(id).is_empty());
    let best_rank = timelines.iter().map(|&id| rank_mirror(host, sequencer, id)).max();
    timelines.retain(|&id| Some(rank_mirror(host, sequencer, id)) == best_rank);
    timelines.shuffle(&mut services.random);

    let leaders: Vec<_> = timelines.iter().map(|&id| placement.get_replicas(id)[0]).collect();
    let is_fast = host.timelines.get_failure_detector().create_speed_filter(&leaders);
    timelines.sort_by_cached_key(|&id| {
        let nodes = placement.get_replicas(id);
        let is_intact = nodes.iter().all(|&node| router.detours.is_usable(host, node));
        (placement.get_replicas(TimelineId::DIRECTORY).contains(&nodes[0]), !is_intact, !is_fast(nodes[0]))
    });
    let mut chosen_leaders = BTreeSet::new();
    timelines.retain(|&id| {
        chosen_leaders.len() < MAX_INVITATION_COUNT && chosen_leaders.insert(placement.get_replicas(id)[0])
    });
    (timelines, best_rank)
}

#[derive(Debug)]
pub(super) struct MirrorSearch {
    /// Tells its offers from those of an earlier search.
    pub start: Timestamp,
    /// The open stream has a mirror that works.
    pub is_optional: bool,
}

impl MirrorSearch {
    /// Sends the invitations, unless they could find no better mirror than that of the `current` stream.
    pub fn start(
        services: &mut Services,
        host: &mut Host,
        sequencer: TimelineId,
        current: Option<&Stream>,
    ) -> Option<Self> {
        let (candidates, rank) = choose_candidates(services, host, sequencer);
        if let Some(mirror) = current.and_then(|stream| stream.mirror) {
            (rank > Some(rank_mirror(host, sequencer, mirror.timeline))).then_some(())?;
        }
        let search = Self { start: services.clock.tick(host.now), is_optional: current.is_some() };
        candidates.into_iter().for_each(|timeline| search.invite_timeline(services, host, sequencer, timeline));
        Some(search)
    }

    /// Invites further timelines. The last resort is `sequencer`.
    pub fn handle_timer(&mut self, services: &mut Services, host: &mut Host, sequencer: TimelineId) {
        if self.is_optional {
            return;
        }
        let (candidates, _) = choose_candidates(services, host, sequencer);
        for timeline in if candidates.is_empty() { vec![sequencer] } else { candidates } {
            self.invite_timeline(services, host, sequencer, timeline);
        }
    }

    /// The probe excludes a lost timeline from later choices.
    fn invite_timeline(&self, services: &mut Services, host: &mut Host, sequencer: TimelineId, timeline: TimelineId) {
        let request = Request::Mirror(MirrorRequest::Invite { sequencer, search_start: self.start });
        services.router.send_request(host, timeline, request, false);
        services.router.probe_timeline(host, timeline);
    }
}
