//! Plans and replays on the archive of a model cluster, in which each transfer is one turn in each of two vats.

use std::{collections::BTreeMap, fs, ops::Range, path::PathBuf};

use vatline_model::{admin::rollback::HistoryId, encode_turn_time};
use vatline_replication::{ReplicaReport, ReplicaRole, TestEntry};

use super::*;
use crate::{
    Manifest, TimelineRecord,
    archive::format::{BlockRecord, Index, ObjectId as ArchiveObjectId},
    format::Origin,
};

mod histories;
mod times;

const ORIGIN_MS: u64 = 1_800_000_000_000;
const HOUR_MS: u64 = 3_600_000;
const INTERVAL_MS: u64 = 1000;

fn convert_ms(time_ms: u64) -> Timestamp {
    Timestamp((ORIGIN_MS + time_ms) * 1_000_000)
}

struct Random(blake3::OutputReader);

impl Random {
    fn new(seed: u64) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    fn draw(&mut self, range: Range<u64>) -> u64 {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        range.start + u64::from_le_bytes(bytes) % (range.end - range.start)
    }
}

#[derive(Clone, Default)]
struct Vat {
    captured: ChainPosition,
    entries: Vec<TestEntry>,
}

/// An acknowledged call, with the times that the wall clocks have shown.
#[derive(Debug, PartialEq)]
struct Call {
    start_time: Timestamp,
    end_time: Timestamp,
    /// Of the entry that commits it.
    clock: Timestamp,
}

struct Model {
    directory: TempDir,
    time_ms: u64,
    /// That of the hybrid clocks of all nodes.
    offset_ms: u64,
    /// By how much the wall clocks of all nodes are ahead.
    clock_error_ms: i64,
    /// Of each timeline. The first is the directory.
    leaders: [u32; 3],
    /// That of all timelines.
    term: u64,
    history: HistoryId,
    vats: [Vat; 3],
    /// The next object of each running node.
    next_ids: BTreeMap<u32, ArchiveObjectId>,
    series_count: u64,
    paths: Vec<PathBuf>,
    /// The time of the commit of each transfer.
    transfer_times_ms: Vec<u64>,
    calls: Vec<Call>,
    /// The timestamp of each turn of a vat.
    turn_clocks: Vec<Timestamp>,
    /// The clock of the entry of each of those.
    entry_clocks: Vec<Timestamp>,
    manifest: Option<Manifest>,
}

impl Model {
    fn start() -> Self {
        let mut model = Self {
            directory: TempDir::new().unwrap(),
            time_ms: 0,
            offset_ms: 0,
            clock_error_ms: 0,
            leaders: [1, 1, 2],
            term: 1,
            history: HistoryId::default(),
            vats: Default::default(),
            next_ids: BTreeMap::new(),
            series_count: 0,
            paths: Vec::new(),
            transfer_times_ms: Vec::new(),
            calls: Vec::new(),
            turn_clocks: Vec::new(),
            entry_clocks: Vec::new(),
            manifest: None,
        };
        (1..=3).for_each(|node| model.start_node(node));
        model
    }

    fn start_with_backup() -> Self {
        let mut model = Self::start();
        model.run_for(2500);
        model.take_backup();
        model
    }

    fn start_node(&mut self, node: u32) {
        self.next_ids.insert(node, ArchiveObjectId { node: NodeId(node), series: self.series_count, sequence: 0 });
        self.series_count += 1;
    }

    fn get_clock(&self) -> Timestamp {
        convert_ms(self.time_ms + self.offset_ms)
    }

    fn get_wall_time_ms(&self) -> u64 {
        (ORIGIN_MS + self.time_ms).strict_add_signed(self.clock_error_ms)
    }

    fn build_run(&self, timeline: usize) -> HistoryRun {
        let Vat { captured, entries } = &self.vats[timeline];
        HistoryRun::from_entries(*captured, Timestamp(0), None, entries.iter().cloned())
    }

    fn get_position(&self, timeline: usize) -> ChainPosition {
        let run = self.build_run(timeline);
        run.compute_position(run.get_last_entry_index())
    }

    fn take_backup(&mut self) {
        let describe = |timeline| TimelineRecord { position: self.get_position(timeline), ..TimelineRecord::default() };
        self.manifest = Some(Manifest {
            refused_tokens: Vec::new(),
            start_time_ms: ORIGIN_MS + self.time_ms,
            cut: self.get_clock(),
            salvaged_timelines: Vec::new(),
            timelines: (0..3).map(describe).collect(),
            chunks: Vec::new(),
            code: None,
            origin: Some(Origin {
                cluster_id: CLUSTER_ID.into(),
                history: self.history,
                unstarted_timelines: Vec::new(),
            }),
        });
    }

    /// The call has arrived `delay_ms` earlier.
    fn build_turn(&self, delay_ms: u64) -> TurnRecord {
        TurnRecord {
            timestamp: self.get_clock(),
            root: TimelineId(1),
            object: ObjectId([0; 12]),
            method: Key::from(&b"transfer"[..]),
            error: None,
            // The origin has no tag and no call.
            details: [&encode_turn_time(self.get_wall_time_ms() - delay_ms)[..], &[0, 0]].concat()[..].into(),
        }
    }

    fn log_turn(&mut self, turn: TurnRecord) {
        self.turn_clocks.push(turn.timestamp);
        self.entry_clocks.push(self.get_clock());
        let entry = TestEntry { term: self.term, clock: self.get_clock(), time: None, turn: Some(turn), write: None };
        self.vats[1..].iter_mut().for_each(|vat| vat.entries.push(entry.clone()));
    }

    fn register_call(&mut self, delay_ms: u64) {
        let [start_time, end_time] =
            [delay_ms, 0].map(|age_ms| Timestamp((self.get_wall_time_ms() - age_ms) * 1_000_000));
        self.calls.push(Call { start_time, end_time, clock: self.get_clock() });
    }

    fn commit_transfer(&mut self, delay_ms: u64) {
        self.log_turn(self.build_turn(delay_ms));
        self.register_call(delay_ms);
        self.transfer_times_ms.push(self.time_ms);
    }

    fn upload_object(&mut self, node: u32, amend: impl FnOnce(&mut Index)) {
        let (id, clock) = (self.next_ids[&node], self.get_clock());
        self.next_ids.insert(node, id.with_sequence(id.sequence + 1));
        let header = CaptureHeader {
            clock,
            time: Timestamp(self.get_wall_time_ms() * 1_000_000),
            fence: Timestamp(clock.0 - 1),
            history: self.history,
            is_full: id.sequence == 0,
        };
        let (mut index, mut blocks) = (Index { header, ..Index::default() }, Vec::new());
        for (timeline, leader) in self.leaders.into_iter().enumerate() {
            let (id, run, end) = (TimelineId(timeline as u32), self.build_run(timeline), self.get_position(timeline));
            let role = match leader == node {
                true => ReplicaRole::Leader { entry_index: end.entry_index, pending_clock: None },
                false => ReplicaRole::Follower,
            };
            index
                .reports
                .push((id, Some(ReplicaReport { term: self.term, role, voters: (1..=3).map(NodeId).collect() })));
            if leader == node && !self.vats[timeline].entries.is_empty() {
                index.blocks.push(BlockRecord::encode_run(&mut blocks, id, &run, self.history));
                self.vats[timeline] = Vat { captured: end, entries: Vec::new() };
            }
        }
        amend(&mut index);
        let path = self.directory.path().join(CLUSTER_ID).join(id.to_path().as_ref());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, [index.encode(), blocks].concat()).unwrap();
        self.paths.push(path);
    }

    /// Commits a transfer each 50 ms. Every tenth has waited for 2 s.
    fn run_for(&mut self, duration_ms: u64) {
        self.run_with_reports(duration_ms, |_, _| {});
    }

    fn run_with_reports(&mut self, duration_ms: u64, amend: impl Fn(u32, &mut Index)) {
        for _ in 0..duration_ms {
            self.time_ms += 1;
            if self.time_ms % 50 == 7 {
                self.commit_transfer(if self.time_ms % 500 == 7 { 2000 } else { 1 });
            }
            let is_due = |node: &u32| self.time_ms % INTERVAL_MS == u64::from(*node) * 300;
            if let Some(node) = self.next_ids.keys().copied().find(is_due) {
                self.upload_object(node, |index| amend(node, index));
            }
        }
    }

    fn count_transfers(&self, time: Timestamp) -> u64 {
        self.transfer_times_ms.iter().filter(|&&time_ms| convert_ms(time_ms) <= time).count() as u64
    }

    /// Returns the printed time and the number of transfers, which are whole and are those up to the cut.
    fn recover(&self, target: RecoveryTarget) -> Result<(Timestamp, u64), String> {
        let recover = async {
            let location = Location::Directory(self.directory.path().into());
            let recovery = Recovery::plan(&location, self.manifest.as_ref().unwrap(), target).await?;
            anyhow::Ok((recovery.time, recovery.manifest.cut, recovery.replay(&|| {}, |_| Ok(())).await?))
        };
        let (time, cut, positions) = block_on(recover).map_err(|error| format!("{error:#}"))?;
        let turn_count = positions[1].turn_count;
        assert_eq!(turn_count, positions[2].turn_count, "a transfer is partial for {target:?}");
        let expected = self.entry_clocks.iter().filter(|&&clock| clock <= cut).count() as u64;
        assert_eq!(turn_count, expected, "{target:?}");
        assert!(!matches!(target, RecoveryTarget::Time(time) if turn_count < self.count_transfers(time)), "{target:?}");
        Ok((time, turn_count))
    }

    /// Recovers to the cut that `error` names, and returns it.
    fn recover_to_named_cut(&self, error: &str) -> Timestamp {
        let cut = parse_cut(error.split_once("the last restorable cut is").expect(error).1);
        match self.recover(RecoveryTarget::Cut(cut)) {
            Ok(_) => cut,
            // Only a replay reads every block, so a plan for a time after the archive's end does not know their damage.
            Err(second_error) if error.contains("its uploads of") && second_error.contains("cannot use") => {
                self.recover_to_named_cut(&second_error)
            }
            Err(second_error) => panic!("{error}, then {second_error}"),
        }
    }

    /// Returns the cut that the error of `--until latest` names.
    fn expect_failure(&self, expected: &str) -> Timestamp {
        let error = self.recover(RecoveryTarget::Latest).unwrap_err();
        assert!(error.contains(expected), "{error}");
        self.recover_to_named_cut(&error)
    }
}

/// Returns the value of the first `--at` in `text`.
fn parse_cut(text: &str) -> Timestamp {
    let (_, digits) = text.split_once("--at ").expect(text);
    Timestamp(digits.split(' ').next().unwrap().parse().expect(text))
}

/// The hybrid clock jumps, and node 3 restarts with an outdated hybrid clock or a wrong wall clock.
fn run_with_clock_faults(rng: &mut Random) -> Model {
    let mut model = Model::start();
    model.offset_ms = rng.draw(0..2) * HOUR_MS;
    model.run_for(2500);
    model.take_backup();
    for _ in 0..6 {
        model.run_for(rng.draw(0..2000));
        if rng.draw(0..2) == 0 {
            model.offset_ms += [25, 500, 5000, HOUR_MS][rng.draw(0..4) as usize];
            continue;
        }
        let last_clock = model.get_clock();
        model.next_ids.remove(&3);
        model.run_for(rng.draw(0..3000));
        model.start_node(3);
        let time = convert_ms(model.time_ms + rng.draw(0..2) * HOUR_MS);
        let clock = last_clock.max(time);
        model.upload_object(3, |index| index.header = CaptureHeader { clock, time, fence: last_clock, ..index.header });
        model.offset_ms = model.offset_ms.max((time.0 - convert_ms(model.time_ms).0) / 1_000_000);
    }
    model.run_for(3000);
    model
}

#[test]
fn an_intact_archive_has_the_transfers_of_every_cut_despite_clock_jumps() {
    for seed in 0..40 {
        let mut rng = Random::new(seed);
        let model = run_with_clock_faults(&mut rng);
        let (last_time, _) = model.recover(RecoveryTarget::Latest).unwrap();
        assert!(last_time >= convert_ms(model.time_ms - INTERVAL_MS - 1), "seed={seed}");
        for _ in 0..15 {
            let turn_count = rng.draw(51..model.calls.len() as u64 - 20);
            let target = RecoveryTarget::Cut(model.calls[turn_count as usize - 1].clock);
            assert_eq!(model.recover(target).unwrap().1, turn_count, "seed={seed}");
        }
    }
}

#[test]
fn a_waiting_call_does_not_move_the_cut_of_steady_clocks() {
    let mut model = Model::start_with_backup();
    model.run_for(5000);
    for time in (2500..6500).step_by(130).map(convert_ms) {
        assert_eq!(model.recover(RecoveryTarget::Time(time)), Ok((time, model.count_transfers(time))));
    }
}

#[test]
fn a_damaged_archive_is_whole_up_to_its_cut_or_names_a_restorable_one() {
    let mut error_count = 0;
    for seed in 0..120 {
        println!("seed={seed}");
        let mut rng = Random::new(seed);
        let model = run_with_clock_faults(&mut rng);
        let path = &model.paths[rng.draw(0..model.paths.len() as u64) as usize];
        let mut bytes = fs::read(path).unwrap();
        let offset = rng.draw(0..bytes.len() as u64) as usize;
        match rng.draw(0..3) {
            0 => fs::remove_file(path).unwrap(),
            1 => fs::write(path, &bytes[..offset]).unwrap(),
            _ => {
                bytes[offset] ^= 1;
                fs::write(path, bytes).unwrap();
            }
        }
        let cuts =
            [(); 2].map(|()| RecoveryTarget::Cut(model.calls[rng.draw(50..model.calls.len() as u64) as usize].clock));
        let time = RecoveryTarget::Time(convert_ms(rng.draw(2500..model.time_ms)));
        for target in cuts.into_iter().chain([time, RecoveryTarget::Latest]) {
            if let Some(error) = model.recover(target).err().filter(|error| !error.contains("do not agree")) {
                model.recover_to_named_cut(&error);
                error_count += 1;
            }
        }
    }
    assert!(error_count > 40, "error_count={error_count}");
}

/// Changes a bit of the last block of the object, or undoes that.
fn flip_last_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn damage_in_one_of_two_copies_of_a_run_fails_no_recovery() {
    let mut model = Model::start_with_backup();
    model.run_for(2000);
    let vats = model.vats.clone();
    model.upload_object(2, |_| {});
    model.vats = vats;
    model.run_for(3000);
    let copy_paths = ["log/2/1/0/4", "log/2/1/0/5"].map(|path| model.directory.path().join(CLUSTER_ID).join(path));
    let expected = model.recover(RecoveryTarget::Latest).unwrap();
    flip_last_bit(&copy_paths[0]);
    assert_eq!(model.recover(RecoveryTarget::Latest), Ok(expected));
    flip_last_bit(&copy_paths[1]);
    model.expect_failure("cannot use log/2/1/0/4");
}

#[test]
fn a_plan_reads_the_second_copy_of_a_damaged_run_around_its_time() {
    let mut model = Model::start_with_backup();
    model.run_for(2000);
    let vats = model.vats.clone();
    model.upload_object(2, |_| {});
    model.vats = vats;
    model.run_for(3000);
    let copy_paths = ["log/2/1/0/4", "log/2/1/0/5"].map(|path| model.directory.path().join(CLUSTER_ID).join(path));
    let targets = [3700, 4000, 4400].map(|time_ms| RecoveryTarget::Time(convert_ms(time_ms)));
    flip_last_bit(&copy_paths[0]);
    targets.into_iter().for_each(|target| _ = model.recover(target).unwrap());
    flip_last_bit(&copy_paths[1]);
    for target in targets {
        let error = model.recover(target).unwrap_err();
        assert!(error.contains("cannot use log/2/1/0/4"), "{error}");
        model.recover_to_named_cut(&error);
    }
}

#[test]
fn the_cut_that_a_damaged_block_of_the_directory_names_is_restorable() {
    let mut model = Model::start_with_backup();
    model.run_for(1200);
    // The uploads of vat 2 lag, so the restorable point still rises after the damaged object.
    let next_id = model.next_ids.remove(&2).unwrap();
    model.run_for(1599);
    let turn = model.vats[1].entries.last().unwrap().clone();
    model.vats[0].entries.push(turn);
    model.next_ids.insert(2, next_id);
    model.run_for(3000);
    let path = model.directory.path().join(CLUSTER_ID).join("log/1/0/0/5");
    let mut bytes = fs::read(&path).unwrap();
    let offset = Index::decode(&bytes).unwrap().locate_blocks().next().unwrap().1.end - 1;
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(model.expect_failure("cannot use log/1/0/0/5") > convert_ms(3000));
}

#[test]
#[should_panic(expected = "then cannot use log/2/1/0/3")]
fn known_issue_the_cut_that_a_plan_names_is_restorable_despite_an_earlier_damaged_block() {
    let mut model = Model::start_with_backup();
    model.run_for(8000);
    let archive_path = model.directory.path().join(CLUSTER_ID);
    flip_last_bit(&archive_path.join("log/2/1/0/3"));
    fs::remove_file(archive_path.join("log/1/0/0/7")).unwrap();
    model.expect_failure("log/1/0/0/7 is missing; if no earlier object is damaged, the last restorable cut");
}

#[test]
fn a_missing_object_before_the_backup_is_an_error() {
    let mut model = Model::start();
    model.run_for(3500);
    model.take_backup();
    model.run_for(5000);
    fs::remove_file(model.directory.path().join(CLUSTER_ID).join("log/1/0/0/1")).unwrap();
    assert_eq!(model.expect_failure("log/1/0/0/1 is missing"), convert_ms(3500));
}

/// Nodes 1 and 3 report vat 2 as idle at `entry_index`. Node 2 reports it with `voters` in the next term.
fn report_idle_vat(model: &mut Model, entry_index: u64, voters: Option<[u32; 3]>) {
    model.run_with_reports(4000, |node, index| {
        let report = &mut index.reports[2].1;
        if node != 2 {
            report.as_mut().unwrap().role = ReplicaRole::Idle { entry_index };
        } else {
            let build_report = |voters: [u32; 3]| ReplicaReport {
                term: 2,
                role: ReplicaRole::Follower,
                voters: voters.into_iter().map(NodeId).collect(),
            };
            *report = voters.map(build_report);
            index.blocks.retain(|_| voters.is_none());
        }
    });
}

#[test]
fn former_voters_of_a_moved_vat_prove_nothing() {
    let mut model = Model::start_with_backup();
    model.run_for(2100);
    let entry_index = model.get_position(2).entry_index;
    model.upload_object(2, |index| {
        let report = index.reports[2].1.as_mut().unwrap();
        (report.term, report.role, report.voters) =
            (2, ReplicaRole::Follower, (2..=6).step_by(2).map(NodeId).collect());
    });
    report_idle_vat(&mut model, entry_index, Some([2, 4, 6]));
    assert!(model.recover(RecoveryTarget::Latest).unwrap().0 <= convert_ms(4600));
}

#[test]
fn a_replay_refutes_a_false_proof() {
    let mut model = Model::start_with_backup();
    model.run_for(2100);
    let entry_index = model.get_position(2).entry_index;
    report_idle_vat(&mut model, entry_index, None);
    assert!(model.expect_failure("entries of timeline=2 that the reports of its nodes deny") >= convert_ms(4600));
}

#[test]
fn an_entry_without_a_clock_refutes_no_proof() {
    let mut model = Model::start_with_backup();
    model.run_for(4000);
    let expected = model.recover(RecoveryTarget::Latest).unwrap();
    let entry = model.vats[1].entries[0].clone();
    // The entry directly follows the directory's proof, and no later report proves it.
    model.vats[0].entries.push(TestEntry { clock: Timestamp(0), ..entry });
    model.upload_object(1, |index| index.reports[0].1.as_mut().unwrap().role = ReplicaRole::Follower);
    assert!(model.recover(RecoveryTarget::Latest).unwrap() >= expected);
}

/// All nodes return to their state of `lost_ms` ago, and their next uploads follow `delay_ms` later.
fn roll_back_cluster(lost_ms: u64, delay_ms: u64) -> Model {
    let mut model = Model::start_with_backup();
    model.run_for(2000);
    let vats = model.vats.clone();
    model.run_for(lost_ms);
    (1..=3).for_each(|node| model.upload_object(node, |_| {}));
    model.vats = vats;
    model.next_ids.clear();
    model.run_for(delay_ms);
    (1..=3).for_each(|node| model.start_node(node));
    model
}

#[test]
fn a_recovery_fails_after_an_undetected_rollback_and_not_before_it() {
    // The new history is shorter than the abandoned one at its first upload, as long, and longer.
    for delay_ms in [100, 3000, 5000] {
        let mut model = roll_back_cluster(3000, delay_ms);
        model.time_ms += 1;
        (1..=3).for_each(|node| model.upload_object(node, |_| {}));
        let cut = model.expect_failure("old data directories");
        assert!((convert_ms(7499)..=convert_ms(7500)).contains(&cut), "delay_ms={delay_ms}, cut={cut:?}");
    }
}

#[test]
fn only_a_later_history_is_an_error() {
    let mut model = Model::start();
    (model.history, model.offset_ms) = (HistoryId(5), 0);
    model.run_for(2000);
    model.history = HistoryId(6);
    (1..=3).for_each(|node| model.start_node(node));
    model.run_for(1500);
    model.take_backup();
    for (history, is_later) in [(0, false), (5, false), (7, true)] {
        model.run_with_reports(2450, |node, index| {
            index.header.history = if node == 3 { HistoryId(history) } else { index.header.history };
        });
        model.upload_object(3, |index| index.header.history = HistoryId(history));
        assert_eq!(model.recover(RecoveryTarget::Latest).is_err(), is_later, "history={history}");
    }
}

#[test]
fn pruning_keeps_the_objects_after_a_rollback_that_has_lowered_the_clock() {
    let mut model = Model::start();
    model.offset_ms = HOUR_MS;
    model.run_for(2500);
    model.take_backup();
    (model.offset_ms, model.history) = (0, HistoryId(1));
    (1..=3).for_each(|node| model.start_node(node));
    model.run_for(300_000);
    let location = Location::Directory(model.directory.path().into());
    assert_eq!(block_on(prune_archive(&location, model.manifest.as_ref().unwrap())).unwrap(), 0);
    model.take_backup();
    assert_eq!(block_on(prune_archive(&location, model.manifest.as_ref().unwrap())).unwrap(), 3 * 256);
}

#[test]
fn a_location_that_ends_in_the_cluster_id_is_found_with_and_without_a_second_one() {
    let mut model = Model::start_with_backup();
    model.run_for(3000);
    let directory = TempDir::new().unwrap();
    let configured_path = directory.path().join(CLUSTER_ID);
    fs::rename(model.directory.path(), &configured_path).unwrap();
    for path in [configured_path.join(CLUSTER_ID), configured_path] {
        let (location, manifest) = (Location::Directory(path), model.manifest.as_ref().unwrap());
        assert!(block_on(Recovery::plan(&location, manifest, RecoveryTarget::Latest)).unwrap().time > convert_ms(4000));
    }
}
