//! The timelines of this node that sequence a stream, or still keep batches of one.

mod batch;
mod mirrors;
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
    /// Those that can execute a batch.
    ready: VecDeque<TimelineId>,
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
        self.timelines.remove(&timeline).into_iter().for_each(|sequencing| sequencing.stop(services));
    }

    pub fn handle_request(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        request: SequencerRequest,
    ) {
        self.get_or_insert(leader, services, host).handle_request(leader, services, host, request);
        self.schedule_if_ready(leader);
    }

    pub fn handle_timer(&mut self, leader: &mut Leader, services: &mut Services, host: &mut Host) {
        let sequencing =
            self.timelines.get_mut(&leader.timeline).expect("only its timer removes a timeline in its epoch");
        sequencing.handle_timer(leader, services, host);
        if sequencing.is_idle() {
            self.timelines.remove(&leader.timeline);
        } else {
            schedule_timer(leader, services, host);
            self.schedule_if_ready(leader);
        }
    }

    fn schedule_if_ready(&mut self, leader: &Leader) {
        let is_ready = self.timelines.get(&leader.timeline).is_some_and(|sequencing| sequencing.is_ready());
        if is_ready && !self.ready.contains(&leader.timeline) {
            self.ready.push_back(leader.timeline);
        }
    }

    pub fn has_timeline(&self, timeline: TimelineId) -> bool {
        self.timelines.contains_key(&timeline)
    }

    pub fn has_ready_work(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Executes one batch. Returns false if there is none.
    pub fn run_batch(&mut self, leaders: &mut Leaders, services: &mut Services, host: &mut Host) -> bool {
        let Some(timeline) = self.ready.pop_front() else { return false };
        if let Some((sequencing, leader)) = self.timelines.get_mut(&timeline).zip(leaders.get_mut(&timeline)) {
            sequencing.run_batch(leader, services, host);
            self.schedule_if_ready(leader);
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
