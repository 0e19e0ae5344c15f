//! Which calls on several vats a recovery has if their leaders fail before they log the turns.

use vatline_model::{KeySpace, Row};
use vatline_transaction::encode_prepared_turn;

use super::*;

impl Model {
    fn log_write(&mut self, timeline: usize, write: (Key, Row)) {
        let entry = TestEntry { term: self.term, clock: self.get_clock(), time: None, turn: None, write: Some(write) };
        self.vats[timeline].entries.push(entry);
    }

    /// Prepares a call in both vats, and accepts its commit 2 ms later. Returns the turn and the clock of the acceptance.
    fn decide_transfer(&mut self) -> (TurnRecord, Timestamp) {
        let turn = self.build_turn(1);
        (1..=2).for_each(|timeline| self.log_write(timeline, encode_prepared_turn(turn.clone())));
        self.time_ms += 2;
        self.log_write(0, (Key::new(KeySpace::Acceptor), Row::from_value(b"commit")));
        (turn, self.get_clock())
    }

    /// The hybrid clock stands still during the outage, unless the wall time overtakes it.
    fn restart_all_nodes(&mut self, outage_ms: u64) {
        self.time_ms += outage_ms + 1;
        self.offset_ms = self.offset_ms.saturating_sub(outage_ms);
        (1..=3).for_each(|node| self.start_node(node));
    }

    fn upload_reports_without_leaders(&mut self) {
        let vats = self.vats.clone();
        for node in 1..=3 {
            self.upload_object(node, |index| {
                index.blocks.clear();
                let reports = index.reports.iter_mut().flat_map(|(_, report)| report);
                reports.for_each(|report| report.role = ReplicaRole::Follower);
            });
        }
        self.vats = vats;
    }

    fn plan_cut(&self, time_ms: u64) -> Timestamp {
        let (location, target) = (Location::Directory(self.directory.path().into()), convert_ms(time_ms));
        let plan = Recovery::plan(&location, self.manifest.as_ref().unwrap(), RecoveryTarget::Time(target));
        block_on(plan).unwrap().manifest.cut
    }
}

#[test]
fn an_outage_omits_no_call_whose_turns_follow_the_restart() {
    for seed in 0..100 {
        let mut rng = Random::new(seed);
        let mut choose = |values: &[u64]| values[rng.draw(0..values.len() as u64) as usize];
        let (has_entry_times, offset_ms) = (choose(&[0, 1]) == 1, choose(&[0, 2000, HOUR_MS]));
        let mut model = Model { has_entry_times, offset_ms, ..Model::start() };
        model.run_for(2500);
        model.take_backup();
        model.run_for(2000 + choose(&[10, 350, 650, 950]));
        model.offset_ms += choose(&[0, 0, 25, 500, 5000]);
        model.time_ms += choose(&[1, 40]);
        let (turn, decision_clock) = model.decide_transfer();
        let (acknowledgement_ms, outage_ms) = (model.time_ms, choose(&[100, 3000, 10_000]));
        model.restart_all_nodes(outage_ms);
        model.offset_ms += choose(&[0, 500]);
        if choose(&[0, 1]) == 1 {
            model.upload_reports_without_leaders();
        }
        model.term += 1;
        for _ in 0..choose(&[0, 1, 2]) {
            model.time_ms += 100;
            (1..=3).for_each(|node| model.upload_object(node, |_| {}));
        }
        model.log_turn(turn);
        model.run_for(3000);
        for time_ms in [0, 10, outage_ms / 2, outage_ms].map(|delay_ms| acknowledgement_ms + delay_ms) {
            assert!(model.plan_cut(time_ms) >= decision_clock, "seed={seed}, time_ms={time_ms}");
            model.recover(RecoveryTarget::Time(convert_ms(time_ms))).unwrap();
        }
    }
}

#[test]
fn a_later_prepare_of_a_failed_leader_does_not_move_the_cut() {
    for (has_deferred_turn, offset_ms) in [(false, 0), (true, 0), (false, HOUR_MS), (true, HOUR_MS)] {
        let mut model = Model { has_entry_times: true, offset_ms, ..Model::start_with_backup() };
        model.run_for(2010);
        let (turn, decision_clock) = model.decide_transfer();
        model.log_turn(turn);
        let (time_ms, clock) = (model.time_ms + 10, model.get_clock());
        model.time_ms += 300;
        model.decide_transfer();
        // The entry of the first turn has stayed open, and takes the next prepare.
        for vat in model.vats[1..].iter_mut().filter(|_| has_deferred_turn) {
            let TestEntry { clock, write, .. } = vat.entries.pop().unwrap();
            let entry = vat.entries.last_mut().unwrap();
            (entry.clock, entry.write) = (clock, write);
        }
        model.restart_all_nodes(3000);
        model.term += 1;
        model.run_for(3000);
        let expected = decision_clock..Timestamp(clock.0 + 20_000_000);
        assert!(
            expected.contains(&model.plan_cut(time_ms)),
            "has_deferred_turn={has_deferred_turn}, offset_ms={offset_ms}"
        );
    }
}

#[test]
fn a_step_back_before_an_outage_omits_no_call() {
    for has_entry_times in [false, true] {
        for (step_ms, outage_ms) in [(60_000, 3000), (5000, 3000), (2000, 10_000)] {
            let mut model = Model { has_entry_times, ..Model::start_with_backup() };
            model.run_for(2450);
            (model.clock_error_ms, model.offset_ms) = (step_ms as i64, step_ms);
            let (first_turn, _) = model.decide_transfer();
            model.log_turn(first_turn);
            model.clock_error_ms = 0;
            model.time_ms += 100;
            let (second_turn, decision_clock) = model.decide_transfer();
            let acknowledgement_ms = model.time_ms;
            model.restart_all_nodes(outage_ms);
            model.term += 1;
            model.log_turn(second_turn);
            model.run_for(3000);
            for time_ms in [0, 10, outage_ms / 2, outage_ms].map(|delay_ms| acknowledgement_ms + delay_ms) {
                assert!(
                    model.plan_cut(time_ms) >= decision_clock,
                    "has_entry_times={has_entry_times}, step_ms={step_ms}, time_ms={time_ms}"
                );
            }
        }
    }
}

#[test]
fn known_issue_a_step_back_between_the_last_uploads_and_an_outage_omits_a_call() {
    let mut model = Model { has_entry_times: true, ..Model::start_with_backup() };
    model.run_for(2450);
    (model.clock_error_ms, model.offset_ms) = (60_000, 60_000);
    (1..=3).for_each(|node| model.upload_object(node, |_| {}));
    model.clock_error_ms = 0;
    model.time_ms += 100;
    let (turn, decision_clock) = model.decide_transfer();
    let time_ms = model.time_ms + 10;
    model.restart_all_nodes(3000);
    model.term += 1;
    model.log_turn(turn);
    model.run_for(3000);
    assert!(model.plan_cut(time_ms) < decision_clock, "the known issue is gone at time_ms={time_ms}");
}
