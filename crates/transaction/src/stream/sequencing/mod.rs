//! The timelines of this node that sequence a stream, or still keep batches of one.

mod batch;
mod gaps;
mod mirrors;
mod ordering;
mod positions;
mod prediction;
mod queue;
mod source;
mod timeline;
mod upgrades;

use std::collections::{BTreeMap, VecDeque};

use vatline_model::{KeyRange, KeySpace, Scan, TimelineId};

use self::timeline::SequencingTimeline;
pub(crate) use self::timeline::{PENDING_BATCH_TAG, encode_pending_rows};
use crate::{
    Host,
    leader::{Leader, Leaders},
    services::Services,
    timers::Timer,
    wire::SequencerRequest,
};

#[derive(Default)]
pub(crate) struct Sequencers {
    /// Each has a [`Timer::Sequencer`].
    timelines: BTreeMap<TimelineId, Box<SequencingTimeline>>,
    /// Those that have queued submissions. They take turns.
    queued: VecDeque<TimelineId>,
}

impl Sequencers {
    /// Takes over the batches that earlier leaders have stored.
    pub fn handle_leadership_gain(&mut self, leader: &mut Leader, services: &mut Services, host: &mut Host) {
        let scan = Scan::forward(KeyRange::from_space(KeySpace::Stream), u32::MAX);
        let rows = host.timelines.scan_rows(leader.timeline, &scan);
        if !rows.is_empty() {
            self.get_or_insert(leader, services, host).restore_batches(leader, services, host, &rows);
        }
    }

    pub fn handle_leadership_loss(&mut self, services: &mut Services, timeline: TimelineId) {
        self.queued.retain(|&other| other != timeline);
        self.timelines.remove(&timeline).into_iter().for_each(|sequencing| sequencing.stop(services));
    }

    pub fn handle_request(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        request: SequencerRequest,
    ) {
        let sequencing = self.get_or_insert(leader, services, host);
        sequencing.handle_request(leader, services, host, request);
        if sequencing.has_submissions() && !self.queued.contains(&leader.timeline) {
            self.queued.push_back(leader.timeline);
        }
    }

    pub fn handle_timer(&mut self, leader: &mut Leader, services: &mut Services, host: &mut Host) {
        let sequencing =
            self.timelines.get_mut(&leader.timeline).expect("only its timer removes a timeline in its epoch");
        sequencing.handle_timer(leader, services, host);
        if sequencing.is_idle() {
            self.timelines.remove(&leader.timeline);
        } else {
            schedule_timer(leader, services, host);
        }
    }

    fn is_ready(&self, leaders: &Leaders, timeline: TimelineId) -> bool {
        self.timelines[&timeline].is_ready(&leaders[&timeline])
    }

    pub fn has_timeline(&self, timeline: TimelineId) -> bool {
        self.timelines.contains_key(&timeline)
    }

    pub fn has_ready_work(&self, leaders: &Leaders) -> bool {
        self.queued.iter().any(|&timeline| self.is_ready(leaders, timeline))
    }

    /// Executes one batch. Returns false if there is none.
    pub fn run_batch(&mut self, leaders: &mut Leaders, services: &mut Services, host: &mut Host) -> bool {
        let index = self.queued.iter().position(|&timeline| self.is_ready(leaders, timeline));
        let Some(timeline) = index.and_then(|index| self.queued.remove(index)) else { return false };
        let (sequencing, leader) =
            self.timelines.get_mut(&timeline).zip(leaders.get_mut(&timeline)).expect("a queued timeline is led");
        sequencing.run_batch(leader, services, host);
        if sequencing.has_submissions() {
            self.queued.push_back(timeline);
        }
        true
    }

    fn get_or_insert(&mut self, leader: &Leader, services: &mut Services, host: &Host) -> &mut SequencingTimeline {
        self.timelines.entry(leader.timeline).or_insert_with(|| {
            schedule_timer(leader, services, host);
            Box::default()
        })
    }
}

fn schedule_timer(leader: &Leader, services: &mut Services, host: &Host) {
    let timer = Timer::Sequencer { timeline: leader.timeline, epoch: leader.epoch };
    services.schedule(host.now, services.timeouts().probe_delay, timer);
}
