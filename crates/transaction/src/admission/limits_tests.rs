//! The limits against a model of a leader.

use std::time::Duration;

use vatline_model::TimelineId;

use super::*;
use crate::wire::TaskId;

const MAX_DELAY: Duration = Duration::from_millis(750);
const SECOND: Duration = Duration::from_secs(1);
const LEADER: Resource = Resource::Commits(TimelineId(1));
const BUSY_FLOW: FlowId = FlowId { timeline: TimelineId(2), class: WorkClass::Call };

/// A root of 45 nodes whose transactions all start and end together.
#[derive(Default)]
struct Root {
    limits: Limits,
    permits: Vec<Permit>,
    now: Duration,
    refused_count: usize,
}

impl Root {
    fn start_transaction(&mut self) {
        let mut permit = Permit::default();
        self.limits.extend_permit(self.now, &mut permit, &[LEADER]);
        self.permits.push(permit);
    }

    /// Offers `arrival_count` transactions that take 0.5 s and cause the result of `get_load`. Returns the number that ran.
    fn run_round(&mut self, arrival_count: u64, get_load: impl Fn(u32) -> Option<Load>) -> usize {
        self.limits.review_queues(self.now, 45);
        while self.limits.find_ready_resource(|_| false).is_some() {
            self.limits.pop_task(LEADER);
            self.start_transaction();
        }
        for task in (0..arrival_count).map(TaskId) {
            if self.limits.has_room(LEADER) {
                self.start_transaction();
            } else if self.limits.queue_task(self.now, LEADER, BUSY_FLOW, task, 1).is_err() {
                self.refused_count += 1;
            }
        }
        for _ in 0..50 {
            self.now += Duration::from_millis(10);
            self.refused_count += self.limits.review_queues(self.now, 45).len();
        }
        if let Some(load) = get_load(self.permits.len() as u32) {
            self.limits.record_load(self.now, LEADER, load, AdmissionRule::new(MAX_DELAY, 0), SECOND);
        }
        let started_count = self.permits.len();
        self.permits.drain(..).for_each(|mut permit| self.limits.release_permit(&mut permit, true));
        started_count
    }
}

#[test]
fn limit_without_reports_doubles_and_refuses_nothing() {
    let mut root = Root::default();
    assert_eq!([300, 0, 0, 0, 0].map(|count| root.run_round(count, |_| None)), [10, 20, 40, 80, 150]);
    assert_eq!(root.refused_count, 0);
}

#[test]
fn limit_settles_near_the_target_load_and_ends_with_the_reports() {
    let mut root = Root::default();
    for capacity in [100, 30, 200] {
        let get_load = |count| Some(Load::from_delay(SECOND * count, SECOND * capacity));
        let started_count = (0..20).fold(0, |_, _| root.run_round(1000, get_load)) as u32;
        assert!(started_count.abs_diff(capacity) <= 4, "capacity={capacity} started_count={started_count}");
    }
    assert!(root.refused_count > 40_000, "refused_count={}", root.refused_count);
    (0..30).for_each(|_| _ = root.run_round(0, |_| None));
    root.refused_count = 0;
    assert_eq!((root.run_round(1000, |_| None), root.refused_count), (10, 0));
}

/// Returns the refused tasks and the started ones, after 400 steps in each of which `get_busy_count` wide calls arrive.
fn run_busy_and_quiet_vat(get_busy_count: impl Fn(u64) -> u64, first_free_step: u64) -> (Vec<u64>, Vec<u64>) {
    let (mut limits, mut now) = (Limits::default(), SECOND);
    let quiet_flow = FlowId { timeline: TimelineId(3), ..BUSY_FLOW };
    let leaders = Vec::from_iter((10..50).map(|index| Resource::Commits(TimelineId(index))));
    let mut permits: [Permit; 2] = Default::default();
    permits.iter_mut().for_each(|permit| limits.extend_permit(now, permit, &leaders));
    let rule = AdmissionRule::new(Duration::from_millis(60), 4);
    limits.record_load(now, Resource::Node, Load::from_delay(10 * SECOND, SECOND), rule, 100 * SECOND);
    // The quiet vat has the tasks below 100. A slot becomes free every 100 ms, from `first_free_step` on.
    let (mut refused, mut started) = (Vec::new(), Vec::new());
    for step in 0..400 {
        let quiet_task = (step % 20 == 5).then_some((quiet_flow, step / 20, 2));
        for (flow, task, leader_count) in
            (0..get_busy_count(step)).map(|index| (BUSY_FLOW, 100 + 3 * step + index, 40)).chain(quiet_task)
        {
            refused
                .extend(limits.queue_task(now, Resource::Node, flow, TaskId(task), leader_count).err().map(|_| task));
        }
        now += Duration::from_millis(10);
        refused.extend(limits.review_queues(now, 3).into_iter().map(|(task, ..)| task.0));
        started.extend((step % 10 == 3 && step >= first_free_step).then(|| limits.pop_task(Resource::Node).0));
    }
    (refused, started)
}

#[test]
fn limit_of_a_node_refuses_a_busy_vat_and_serves_a_quiet_one() {
    let (refused, started) = run_busy_and_quiet_vat(|_| 3, 0);
    assert!(refused.len() > 1000 && refused.iter().all(|&task| task >= 100), "refused={refused:?}");
    assert_eq!(started.iter().filter(|&&task| task < 100).count(), 20, "started={started:?}");
}

#[test]
fn limit_of_a_node_refuses_no_quiet_vat_while_the_busy_one_holds_the_slots_and_queues_little() {
    for busy_interval in [2, 5] {
        let (refused, _) = run_busy_and_quiet_vat(|step| u64::from(step >= 200 && step % busy_interval == 0), 300);
        assert!(refused.len() > 10 && refused.iter().all(|&task| task >= 100), "refused={refused:?}");
    }
}

#[test]
fn thread_load_ignores_one_stall_and_falls_on_the_source_with_most_work() {
    let mut thread = ThreadLoad::default();
    thread.record_own_work((400, 50));
    thread.record_step(SECOND);
    assert_eq!([Resource::Turns, Resource::Node].map(|resource| thread.get_load(resource)), [Load::default(); 2]);
    thread.record_step(Duration::from_millis(60));
    let [turn_load, node_load] = [Resource::Turns, Resource::Node].map(|resource| thread.get_load(resource));
    assert!(turn_load > Load::SEVERE && node_load < Load::TARGET, "turn_load={turn_load:?} node_load={node_load:?}");
}

#[test]
fn busiest_vat_gets_no_load_for_the_commits_of_other_vats() {
    let mut thread = ThreadLoad::default();
    thread.record_own_work((200, 0));
    (2..100).for_each(|index| thread.record_requests(Resource::Commits(TimelineId(index)), 10));
    thread.record_requests(LEADER, 100);
    (0..2).for_each(|_| thread.record_step(Duration::from_millis(60)));
    assert!(thread.get_load(LEADER) < Load::TARGET && thread.get_load(Resource::Turns) > Load::SEVERE);
    thread.record_requests(LEADER, 1500);
    assert!(thread.get_load(LEADER) > Load::SEVERE && thread.get_load(Resource::Turns) < Load::TARGET);
}
