//! Returns the transactions of a cycle together, so that each timeline's turns stay in the order of their indexes.
//!
//! A transaction has an edge to that of the previous pending turn in each of its timelines, and a message has one to the last
//! turn that can have sent it. A **group** is a strongly connected component of that graph: the smallest set that a page can
//! have without splitting a transaction or skipping a turn. Tarjan's algorithm finds each after those that precede it.

use std::{cmp::Reverse, collections::BinaryHeap};

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_model::TimelineId;

use super::{Assembler, Context, Location, Need, Needs, TransactionNumber};

/// A visited transaction whose group has not been returned.
struct Visit {
    number: TransactionNumber,
    /// The edges that have not been followed.
    predecessors: Vec<TransactionNumber>,
    /// What must be known before it has all its edges.
    needs: Vec<Need>,
    /// The lowest offset in the stack of visits that it reaches.
    lowest_offset: usize,
}

impl Assembler {
    /// Returns the groups up to that of `start`, and then true. It stops at a full page, or at a group that has `needs`. Then
    /// it adds the timelines whose heads wait for that group to `blocked_vats`.
    pub(super) fn return_groups(
        &mut self,
        context: &mut Context,
        start: TransactionNumber,
        needs: &mut Needs,
        blocked_vats: &mut FxHashSet<TimelineId>,
    ) -> bool {
        let mut visits = vec![self.visit_transaction(context, start, 0)];
        let (mut offsets, mut path) = (FxHashMap::from_iter([(start, 0)]), vec![0]);
        while let Some(&offset) = path.last() {
            if let Some(number) = visits[offset].predecessors.pop() {
                if !self.transactions.contains_key(&number) {
                    continue;
                } else if let Some(&visited_offset) = offsets.get(&number) {
                    visits[offset].lowest_offset = visits[offset].lowest_offset.min(visited_offset);
                } else {
                    offsets.insert(number, visits.len());
                    path.push(visits.len());
                    visits.push(self.visit_transaction(context, number, visits.len()));
                }
                continue;
            }
            path.pop();
            let lowest_offset = visits[offset].lowest_offset;
            if let Some(&parent) = path.last().filter(|_| lowest_offset < offset) {
                visits[parent].lowest_offset = visits[parent].lowest_offset.min(lowest_offset);
            } else if visits[offset..].iter().any(|visit| !visit.needs.is_empty()) {
                self.add_group_needs(context, &visits[offset..], needs);
                for Visit { number, .. } in &visits {
                    let is_head = |vat: &&TimelineId| self.get_head(**vat).is_some_and(|(head, _)| head == *number);
                    blocked_vats.extend(self.transactions[number].indexes.keys().filter(is_head));
                }
                return false;
            } else if !self.return_group(context, visits.drain(offset..).map(|visit| visit.number).collect()) {
                return false;
            }
        }
        true
    }

    fn visit_transaction(&mut self, context: &Context, number: TransactionNumber, offset: usize) -> Visit {
        let mut visit = Visit { number, predecessors: Vec::new(), needs: Vec::new(), lowest_offset: offset };
        // The root's location below yields the same need.
        _ = self.find_participants(context, number);
        let transaction = &self.transactions[&number];
        let list_known_vats = || transaction.indexes.keys().copied().chain([transaction.root]).collect();
        for vat in transaction.participants.clone().unwrap_or_else(list_known_vats) {
            let index = match self.locate_turn(context, transaction, vat) {
                Ok(Location::Queued(index)) => Some(index),
                Ok(Location::Absent) => None,
                Ok(Location::Unread) => {
                    visit.needs.push(Need::Read(vat));
                    Some(u64::MAX)
                }
                Err(need) => {
                    visit.needs.push(need);
                    None
                }
            };
            visit.predecessors.extend(index.and_then(|index| self.queues.get(&vat)?.find_last_pending(index)));
        }
        if let Some(source) = transaction.source {
            visit.needs.extend(self.find_source_need(context, transaction, source));
            visit.predecessors.extend(self.queues.get(&source).and_then(|queue| {
                let later = queue.slots.iter().find(|slot| slot.clock >= transaction.clock);
                queue.find_last_pending(later.map_or(u64::MAX, |slot| slot.id.index))
            }));
        }
        visit
    }

    fn add_group_needs(&self, context: &Context, group: &[Visit], needs: &mut Needs) {
        let turns = group.iter().flat_map(|visit| &self.transactions[&visit.number].indexes);
        let byte_count: usize = turns.map(|(vat, index)| self.queues[vat].get_slot(*index).byte_count).sum();
        for &need in group.iter().flat_map(|visit| &visit.needs) {
            match need {
                Need::Read(vat) if group.len() > 1 && byte_count > context.max_group_bytes => {
                    needs.oversized_group_vat = Some(vat);
                }
                _ if needs.is_full() => return,
                need => needs.add(need, context),
            }
        }
    }

    /// Merges the turns of `group` by the clocks of their timelines' heads, so a message follows its sender. Returns false
    /// if the page has no room for them.
    fn return_group(&mut self, context: &mut Context, group: FxHashSet<TransactionNumber>) -> bool {
        if !context.page.reserve_turns(group.iter().map(|number| self.transactions[number].indexes.len()).sum()) {
            return false;
        }
        let vats: FxHashSet<_> = group.iter().flat_map(|number| self.transactions[number].indexes.keys()).collect();
        let find_head = |assembler: &Self, vat| {
            let (number, clock) = assembler.get_head(vat).filter(|(number, _)| group.contains(number))?;
            Some(Reverse((clock, number, assembler.transactions[&number].root != vat, vat)))
        };
        let (mut heads, mut turns) =
            (BinaryHeap::from_iter(vats.into_iter().filter_map(|vat| find_head(self, *vat))), Vec::new());
        while let Some(Reverse((_, number, _, vat))) = heads.pop() {
            turns.push((number, self.take_turn(context, vat, self.transactions[&number].indexes[&vat])));
            heads.extend(find_head(self, vat));
        }
        group.into_iter().for_each(|number| drop(self.remove_transaction(number)));
        context.page.add_transactions(turns);
        true
    }
}
