//! Joins the turns of several timelines into transactions, and orders those. It does no I/O, and returns what it [`Needs`].
//!
//! A transaction is returned when each of its turns is the **head** of its timeline: the first that has not been returned. A
//! message also waits for the turns of its source that have a lower clock, since one of them has sent it.
//!
//! Timelines apply independent transactions in different orders, so heads can wait for each other. Such a cycle is returned
//! in one page, by [`groups`]. Overlapping cycles have no bound, so a follower can waive [`Selection::has_index_order`]. A
//! transaction has a higher clock than those that it depends on, or the same within a batch of a stream. So the lowest clock of
//! a cycle then **passes** the earlier turns with higher ones.
//!
//! A cursor can have split a transaction, if it is from release 0.5.0 or an application has changed it. The rest of that
//! transaction is returned once a settled poll shows that the other turns are not after the cursor.

mod groups;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_model::{
    TimelineId, TimelineSet, Timestamp,
    admin::record::{Change, EpochEnds, RecordedTurn, TurnId},
};

use self::queue::{Slot, TurnQueue};
use crate::{
    Selection,
    ends::Ends,
    page::{PageBuilder, estimate_turn_bytes},
    positions::Positions,
};

/// How many timelines are read at a time.
pub const MAX_READ_COUNT: usize = 32;
/// A turn is searched for if its timeline has been read this far beyond its clock. That bounds the turns in memory.
const OVERDUE_NANOSECONDS: u64 = 250_000_000;

pub type TransactionNumber = u64;

/// A timeline whose turns up to `last_index` are to be returned.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub timeline: TimelineId,
    pub last_index: u64,
}

/// The timelines on which the backlogs wait.
#[derive(Default)]
pub struct Needs {
    /// For [`Assembler::add_turns`].
    pub reads: BTreeSet<TimelineId>,
    /// For [`Assembler::list_searches`].
    pub searches: BTreeSet<TimelineId>,
    /// For a confirmed poll.
    pub ends: BTreeSet<TimelineId>,
    /// One that is not in the other sets, because it is not available.
    pub unavailable_vat: Option<TimelineId>,
    /// One that is not read, because the group that waits for it exceeds [`Context::max_group_bytes`].
    pub oversized_group_vat: Option<TimelineId>,
}

#[derive(Clone, Copy)]
enum Need {
    Read(TimelineId),
    Search(TimelineId),
    End(TimelineId),
}

pub struct Context<'a> {
    pub selection: &'a Selection,
    pub positions: &'a mut Positions,
    pub ends: &'a Ends,
    pub page: &'a mut PageBuilder,
    pub is_available: &'a dyn Fn(TimelineId) -> bool,
    pub max_group_bytes: usize,
}

/// The question whether a timeline has a turn of a transaction from `from_index` on.
pub struct Search {
    pub number: TransactionNumber,
    pub name: String,
    pub time: Timestamp,
    pub from_index: u64,
}

/// One that has a pending turn in a queue.
struct Transaction {
    /// [`RecordedTurn::transaction`], if it can have further turns.
    name: Option<String>,
    clock: Timestamp,
    time: Timestamp,
    root: TimelineId,
    /// The followed timeline that has sent it as a message.
    source: Option<TimelineId>,
    /// It had committed before all later polls.
    poll_number: u64,
    indexes: BTreeMap<TimelineId, u64>,
    /// The followed ones. `None` until the root's turn has named them, or is known not to be after the cursor.
    participants: Option<Vec<TimelineId>>,
    is_root_absent: bool,
    /// It waits for none of this many `participants`.
    ready_count: usize,
    /// The index up to which a search has found no turn. `None` if it has found one.
    searched_indexes: BTreeMap<TimelineId, Option<u64>>,
}

/// Where a timeline has the turn of a transaction.
enum Location {
    Queued(u64),
    /// After the queue, if anywhere.
    Unread,
    /// Not after the cursor.
    Absent,
}

enum Wait {
    Head(TimelineId),
    Need(Need),
}

impl From<Need> for Wait {
    fn from(need: Need) -> Self {
        Self::Need(need)
    }
}

#[derive(Default)]
pub struct Assembler {
    queues: FxHashMap<TimelineId, TurnQueue>,
    transactions: FxHashMap<TransactionNumber, Transaction>,
    numbers_by_name: HashMap<String, TransactionNumber>,
    next_number: TransactionNumber,
    /// The size of the turns in `queues`.
    pub byte_count: usize,
    /// A moving average of the size of a turn.
    pub typical_turn_bytes: usize,
}

impl Needs {
    fn add(&mut self, need: Need, context: &Context) {
        let (vat, vats) = match need {
            Need::Read(vat) => (vat, &mut self.reads),
            Need::Search(vat) => (vat, &mut self.searches),
            Need::End(vat) => (vat, &mut self.ends),
        };
        if (context.is_available)(vat) {
            vats.insert(vat);
        } else {
            self.unavailable_vat.get_or_insert(vat);
        }
    }

    fn is_full(&self) -> bool {
        self.reads.len() + self.searches.len() >= MAX_READ_COUNT
    }
}

impl Assembler {
    pub fn get_last_queued_turn(&self, vat: TimelineId) -> Option<TurnId> {
        Some(self.queues.get(&vat)?.slots.back()?.id)
    }

    pub fn get_read_index(&self, positions: &Positions, vat: TimelineId) -> u64 {
        self.get_last_queued_turn(vat).map_or_else(|| positions.get_position(vat), |turn| turn.index)
    }

    pub fn remove_empty_queues(&mut self) {
        self.queues.retain(|_, queue| !queue.slots.is_empty());
    }

    /// `turns` must follow [`Self::get_read_index`] of their timeline, and be in `epoch_ends`.
    pub fn add_turns(&mut self, context: &Context, turns: Vec<RecordedTurn>, epoch_ends: &EpochEnds) {
        for turn in turns {
            let (vat, id, byte_count) = (turn.timeline, epoch_ends.get_turn(turn.index), estimate_turn_bytes(&turn));
            let is_returned = context.positions.get_ahead_indexes(vat).contains(&turn.index);
            let number = (!is_returned).then(|| self.register_turn(context, &turn));
            let queue = self.queues.entry(vat).or_default();
            queue.max_clock = queue.max_clock.max(turn.clock);
            queue.slots.push_back(Slot::new(id, turn, number, byte_count));
            self.byte_count += byte_count;
            self.typical_turn_bytes = (self.typical_turn_bytes * 255 + byte_count) / 256;
        }
    }

    fn register_turn(&mut self, context: &Context, turn: &RecordedTurn) -> TransactionNumber {
        let selection = context.selection;
        let name = (selection.joins_turns() && turn.can_have_other_turns()).then_some(&turn.transaction);
        self.next_number += 1;
        let number =
            name.map_or(self.next_number, |name| *self.numbers_by_name.entry(name.clone()).or_insert(self.next_number));
        let transaction = self.transactions.entry(number).or_insert_with(|| Transaction {
            name: name.cloned(),
            clock: turn.clock,
            time: turn.timestamp,
            root: turn.root,
            source: None,
            poll_number: context.ends.poll_number,
            indexes: BTreeMap::new(),
            participants: name.is_none().then(|| vec![turn.timeline]),
            is_root_absent: false,
            ready_count: 0,
            searched_indexes: BTreeMap::new(),
        });
        transaction.indexes.insert(turn.timeline, turn.index);
        if transaction.is_root_absent {
            transaction.participants.get_or_insert_default().push(turn.timeline);
        } else if turn.timeline == turn.root {
            transaction.participants.get_or_insert_with(|| selection.select_followed(&turn.participants));
            let is_awaited = |source: &_| selection.joins_turns() && *source != turn.root && selection.follows(*source);
            transaction.source = turn.source.filter(is_awaited);
        }
        number
    }

    /// Moves the transactions of `backlogs` to the page, with those that precede them. It removes the finished backlogs.
    /// Unless `reads_ahead`, a timeline on which no other waits is read only if nothing else is.
    pub fn assemble_page(&mut self, context: &mut Context, backlogs: &mut Vec<Backlog>, reads_ahead: bool) -> Needs {
        let (mut needs, mut blocked_vats) = (Needs::default(), FxHashSet::default());
        backlogs.retain(|&backlog| {
            context.page.is_full
                || needs.is_full()
                || (!reads_ahead && !needs.reads.is_empty() && self.get_head(backlog.timeline).is_none())
                || !self.advance_backlog(context, backlog, &mut needs, &mut blocked_vats)
        });
        if context.selection.timelines.is_some() {
            // Each head would otherwise wait for its own search.
            for transaction in self.transactions.values().filter(|transaction| transaction.participants.is_none()) {
                if !needs.is_full()
                    && !context.selection.follows(transaction.root)
                    && let Err(need) = self.locate_turn(context, transaction, transaction.root)
                {
                    needs.add(need, context);
                }
            }
        }
        needs
    }

    /// Follows the waits from the head of `backlog` in depth. Returns true if it has finished the backlog.
    fn advance_backlog(
        &mut self,
        context: &mut Context,
        Backlog { timeline, last_index }: Backlog,
        needs: &mut Needs,
        blocked_vats: &mut FxHashSet<TimelineId>,
    ) -> bool {
        // The head of each waits for the next.
        let (mut path, mut path_vats) = (Vec::new(), TimelineSet::default());
        while context.positions.get_position(timeline) < last_index {
            if path.is_empty() {
                path.push(timeline);
                path_vats.insert(timeline);
            }
            let vat = path[path.len() - 1];
            if context.page.is_full || blocked_vats.contains(&vat) {
                blocked_vats.extend(path);
                return false;
            }
            let result = match self.find_ready_head(context, vat) {
                Ok(number) => {
                    path.pop();
                    path_vats.remove(vat);
                    Ok(vec![number])
                }
                Err(Wait::Need(need)) => Err(need),
                Err(Wait::Head(next)) if path_vats.insert(next) => {
                    path.push(next);
                    continue;
                }
                Err(Wait::Head(next)) => {
                    let heads = path.iter().skip_while(|vat| **vat != next).filter_map(|vat| self.get_head(*vat));
                    let (number, _) = heads.min_by_key(|(_, clock)| *clock).expect("a cycle has a head");
                    if context.selection.has_index_order {
                        if !self.return_groups(context, number, needs, blocked_vats) {
                            blocked_vats.extend(path);
                            return false;
                        }
                        (path, path_vats) = Default::default();
                        continue;
                    }
                    let group = self.find_passing_group(context, number);
                    group.inspect(|_| (path, path_vats) = Default::default())
                }
            };
            match result {
                Ok(group) => self.return_passing_group(context, group),
                Err(need) => {
                    needs.add(need, context);
                    let waiter = path.iter().rev().find_map(|vat| self.get_head(*vat));
                    waiter.inspect(|(number, _)| self.prefetch_participants(context, *number, needs));
                    blocked_vats.extend(path);
                    return false;
                }
            }
        }
        true
    }

    fn prefetch_participants(&self, context: &Context, number: TransactionNumber, needs: &mut Needs) {
        let transaction = &self.transactions[&number];
        for &vat in transaction.participants.iter().flatten().skip(transaction.ready_count) {
            match self.locate_turn(context, transaction, vat) {
                _ if needs.is_full() => return,
                Ok(Location::Unread) if self.get_head(vat).is_none() => needs.add(Need::Read(vat), context),
                Ok(_) => {}
                Err(need) => needs.add(need, context),
            }
        }
    }

    fn get_head(&self, vat: TimelineId) -> Option<(TransactionNumber, Timestamp)> {
        let slot = self.queues.get(&vat)?.slots.front()?;
        Some((slot.pending.as_ref()?.0, slot.clock))
    }

    fn get_max_clock(&self, vat: TimelineId) -> Timestamp {
        self.queues.get(&vat).map(|queue| queue.max_clock).unwrap_or_default()
    }

    fn request_turns(&self, context: &Context, vat: TimelineId) -> Need {
        let has_unread_turns = self.get_read_index(context.positions, vat) < context.ends.get_last_index(vat);
        if has_unread_turns { Need::Read(vat) } else { Need::End(vat) }
    }

    /// Returns the index up to which `vat` is known to have no unread turn of `transaction`, unless a search has found one.
    fn get_searched_index(&self, context: &Context, transaction: &Transaction, vat: TimelineId) -> Option<u64> {
        let read_index = if context.selection.follows(vat) { self.get_read_index(context.positions, vat) } else { 0 };
        Some(read_index.max(*transaction.searched_indexes.get(&vat).unwrap_or(&Some(0)).as_ref()?))
    }

    fn locate_turn(&self, context: &Context, transaction: &Transaction, vat: TimelineId) -> Result<Location, Need> {
        if let Some(&index) = transaction.indexes.get(&vat) {
            // The totals of its counters depend on the later turns that have been returned.
            if self.get_read_index(context.positions, vat) < context.positions.get_last_returned_index(vat) {
                return Err(self.request_turns(context, vat));
            }
            return Ok(Location::Queued(index));
        }
        let Some(end) = context.ends.by_vat.get(&vat) else { return Err(Need::End(vat)) };
        let Some(searched_index) = self.get_searched_index(context, transaction, vat) else {
            let need = self.request_turns(context, vat);
            return if matches!(need, Need::Read(_)) { Ok(Location::Unread) } else { Err(need) };
        };
        let is_overdue = self.get_max_clock(vat).0 > transaction.clock.0.saturating_add(OVERDUE_NANOSECONDS);
        if end.settled_poll > transaction.poll_number && searched_index >= end.settled_index {
            Ok(Location::Absent)
        } else if searched_index >= end.report.last_turn.index {
            Err(Need::End(vat))
        } else if is_overdue || !context.selection.follows(vat) {
            Err(Need::Search(vat))
        } else {
            Ok(Location::Unread)
        }
    }

    /// Returns false while the root's turn is unread.
    fn find_participants(&mut self, context: &Context, number: TransactionNumber) -> Result<bool, Need> {
        let transaction = &self.transactions[&number];
        if transaction.participants.is_none() {
            if !matches!(self.locate_turn(context, transaction, transaction.root)?, Location::Absent) {
                return Ok(false);
            }
            let transaction = self.transactions.get_mut(&number).expect("it has just been read");
            transaction.participants = Some(transaction.indexes.keys().copied().collect());
            transaction.is_root_absent = true;
        }
        Ok(true)
    }

    /// Returns the source of a message, if its head can precede the sending turn.
    ///
    /// The source had applied all turns up to that one when it shipped the message, so the handler's clock is above theirs.
    fn find_awaited_source(&self, context: &Context, transaction: &Transaction) -> Result<Option<TimelineId>, Need> {
        let Some(source) = transaction.source else { return Ok(None) };
        if let Some((_, clock)) = self.get_head(source) {
            return Ok((clock < transaction.clock).then_some(source));
        }
        self.find_source_need(context, transaction, source).map_or(Ok(None), Err)
    }

    /// Returns a need if an unread turn of `source` can have sent the message `transaction`.
    fn find_source_need(&self, context: &Context, transaction: &Transaction, source: TimelineId) -> Option<Need> {
        let is_confirmed =
            context.ends.by_vat.get(&source).is_some_and(|end| end.confirmed_poll > transaction.poll_number);
        match self.request_turns(context, source) {
            _ if self.get_max_clock(source) >= transaction.clock => None,
            Need::End(_) if is_confirmed => None,
            need => Some(need),
        }
    }

    fn find_ready_head(&mut self, context: &Context, vat: TimelineId) -> Result<TransactionNumber, Wait> {
        let (number, _) = self.get_head(vat).ok_or_else(|| self.request_turns(context, vat))?;
        if !self.find_participants(context, number)? {
            return Err(Wait::Head(self.transactions[&number].root));
        }
        loop {
            let transaction = &self.transactions[&number];
            let participants = transaction.participants.as_deref().unwrap_or_default();
            let Some(&participant) = participants.get(transaction.ready_count) else {
                return self.find_awaited_source(context, transaction)?.map_or(Ok(number), |vat| Err(Wait::Head(vat)));
            };
            let is_head = self.get_head(participant).is_some_and(|(head, _)| head == number);
            if !matches!(self.locate_turn(context, transaction, participant)?, Location::Absent) && !is_head {
                return Err(Wait::Head(participant));
            }
            self.transactions.get_mut(&number).expect("it has just been read").ready_count += 1;
        }
    }

    /// Returns transactions with one clock, at most that of `number`, whose other earlier turns all have higher clocks.
    fn find_passing_group(
        &mut self,
        context: &Context,
        number: TransactionNumber,
    ) -> Result<Vec<TransactionNumber>, Need> {
        let (mut group, mut checked_count) = (vec![number], 0);
        while let Some(&member) = group.get(checked_count) {
            let has_participants = self.find_participants(context, member)?;
            let (transaction, mut need, mut predecessors) = (&self.transactions[&member], None, Vec::new());
            let root = (!has_participants).then_some(&transaction.root);
            for &vat in transaction.participants.iter().flatten().chain(root) {
                let index = match self.locate_turn(context, transaction, vat)? {
                    Location::Queued(index) => index,
                    Location::Absent => continue,
                    Location::Unread => {
                        need = Some(Need::Read(vat));
                        u64::MAX
                    }
                };
                let earlier = self.queues.get(&vat).into_iter().flat_map(|queue| queue.iter_pending(index));
                let earlier = earlier.map(|(number, turn)| (*number, turn.clock));
                predecessors.extend(earlier.filter(|(_, clock)| *clock <= transaction.clock));
            }
            predecessors.extend(self.find_awaited_source(context, transaction)?.and_then(|vat| self.get_head(vat)));
            match predecessors.iter().min_by_key(|(_, clock)| *clock) {
                Some(&(lowest, clock)) if clock < transaction.clock => (group, checked_count) = (vec![lowest], 0),
                _ => {
                    need.map_or(Ok(()), Err)?;
                    for (predecessor, _) in predecessors {
                        if !group.contains(&predecessor) {
                            group.push(predecessor);
                        }
                    }
                    checked_count += 1;
                }
            }
        }
        Ok(group)
    }

    /// Returns true if a turn of `number` follows a pending one with the same clock, and `is_awaited` holds for the two.
    fn follows_same_clock(
        &self,
        number: TransactionNumber,
        is_awaited: fn(&RecordedTurn, &RecordedTurn) -> bool,
    ) -> bool {
        self.transactions[&number].indexes.iter().any(|(vat, &index)| {
            let (queue, turn) = (&self.queues[vat], self.queues[vat].get_turn(index));
            queue.iter_pending(index).any(|(_, earlier)| earlier.clock == turn.clock && is_awaited(earlier, turn))
        })
    }

    /// A group is not divided between pages. It has a cycle only if independent transactions have the same clock by chance.
    fn return_passing_group(&mut self, context: &mut Context, mut group: Vec<TransactionNumber>) {
        if !context.page.reserve_turns(group.iter().map(|number| self.transactions[number].indexes.len()).sum()) {
            return;
        }
        while group.len() > 1 {
            let find_first =
                |is_awaited| group.iter().rposition(|number| !self.follows_same_clock(*number, is_awaited));
            let index = find_first(|_, _| true).or_else(|| find_first(have_conflicting_changes)).unwrap_or(0);
            self.return_transaction(context, group.remove(index));
        }
        self.return_transaction(context, group[0]);
    }

    fn return_transaction(&mut self, context: &mut Context, number: TransactionNumber) {
        let Transaction { root, indexes, .. } = self.remove_transaction(number);
        let mut turns =
            Vec::from_iter(indexes.into_iter().map(|(vat, index)| (number, self.take_turn(context, vat, index))));
        turns.sort_by_key(|(_, turn)| turn.timeline != root);
        context.page.add_transactions(turns);
    }

    fn remove_transaction(&mut self, number: TransactionNumber) -> Transaction {
        let transaction = self.transactions.remove(&number).expect("it is pending");
        transaction.name.as_ref().and_then(|name| self.numbers_by_name.remove(name));
        transaction
    }

    /// Removes the turn `index` from the queue of `vat`, and advances the cursor.
    fn take_turn(&mut self, context: &mut Context, vat: TimelineId, index: u64) -> RecordedTurn {
        let queue = self.queues.get_mut(&vat).expect("a pending turn is in a queue");
        let (id, turn) = queue.take_turn(index, context.positions.get_ahead_indexes(vat));
        self.byte_count -= queue.pop_returned();
        context.positions.mark_returned(vat, id);
        turn
    }

    /// Returns what is to be searched for in the timelines `vats`.
    pub fn list_searches(&self, context: &Context, vats: &BTreeSet<TimelineId>) -> BTreeMap<TimelineId, Vec<Search>> {
        let mut searches = BTreeMap::<_, Vec<_>>::new();
        for (&number, transaction) in &self.transactions {
            let Some(name) = &transaction.name else { continue };
            let participants = transaction.participants.as_deref().unwrap_or(std::slice::from_ref(&transaction.root));
            for &vat in participants.iter().filter(|vat| vats.contains(vat)) {
                if let Err(Need::Search(_)) = self.locate_turn(context, transaction, vat) {
                    let from_index = self.get_searched_index(context, transaction, vat).unwrap_or(0) + 1;
                    let search = Search { number, name: name.clone(), time: transaction.time, from_index };
                    searches.entry(vat).or_default().push(search);
                }
            }
        }
        searches
    }

    /// `result` has the participants that the found turn names, or else the last index that was searched.
    pub fn finish_search(
        &mut self,
        selection: &Selection,
        vat: TimelineId,
        number: TransactionNumber,
        result: Result<&[TimelineId], u64>,
    ) {
        let transaction = self.transactions.get_mut(&number).expect("none is returned during a search");
        transaction.searched_indexes.insert(vat, result.err());
        if let Ok(participants) = result
            && !selection.follows(vat)
        {
            transaction.participants = Some(selection.select_followed(participants));
        }
    }
}

fn have_conflicting_changes(first: &RecordedTurn, second: &RecordedTurn) -> bool {
    let is_conflict = |change: &Change, other: &Change| {
        let is_same_field = change.field == other.field || change.field.is_none() || other.field.is_none();
        change.object == other.object && is_same_field && change.delta.and(other.delta).is_none()
    };
    first.changes.iter().any(|change| second.changes.iter().any(|other| is_conflict(change, other)))
}
