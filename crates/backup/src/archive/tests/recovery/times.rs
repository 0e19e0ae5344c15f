//! Which wall times name a cut under faults and wrong clocks. The oracle is the model's list of calls.

use vatline_model::{KeySpace, Row};

use super::*;

impl Model {
    /// Acknowledges a call after an entry without a turn, as Paxos Commit does. Returns the turn, which is logged later.
    fn decide_transfer(&mut self) -> TurnRecord {
        self.time_ms += 1;
        let (turn, write) = (self.build_turn(1), Some((Key::new(KeySpace::Acceptor), Row::from_value(b"commit"))));
        let entry = TestEntry { term: self.term, clock: self.get_clock(), time: None, turn: None, write };
        self.vats[0].entries.push(entry);
        self.register_call(1);
        turn
    }

    /// The hybrid clock follows a step forward, and ignores a step back.
    fn set_clock_error(&mut self, error_ms: i64) {
        self.time_ms += 1;
        (self.clock_error_ms, self.offset_ms) = (error_ms, self.offset_ms.max(error_ms.max(0) as u64));
    }

    /// The hybrid clock stands still during the outage, unless the wall time overtakes it.
    fn restart_all_nodes(&mut self, outage_ms: u64) {
        let turn = self.decide_transfer();
        self.time_ms += outage_ms + 1;
        self.offset_ms = self.offset_ms.saturating_sub(outage_ms).max(self.clock_error_ms.max(0) as u64);
        (1..=3).for_each(|node| self.start_node(node));
        self.term += 1;
        self.log_turn(turn);
    }

    fn elect_leader(&mut self, node: u32) {
        (self.leaders, self.term) = ([node; 3], self.term + 1);
    }

    /// The hybrid clock of the only leader jumps by `jump_ms` before its last call, and no header shows that.
    fn fail_leader(&mut self, jump_ms: u64) {
        self.elect_leader(1);
        self.run_for(1500);
        self.offset_ms += jump_ms;
        let turn = self.decide_transfer();
        self.offset_ms -= jump_ms;
        self.next_ids.remove(&1);
        self.time_ms += jump_ms + 1;
        self.elect_leader(2);
        self.log_turn(turn);
        self.run_for(2000);
        self.start_node(1);
    }

    fn plan_cut(&self, target: RecoveryTarget) -> Result<Timestamp, String> {
        let location = Location::Directory(self.directory.path().into());
        let plan = block_on(Recovery::plan(&location, self.manifest.as_ref().unwrap(), target));
        plan.map(|plan| plan.manifest.cut).map_err(|error| format!("{error:#}"))
    }

    fn find_omitted_call(&self, time: Timestamp, cut: Timestamp) -> Option<&Call> {
        self.calls.iter().find(|call| call.end_time <= time && call.clock > cut)
    }

    /// Returns the error if `time_ms` is refused. Checks the promises of the result, or of the cuts that the error names.
    fn check_time(&self, time_ms: u64, description: &str) -> Option<String> {
        let (time, description) = (convert_ms(time_ms), format!("{description}, time_ms={time_ms}"));
        let error = match self.plan_cut(RecoveryTarget::Time(time)) {
            Ok(cut) => {
                assert_eq!(self.find_omitted_call(time, cut), None, "{description}");
                let later_call =
                    self.calls.iter().find(|call| call.start_time > convert_ms(time_ms + 100) && call.clock <= cut);
                assert_eq!(later_call, None, "{description}");
                return None;
            }
            Err(error) => error,
        };
        let lines = Vec::from_iter(error.lines().skip(1));
        assert!(error.contains("do not agree") && !lines.is_empty(), "{description}: {error}");
        if let Some(line) = lines.iter().find(|line| line.contains("has every call")) {
            let cut = parse_cut(line);
            assert_eq!(self.find_omitted_call(time, cut), None, "{description}: {error}");
            self.recover(RecoveryTarget::Cut(cut)).unwrap();
        }
        Some(error)
    }
}

/// Returns the model, and the start and the end of each fault. Without `has_steps_back` all wall clocks are right.
fn run_random_faults(rng: &mut Random, has_steps_back: bool) -> (Model, Vec<Range<u64>>) {
    let (mut model, mut faults) = (Model::start(), Vec::new());
    let mut choose = |values: &[u64]| values[rng.draw(0..values.len() as u64) as usize];
    model.offset_ms = choose(&[0, 2000, HOUR_MS]);
    model.run_for(2500);
    model.take_backup();
    for _ in 0..4 {
        model.run_for(choose(&[10, 350, 650, 1950, 9000]));
        let start_ms = model.time_ms;
        match choose(&[0, 1, 2, 3, 4, 5][..if has_steps_back { 6 } else { 4 }]) {
            0 => model.offset_ms += choose(&[25, 90, 500, HOUR_MS]),
            1 => model.restart_all_nodes(choose(&[100, 3000, 10_000])),
            2 => model.fail_leader(choose(&[0, 25, 500])),
            3 => model.elect_leader(choose(&[1, 2, 3]) as u32),
            kind => {
                model.set_clock_error(
                    choose(&[500, 2000, 60_000, HOUR_MS]) as i64 * if choose(&[0, 1]) == 0 { 1 } else { -1 },
                );
                model.run_for(choose(&[1000, 4000]));
                model.set_clock_error(0);
                // No header shows the correction if an outage follows at once.
                if kind == 4 { model.restart_all_nodes(choose(&[100, 3000, 10_000])) } else { model.run_for(1000) }
            }
        }
        faults.push(start_ms..model.time_ms + 1);
    }
    model.run_for(9000);
    (model, faults)
}

#[test]
fn a_time_is_refused_or_has_exactly_its_calls_under_random_faults() {
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..60 {
        let (mut rng, has_steps_back) = (Random::new(seed), seed % 2 == 1);
        let (model, faults) = run_random_faults(&mut rng, has_steps_back);
        let mut times_ms = Vec::from_iter((0..8).map(|_| rng.draw(2600..model.time_ms - 2000)));
        times_ms.extend(faults.iter().flat_map(|fault| [fault.start + 2, fault.start + 1503, rng.draw(fault.clone())]));
        for time_ms in times_ms.into_iter().filter(|&time_ms| time_ms >= 2600) {
            let error = model.check_time(time_ms, &format!("seed={seed}"));
            let is_near_fault = faults.iter().any(|fault| fault.start < time_ms + 3000 && time_ms < fault.end + 2000);
            assert!(error.is_none() || has_steps_back || is_near_fault, "seed={seed}, time_ms={time_ms}: {error:?}");
            *(if error.is_some() { &mut refused_count } else { &mut accepted_count }) += 1;
        }
    }
    assert!(
        accepted_count > 200 && refused_count > 200,
        "accepted_count={accepted_count}, refused_count={refused_count}"
    );
}

#[test]
fn a_step_back_between_the_last_uploads_and_an_outage_is_refused() {
    for (step_ms, outage_ms) in [(60_000, 3000), (2000, 10_000)] {
        let mut model = Model::start_with_backup();
        model.run_for(2450);
        model.set_clock_error(step_ms);
        (1..=3).for_each(|node| model.upload_object(node, |_| {}));
        model.set_clock_error(0);
        let time_ms = model.time_ms + 10;
        model.restart_all_nodes(outage_ms);
        model.run_for(3000);
        assert!(model.check_time(time_ms, "step back").is_some(), "step_ms={step_ms}");
    }
}

#[test]
fn a_time_that_the_clocks_have_shown_twice_lists_a_cut_for_each() {
    let mut model = Model::start_with_backup();
    model.run_for(4000);
    model.set_clock_error(-3000);
    model.run_for(6000);
    let (location, time) = (Location::Directory(model.directory.path().into()), convert_ms(5020));
    let cuts = block_on(list_cuts(&location, model.manifest.as_ref().unwrap(), time)).unwrap();
    let mut cuts = Vec::from_iter(cuts.iter().filter(|dated| dated.time == time).map(|dated| dated.cut));
    cuts.dedup();
    assert_eq!(cuts, [5020, 8020].map(convert_ms));
    let error = model.check_time(5020, "shown twice").unwrap();
    for cut in cuts {
        assert!(error.contains(&format!("--at {}", cut.0)), "{error}");
        assert_eq!(model.recover(RecoveryTarget::Cut(cut)).unwrap().1, model.count_transfers(cut));
    }
}

#[test]
fn an_outage_without_entries_around_it_names_a_cut() {
    let mut model = Model::start_with_backup();
    model.run_for(2000);
    let upload_objects = |model: &mut Model| {
        for node in [1, 2, 3, 1, 2, 3] {
            model.time_ms += 300;
            model.upload_object(node, |_| {});
        }
    };
    upload_objects(&mut model);
    let time_ms = model.time_ms + 5000;
    model.time_ms += 10_000;
    (1..=3).for_each(|node| model.start_node(node));
    model.term += 1;
    upload_objects(&mut model);
    model.run_for(3000);
    assert_eq!(model.check_time(time_ms, "idle outage"), None);
}

/// The first object of a series has the header of the last inherited spool file, if no capture has preceded it.
#[test]
fn an_inherited_header_after_a_restart_is_no_step_of_the_clocks() {
    let mut model = Model::start_with_backup();
    model.run_for(9000);
    model.start_node(3);
    model.upload_object(3, |index| {
        (index.header.clock, index.header.time) = (convert_ms(5000), convert_ms(5000));
        (index.header.fence, index.reports) = (Timestamp(0), Vec::new());
    });
    model.run_with_reports(3000, |_, index| index.header.is_full = true);
    assert_eq!(model.check_time(5020, "inherited header"), None);
}

#[test]
fn a_transaction_names_the_cuts_on_both_sides_of_it_under_random_faults() {
    for seed in 0..10 {
        let mut rng = Random::new(seed);
        let (model, _) = run_random_faults(&mut rng, true);
        for _ in 0..10 {
            let turn_index = rng.draw(52..model.turn_clocks.len() as u64 - 40);
            let text = format!("{:x}-2-{turn_index}", model.turn_clocks[turn_index as usize - 1].0);
            let transaction: RecordedTransaction = text.parse().unwrap();
            assert_eq!(transaction.to_string(), text);
            let count_turns = |target| model.recover(target).unwrap().1;
            assert!(count_turns(RecoveryTarget::BeforeTransaction(transaction)) < turn_index, "seed={seed}");
            assert_eq!(count_turns(RecoveryTarget::ThroughTransaction(transaction)), turn_index, "seed={seed}");
        }
        let unknown = format!("{:x}-2-1", convert_ms(2 * HOUR_MS).0).parse().unwrap();
        let error = model.recover(RecoveryTarget::ThroughTransaction(unknown)).unwrap_err();
        assert!(error.contains("does not have transaction="), "{error}");
    }
}
