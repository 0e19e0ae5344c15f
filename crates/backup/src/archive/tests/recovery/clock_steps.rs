//! Which calls a recovery to a time has after steps of all wall clocks, and after a change of leader.

use super::*;

fn assert_exact_recovery(model: &Model, time_ms: u64, description: &str) {
    let time = convert_ms(time_ms);
    let expected = Ok((time, model.count_transfers(time)));
    assert_eq!(model.recover(RecoveryTarget::Time(time)), expected, "{description}, time_ms={time_ms}");
}

#[test]
fn a_time_after_the_clocks_were_ahead_has_all_earlier_transfers() {
    // With the lowest error, the wrong clocks show some of the times too.
    for (error_ms, step_count) in [(6000, 1), (HOUR_MS, 1), (HOUR_MS, 2), (10_000 * HOUR_MS, 1)] {
        let mut model = Model::start_with_backup();
        for _ in 0..step_count {
            model.run_for(2000);
            model.run_with_clock_error(4000, error_ms as i64);
        }
        let (start_ms, description) = (model.time_ms, format!("error_ms={error_ms}, step_count={step_count}"));
        model.run_for(5000);
        let early_manifest = model.manifest.clone();
        model.take_backup();
        model.run_for(6000);
        for time_ms in (start_ms + 5020..start_ms + 9000).step_by(350) {
            assert_exact_recovery(&model, time_ms, &description);
        }
        model.manifest = early_manifest;
        for time_ms in (start_ms + 20..start_ms + 9000).step_by(350).chain([3020]) {
            assert_exact_recovery(&model, time_ms, &description);
        }
    }
}

#[test]
fn a_time_after_the_end_of_the_archive_is_an_error_although_the_clocks_have_skipped_it() {
    let mut model = Model::start_with_backup();
    model.run_with_clock_error(4000, HOUR_MS as i64);
    model.run_for(5000);
    let error = model.recover(RecoveryTarget::Time(convert_ms(20_000))).unwrap_err();
    assert!(model.recover_to_named_time(&error) >= convert_ms(10_000), "{error}");
}

#[test]
fn a_time_before_the_clocks_were_behind_has_no_later_transfers() {
    for error_ms in [-5000, -(HOUR_MS as i64)] {
        let mut model = Model::start_with_backup();
        model.run_for(6000);
        model.run_with_clock_error(4000, error_ms);
        model.run_for(5000);
        for time_ms in (3020..15_000).step_by(250) {
            assert_exact_recovery(&model, time_ms, &format!("error_ms={error_ms}"));
        }
    }
}

#[test]
fn clocks_that_stay_behind_do_not_affect_an_earlier_time() {
    for is_restarted in [false, true] {
        let mut model = Model::start_with_backup();
        model.run_for(6000);
        model.run_with_clock_error(4000, -(HOUR_MS as i64));
        if is_restarted {
            (1..=3).for_each(|node| model.start_node(node));
            model.run_for(3000);
        }
        assert_exact_recovery(&model, 5020, &format!("is_restarted={is_restarted}"));
    }
}

/// At 8500 ms all nodes restart with clocks that are wrong by `error_ms`, and at 12500 ms with correct ones.
fn restart_with_clock_error(error_ms: i64) -> Model {
    let mut model = Model::start_with_backup();
    model.run_for(6000);
    for error_ms in [error_ms, 0] {
        (1..=3).for_each(|node| model.start_node(node));
        model.run_with_clock_error(4000, error_ms);
    }
    model
}

#[test]
fn a_later_start_with_clocks_that_are_behind_does_not_affect_a_time_that_they_skip() {
    for error_ms in [-10_000, -30_000, -59_000, -120_000] {
        let model = restart_with_clock_error(error_ms);
        for time_ms in (3020..7500).step_by(350) {
            assert_exact_recovery(&model, time_ms, &format!("error_ms={error_ms}"));
        }
    }
}

#[test]
fn a_time_that_two_runs_have_shown_is_an_error_if_either_can_have_been_wrong() {
    let model = restart_with_clock_error(-5000);
    let error = model.recover(RecoveryTarget::Time(convert_ms(6020))).unwrap_err();
    let named_times = error
        .split("--until ")
        .skip(1)
        .map(|text| convert_to_timestamp(humantime::parse_rfc3339(text.split_inclusive('Z').next().unwrap()).unwrap()));
    let [earlier_time, later_time] = Vec::from_iter(named_times).try_into().expect(&error);
    assert!(convert_ms(2600) < earlier_time && later_time < convert_ms(9000), "{error}");
    assert_exact_recovery(&model, earlier_time.0 / 1_000_000 - ORIGIN_MS, &error);
    model.recover(RecoveryTarget::Time(later_time)).unwrap();
}

#[test]
fn a_sole_survivor_whose_clock_is_behind_does_not_affect_an_earlier_time() {
    for duration_ms in [3000, 10_000, 20_000] {
        let mut model = Model::start_with_backup();
        model.run_for(8000);
        model.next_ids.clear();
        model.time_ms += 3000;
        model.start_node(3);
        model.run_with_clock_error(duration_ms, -16_000);
        assert_exact_recovery(&model, 6020, &format!("duration_ms={duration_ms}"));
    }
}

#[test]
fn the_shards_of_one_node_do_not_outvote_the_clocks_of_two_others() {
    let mut model = Model::start_with_backup();
    let shards = [1, 2, 3].map(|shard_index| NodeId(3).with_shard(shard_index).0);
    shards.into_iter().for_each(|shard| model.start_node(shard));
    for second in 0..15 {
        let set_back = |index: &mut Index| index.header.time.0 -= u64::from(second > 5) * 5_000_000_000;
        model.run_with_reports(1000, |node, index| _ = (node == 3).then(|| set_back(index)));
        for shard in shards {
            model.upload_object(shard, |index| {
                index.reports.clear();
                set_back(index);
            });
        }
    }
    assert_exact_recovery(&model, 6020, "node 3 is behind");
}

#[test]
fn random_clock_steps_omit_no_transfer_of_a_time_with_correct_clocks() {
    for (seed, has_entry_times) in list_cases(30) {
        let (mut rng, mut times_ms) = (Random::new(seed), Vec::new());
        let mut model = Model { has_entry_times, ..Model::start_with_backup() };
        for _ in 0..3 {
            let error_ms = [3000, 20_000, HOUR_MS as i64][rng.draw(0..3) as usize] * [1, -1][rng.draw(0..2) as usize];
            model.run_with_clock_error(rng.draw(1000..5000), error_ms);
            times_ms.extend([(); 3].map(|()| model.time_ms + rng.draw(1000..3000)));
            model.run_for(4000);
        }
        model.run_for(2000);
        for time_ms in times_ms {
            println!("seed={seed}, has_entry_times={has_entry_times}, time_ms={time_ms}");
            model.recover(RecoveryTarget::Time(convert_ms(time_ms))).unwrap();
        }
    }
}

/// A call that arrives at 4400 ms commits at 4590 ms as the last of term 1. The uploads after it report term 2.
fn change_leader_after_slow_call() -> Model {
    let mut model = Model::start_with_backup();
    model.run_for(1900);
    (1..=3).for_each(|node| model.upload_object(node, |_| {}));
    model.time_ms += 190;
    model.commit_transfer(190);
    for node in [1, 2, 3, 1, 2, 3] {
        model.time_ms += 100;
        model.upload_object(node, |index| {
            index.reports.iter_mut().flat_map(|(_, report)| report).for_each(|report| report.term = 2);
        });
    }
    model
}

#[test]
fn a_waiting_call_of_a_former_leader_does_not_move_the_cut() {
    let model = change_leader_after_slow_call();
    assert_exact_recovery(&model, 4500, "before the commit");
    assert_exact_recovery(&model, 4600, "after the commit");
}

/// Nodes 1 and 2 fail after the commit of a call of `duration_ms` at 5400 ms, before which the hybrid clock has jumped by `jump_ms`. They
/// upload its entries after a restart, and no header has the jump.
fn fail_leaders_after_slow_call(duration_ms: u64, jump_ms: u64, has_entry_times: bool) -> Model {
    let mut model = Model { has_entry_times, ..Model::start_with_backup() };
    model.run_for(1900);
    (1..=3).for_each(|node| model.upload_object(node, |_| {}));
    (model.time_ms, model.offset_ms) = (5400, jump_ms);
    model.commit_transfer(duration_ms);
    model.offset_ms = 0;
    model.time_ms += jump_ms;
    model.start_node(1);
    model.start_node(2);
    for (node, term) in [(3, 1), (1, 2), (2, 2), (3, 2), (1, 2), (2, 2), (3, 2)] {
        model.time_ms += 100;
        model.upload_object(node, |index| {
            index.reports.iter_mut().flat_map(|(_, report)| report).for_each(|report| report.term = term);
        });
    }
    model
}

#[test]
fn a_slow_call_of_a_failed_leader_moves_the_cut_only_if_it_has_committed() {
    for (duration_ms, jump_ms) in [(900, 0), (900, 25), (900, 500), (10, 500), (900, HOUR_MS)] {
        println!("duration_ms={duration_ms}, jump_ms={jump_ms}");
        let model = fail_leaders_after_slow_call(duration_ms, jump_ms, true);
        let model_without_times = fail_leaders_after_slow_call(duration_ms, jump_ms, false);
        for time_ms in [4450, 4600, 5395, 5399, 5400, 5401, 5450] {
            assert_exact_recovery(&model, time_ms, "with the times of the entries");
            model_without_times.recover(RecoveryTarget::Time(convert_ms(time_ms))).unwrap();
        }
    }
}

/// The entries of cluster version 1 have no times. The call commits 800 ms after the time of the recovery.
#[test]
fn known_issue_a_slow_call_of_a_failed_leader_moves_the_cut_before_the_finalization() {
    let (model, time) = (fail_leaders_after_slow_call(900, 0, false), convert_ms(4600));
    assert_eq!(model.recover(RecoveryTarget::Time(time)), Ok((time, model.count_transfers(time) + 1)));
}

/// The first object of a series has the header of the last inherited spool file, if no capture has preceded it.
#[test]
fn an_inherited_header_after_a_restart_is_no_step_of_the_clocks() {
    let mut model = Model::start_with_backup();
    model.run_for(6000);
    for node in 1..=3 {
        model.start_node(node);
        model.upload_object(node, |index| {
            let CaptureHeader { clock, time, .. } = index.header;
            // The offsets of two processes differ by nanoseconds.
            (index.header.clock.0, index.header.time.0) = (clock.0 - 3_000_000_000 + 100, time.0 - 3_000_000_000);
            (index.header.fence, index.reports) = (Timestamp(0), Vec::new());
        });
    }
    model.run_with_reports(3000, |_, index| {
        (index.header.is_full, index.header.clock.0) = (true, index.header.clock.0 + 100)
    });
    (1..=3).for_each(|node| model.start_node(node));
    model.run_for(4000);
    for time_ms in (3020..12_000).step_by(350) {
        assert_exact_recovery(&model, time_ms, "after a restart");
    }
}

/// The step lowers the offset, because the hybrid clock is already ahead.
#[test]
fn a_later_step_forward_omits_no_transfer() {
    for (error_ms, term) in [(500, 1), (500, 2), (20_000, 1), (20_000, 2), (2 * HOUR_MS, 1)] {
        let mut model = Model { offset_ms: HOUR_MS, has_entry_times: true, ..Model::start() };
        model.run_for(2500);
        model.take_backup();
        model.run_for(2700);
        model.run_with_clock_error(90, error_ms as i64);
        model.term = term;
        model.run_with_clock_error(4000, error_ms as i64);
        for time_ms in (4200..5200).step_by(70) {
            println!("error_ms={error_ms}, term={term}, time_ms={time_ms}");
            model.recover(RecoveryTarget::Time(convert_ms(time_ms))).unwrap();
        }
    }
}
