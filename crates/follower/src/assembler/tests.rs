//! Follows random histories while they grow, and compares each page with what the generator knows.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::json;
use vatline_client::RecordCursor;
use vatline_model::{NodeId, admin::record::LeaderEnd};

use super::*;

const FIELD_COUNT: u32 = 6;

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Read,
    Write,
    Add,
}

struct Generated {
    clock: u64,
    root: u32,
    /// By vat, the field that it uses.
    accesses: BTreeMap<u32, (u32, Access)>,
    source: Option<u32>,
    /// The earlier transactions with which it conflicts, and the sender of a message.
    dependencies: Vec<usize>,
}

#[derive(Default)]
struct Vat {
    clock: u64,
    /// Each is a transaction, or the members of a batch.
    prepared: Vec<Vec<usize>>,
    /// The transaction of each turn.
    numbers: Vec<usize>,
    turns: Vec<RecordedTurn>,
    totals: [i64; FIELD_COUNT as usize],
}

/// The time of a transaction is its number. It is prepared in all participants at once, and each applies it at any later step.
struct History {
    random: SmallRng,
    vats: BTreeMap<u32, Vat>,
    transactions: Vec<Generated>,
}

impl Generated {
    fn conflicts_with(&self, accesses: &BTreeMap<u32, (u32, Access)>, vat: u32) -> bool {
        let pair = self.accesses.get(&vat).zip(accesses.get(&vat));
        pair.is_some_and(|(own, other)| own.0 == other.0 && (own.1 != other.1 || own.1 == Access::Write))
    }
}

impl History {
    fn choose_vat(&mut self) -> u32 {
        self.random.random_range(1..=self.vats.len() as u32)
    }

    fn run_step(&mut self) {
        let vat = self.choose_vat();
        match self.random.random_range(0..20) {
            // Small steps make equal clocks frequent, and large ones make turns overdue.
            0 => self.vats.get_mut(&vat).unwrap().clock += [1, OVERDUE_NANOSECONDS][self.random.random_range(0..2)],
            1..10 => self.prepare_transactions(vat),
            _ => self.apply_prepared(vat),
        }
    }

    fn prepare_transactions(&mut self, root: u32) {
        let is_batch = self.random.random_bool(0.1);
        let vats = Vec::from_iter((0..self.random.random_range(0..3)).map(|_| self.choose_vat()).chain([root]));
        let kinds =
            if is_batch { &[Access::Write][..] } else { &[Access::Read, Access::Write, Access::Add, Access::Add] };
        let mut choose_access = || (self.random.random_range(0..FIELD_COUNT), *kinds.choose(&mut self.random).unwrap());
        let accesses = BTreeMap::from_iter(vats.into_iter().map(|vat| (vat, choose_access())));
        let is_locked = |vat: &u32| {
            self.vats[vat]
                .prepared
                .iter()
                .flatten()
                .any(|number| self.transactions[*number].conflicts_with(&accesses, *vat))
        };
        if accesses.keys().any(is_locked) {
            return;
        }
        let source = Some(self.choose_vat()).filter(|_| !is_batch && self.random.random_bool(0.15));
        let sender = source.and_then(|source| self.vats[&source].numbers.last().copied());
        let source = sender.and(source);
        let clock = accesses.keys().chain(&source).map(|vat| self.vats[vat].clock + 1).max().unwrap();
        let numbers = Vec::from_iter((self.transactions.len()..).take(if is_batch { 3 } else { 1 }));
        for &number in &numbers {
            let is_dependency = |earlier: &usize| {
                accesses.keys().any(|vat| self.transactions[*earlier].conflicts_with(&accesses, *vat))
            };
            let dependencies = (0..number).filter(is_dependency).chain(sender).collect();
            self.transactions.push(Generated { clock, root, accesses: accesses.clone(), source, dependencies });
        }
        accesses.keys().for_each(|vat| self.vats.get_mut(vat).unwrap().prepared.push(numbers.clone()));
    }

    fn apply_prepared(&mut self, id: u32) {
        let vat = self.vats.get_mut(&id).unwrap();
        if vat.prepared.is_empty() {
            return;
        }
        for number in vat.prepared.remove(self.random.random_range(0..vat.prepared.len())) {
            let Generated { clock, root, ref accesses, source, .. } = self.transactions[number];
            let ((field, access), delta) = (accesses[&id], number as i64 + 1);
            let previous = vat.totals[field as usize];
            let value = if access == Access::Write { -delta } else { previous + delta };
            let change = json!({
                "timeline": id, "object": "", "class": null, "action": "set", "field": field.to_string(), "value": value,
                "previous": previous, "delta": (access == Access::Add).then_some(delta),
            });
            if access != Access::Read {
                vat.totals[field as usize] = value;
            }
            let turn = json!({
                "timeline": id, "index": vat.turns.len() + 1, "clock": clock, "timestamp": number, "root": root,
                "transaction": if accesses.len() > 1 { format!("0-{number}") } else { format!("0-{id}-{number}") },
                "participants": Vec::from_iter(accesses.keys().filter(|_| id == root)),
                "source": source.filter(|_| id == root),
                "changes": Vec::from_iter((access != Access::Read).then_some(change)),
            });
            vat.turns.push(serde_json::from_str(&turn.to_string()).unwrap());
            vat.numbers.push(number);
            vat.clock = vat.clock.max(clock);
        }
    }

    fn report_end(&self, timeline: TimelineId) -> LeaderEnd {
        let vat = &self.vats[&timeline.0];
        let starts = vat.prepared.iter().map(|numbers| Timestamp(numbers[0] as u64));
        LeaderEnd {
            timeline,
            leader: NodeId(1),
            term: 1,
            last_turn: TurnId { index: vat.turns.len() as u64, epoch: 0 },
            clock: Timestamp(vat.clock),
            pending_turn_count: 0,
            prepared_range: starts.clone().min().zip(starts.max()),
        }
    }
}

/// How often the seeds have reached the rare cases.
#[derive(Debug, Default)]
struct Coverage {
    passing_count: usize,
    interleaved_count: usize,
    oversized_count: usize,
    search_count: usize,
    watermark_count: usize,
    delayed_count: usize,
}

struct Run {
    history: History,
    selection: Selection,
    assembler: Assembler,
    positions: Positions,
    ends: Ends,
    lost_vat: Option<TimelineId>,
    max_group_bytes: usize,
    /// By transaction, the vats whose turn is before the cursor.
    returned: BTreeMap<usize, BTreeSet<u32>>,
    /// The transactions that have a turn before the first cursor.
    skipped: BTreeSet<usize>,
    totals: BTreeMap<(u32, String), i64>,
}

impl Run {
    fn list_followed(&self, vats: impl Iterator<Item = u32>) -> BTreeSet<u32> {
        vats.filter(|vat| self.selection.follows(TimelineId(*vat))).collect()
    }

    fn is_returned(&self, number: usize) -> bool {
        let expected = self.list_followed(self.history.transactions[number].accesses.keys().copied());
        expected.is_empty() || self.returned.get(&number) == Some(&expected)
    }

    /// The history continues between the replies of two leaders.
    fn poll_ends(&mut self, vats: impl IntoIterator<Item = TimelineId>, step_count: usize) {
        self.ends.start_poll();
        for vat in vats.into_iter().filter(|vat| Some(*vat) != self.lost_vat) {
            self.ends.record_end(self.history.report_end(vat), true);
            (0..step_count).for_each(|_| self.history.run_step());
        }
    }

    /// Does what `Follower::run_step` does, while the history runs `step_count` steps after each reply.
    fn read_page(&mut self, step_count: usize, coverage: &mut Coverage) -> usize {
        let vats = Vec::from_iter(self.list_followed(self.history.vats.keys().copied()).into_iter().map(TimelineId));
        let (time, lost_vat) = (Timestamp(self.history.transactions.len() as u64), self.lost_vat);
        self.poll_ends(vats.clone(), step_count);
        if lost_vat.is_none() {
            self.ends.extend_watermark(time, vats.iter().copied()).is_covered = true;
        }
        let create_backlog = |&timeline| Backlog { timeline, last_index: self.ends.get_last_index(timeline) };
        let mut backlogs = Vec::from_iter(vats.iter().map(create_backlog));
        let (mut page, mut has_read_turns) = (PageBuilder::new(self.history.random.random_range(1..60), false), true);
        let (max_group_bytes, mut is_oversized) = (self.max_group_bytes, false);
        loop {
            let Self { history, selection, assembler, positions, ends, .. } = self;
            let is_available = &|vat| Some(vat) != lost_vat;
            let context = &mut Context { selection, positions, ends, page: &mut page, is_available, max_group_bytes };
            let needs = assembler.assemble_page(context, &mut backlogs, history.random.random());
            is_oversized |= needs.oversized_group_vat.is_some();
            if context.page.is_full || is_oversized {
                break;
            }
            for &vat in &needs.reads {
                let unread =
                    assembler.get_read_index(context.positions, vat) as usize..ends.get_last_index(vat) as usize;
                assert!(!unread.is_empty());
                let turns = history.vats[&vat.0].turns[unread].iter().take(history.random.random_range(1..9));
                assembler.add_turns(context, turns.cloned().collect(), &EpochEnds::default());
            }
            for (vat, searches) in assembler.list_searches(context, &needs.searches) {
                for Search { number, name, from_index, .. } in searches {
                    let turns = &history.vats[&vat.0].turns;
                    let found = turns[from_index as usize - 1..].iter().find(|turn| turn.transaction == name);
                    assembler.finish_search(
                        selection,
                        vat,
                        number,
                        found.map(|turn| &turn.participants[..]).ok_or(turns.len() as u64),
                    );
                    coverage.search_count += 1;
                }
            }
            if !needs.reads.is_empty() || !needs.searches.is_empty() {
                has_read_turns = true;
            } else if std::mem::take(&mut has_read_turns) && !needs.ends.is_empty() {
                self.poll_ends(needs.ends, step_count);
            } else {
                break;
            }
        }
        self.check_page(&page.turns, coverage);
        if is_oversized {
            // As the error advises.
            self.selection.has_index_order = false;
            self.restart_follower();
            coverage.oversized_count += 1;
            return page.turns.len() + self.read_page(step_count, coverage);
        }
        coverage.passing_count += self.positions.cursor.ahead.len();
        if let Some(time) = self.ends.take_complete_time(&self.positions) {
            assert_eq!((0..time.0 as usize).find(|number| !self.is_returned(*number)), None, "complete_until={time:?}");
            coverage.watermark_count += 1;
        }
        page.turns.len()
    }

    fn check_page(&mut self, page: &[RecordedTurn], coverage: &mut Coverage) {
        let has_index_order = self.selection.has_index_order;
        for turns in page.chunk_by(|first, second| first.transaction == second.transaction) {
            let number = turns[0].timestamp.0 as usize;
            for turn in turns {
                assert!(self.returned.entry(number).or_default().insert(turn.timeline.0), "repeated: {turn:?}");
                let previous = self.history.vats[&turn.timeline.0].numbers[..turn.index as usize - 1].last();
                let has_turn = |number| self.returned.get(number).is_some_and(|vats| vats.contains(&turn.timeline.0));
                assert!(!has_index_order || previous.is_none_or(has_turn), "it precedes an earlier turn: {turn:?}");
                assert!(
                    has_index_order || turn.timeline != turn.root || turn.timeline == turns[0].timeline,
                    "the root is not first: {turns:?}"
                );
                for Change { field, value, previous, .. } in &turn.changes {
                    let [value, previous] =
                        [value, previous].map(|total| total.as_ref().unwrap().get().parse().unwrap());
                    let total = self.totals.insert((turn.timeline.0, field.clone().unwrap()), value);
                    assert!(total.is_none_or(|total| total == previous), "total={total:?} precedes {turn:?}");
                }
            }
            let is_interleaved = !self.skipped.contains(&number) && !self.is_returned(number);
            assert!(has_index_order || !is_interleaved, "not adjacent: {turns:?}");
            coverage.interleaved_count += usize::from(is_interleaved);
            let transaction = &self.history.transactions[number];
            let is_missing = |&&dependency: &&usize| {
                // A follower of some vats knows nothing of a conflict or a message in the others.
                let conflicts = |turn: &RecordedTurn| {
                    self.history.transactions[dependency].conflicts_with(&transaction.accesses, turn.timeline.0)
                };
                let source = transaction.source.filter(|_| {
                    turns.iter().any(|turn| turn.timeline == turn.root)
                        && transaction.dependencies.last() == Some(&dependency)
                });
                let vats = turns.iter().filter(|turn| conflicts(turn)).map(|turn| turn.timeline.0).chain(source);
                !self.list_followed(vats).is_subset(self.returned.get(&dependency).unwrap_or(&BTreeSet::new()))
            };
            assert_eq!(transaction.dependencies.iter().find(is_missing), None, "number={number} precedes a dependency");
        }
        for number in page.iter().map(|turn| turn.timestamp.0 as usize) {
            assert!(self.skipped.contains(&number) || self.is_returned(number), "number={number} is split");
        }
    }

    /// Keeps only the cursor.
    fn restart_follower(&mut self) {
        let text = serde_json::to_string(&self.positions.to_cursor()).unwrap();
        self.positions = Positions::new(serde_json::from_str(&text).unwrap());
        (self.assembler, self.ends) = Default::default();
    }

    /// Returns the transactions that use `lost_vat`, or follow one of the results in a vat or through a message.
    fn list_dependents(&self, lost_vat: u32) -> BTreeSet<usize> {
        let (mut dependents, mut blocked_vats) = (BTreeSet::new(), BTreeSet::from([lost_vat]));
        loop {
            let count = dependents.len();
            for (&id, vat) in &self.history.vats {
                let is_dependent = |number: &usize| {
                    let Generated { accesses, source, .. } = &self.history.transactions[*number];
                    let uses_lost_vat =
                        accesses.contains_key(&lost_vat) || source.is_some_and(|vat| blocked_vats.contains(&vat));
                    !self.is_returned(*number) && (uses_lost_vat || dependents.contains(number))
                };
                if let Some(offset) = vat.numbers.iter().position(is_dependent) {
                    dependents.extend(&vat.numbers[offset..]);
                    blocked_vats.insert(id);
                }
            }
            if dependents.len() == count {
                return dependents;
            }
        }
    }

    fn finish_history(&mut self, coverage: &mut Coverage) {
        while let Some(vat) = self.history.vats.iter().find(|(_, vat)| !vat.prepared.is_empty()).map(|(id, _)| *id) {
            self.history.apply_prepared(vat);
        }
        // A page can be empty because a split transaction needs a further poll, which `Follower` then makes.
        while self.read_page(0, coverage) > 0 || self.read_page(0, coverage) > 0 {}
    }
}

fn run_seed(seed: u64, coverage: &mut Coverage) {
    let mut random = SmallRng::seed_from_u64(seed);
    let vat_count = random.random_range(2..12);
    let vats = (1..=vat_count).map(|id| (id, Vat::default())).collect();
    let mut history = History { random: SmallRng::from_rng(&mut random), vats, transactions: Vec::new() };
    (0..random.random_range(0..400)).for_each(|_| history.run_step());
    let listed = (1..=vat_count).filter(|vat| *vat <= 2 || random.random_bool(0.5)).map(TimelineId).collect();
    let selection = Selection {
        timelines: seed.is_multiple_of(3).then_some(listed),
        classes: None,
        has_whole_transactions: true,
        has_index_order: !seed.is_multiple_of(5),
    };
    // Release 0.5.0 could leave a cursor at any positions.
    let (mut cursor, mut returned) = (RecordCursor::default(), BTreeMap::<_, BTreeSet<_>>::new());
    for (&id, vat) in history.vats.iter().filter(|(id, _)| seed % 4 == 1 && selection.follows(TimelineId(**id))) {
        let position = random.random_range(0..=vat.numbers.len());
        cursor.positions.insert(TimelineId(id), position as u64);
        vat.numbers[..position].iter().for_each(|number| _ = returned.entry(*number).or_default().insert(id));
    }
    let (skipped, positions) = (returned.keys().copied().collect(), Positions::new(cursor));
    let (assembler, ends, totals) = Default::default();
    let max_group_bytes = if seed % 5 == 1 { 5000 } else { usize::MAX };
    let mut run = Run {
        history,
        selection,
        assembler,
        positions,
        ends,
        lost_vat: None,
        max_group_bytes,
        returned,
        skipped,
        totals,
    };
    for _ in 0..16 {
        run.read_page(*[0, 0, 1, 1, 2, 15].choose(&mut random).unwrap(), coverage);
        if random.random_bool(0.3) {
            // The default must continue from a cursor with `ahead`.
            run.selection.has_index_order ^= seed.is_multiple_of(10);
            run.restart_follower();
        }
    }
    if run.selection.timelines.is_none() && run.skipped.is_empty() {
        let lost_vat = run.history.choose_vat();
        run.lost_vat = Some(TimelineId(lost_vat));
        run.finish_history(coverage);
        let (dependents, numbers) = (run.list_dependents(lost_vat), 0..run.history.transactions.len());
        let delayed = BTreeSet::from_iter(numbers.filter(|number| !run.is_returned(*number)));
        assert!(delayed.is_subset(&dependents), "delayed={delayed:?}, dependents={dependents:?}");
        coverage.delayed_count += delayed.len();
        run.lost_vat = None;
    }
    run.finish_history(coverage);
    assert_eq!((0..run.history.transactions.len()).find(|number| !run.is_returned(*number)), None);
    assert!(run.positions.cursor.ahead.is_empty() && run.assembler.transactions.is_empty());
    assert_eq!(run.assembler.byte_count, 0);
}

#[test]
fn pages_of_random_histories_have_whole_transactions_in_the_order_of_their_indexes_and_dependencies() {
    let mut coverage = Coverage::default();
    for seed in 0..std::env::var("VATLINE_SEED_COUNT").map_or(800, |count| count.parse().unwrap()) {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run_seed(seed, &mut coverage)));
        assert!(result.is_ok(), "seed={seed}");
    }
    let Coverage { passing_count, interleaved_count, oversized_count, search_count, watermark_count, delayed_count } =
        coverage;
    assert!(
        [passing_count, interleaved_count, oversized_count, search_count, watermark_count, delayed_count]
            .iter()
            .all(|count| *count > 100),
        "{coverage:?}"
    );
}
