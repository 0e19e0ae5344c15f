//! The writes of an [overlay](super::overlay) to rows that no later call has needed yet, which most rows never are.
//!
//! Appending and dropping a record are sequential and allocate nothing. A hash chain finds the records of one row.

use std::{collections::VecDeque, hash::BuildHasher};

use rustc_hash::FxBuildHasher;
use vatline_commit::stream::Slot;
use vatline_model::{CellValue, Key, RowAddress, Timestamp};

const MIN_CHAIN_COUNT: usize = 4;
const MAX_CHAIN_COUNT: usize = 1 << 16;

#[derive(Clone, Debug)]
pub(super) enum RowChange {
    Clear,
    Put { column: Key, value: Option<CellValue> },
    Add { column: Key, delta: i64 },
}

#[derive(Debug)]
pub(super) struct Record {
    pub address: RowAddress,
    pub slot: Slot,
    pub change: RowChange,
    previous: Link,
}

/// Refers to a record, and tells its age without a load of it. The default refers to none.
#[derive(Clone, Copy, Debug, Default)]
struct Link {
    /// Counts from 1.
    number: u64,
    timestamp: Timestamp,
}

#[derive(Debug, Default)]
pub(super) struct WriteLog {
    /// In stream order.
    records: VecDeque<Record>,
    dropped_count: u64,
    /// The last record of each chain. The length is 0 or a power of two.
    chains: Vec<Link>,
}

impl WriteLog {
    pub fn append_changes(&mut self, address: &RowAddress, slot: Slot, changes: impl Iterator<Item = RowChange>) {
        if self.records.len() >= self.chains.len() && self.chains.len() < MAX_CHAIN_COUNT {
            self.grow_chains();
        }
        let index = get_chain_index(&self.chains, address);
        for change in changes {
            let link = Link { number: self.dropped_count + self.records.len() as u64 + 1, timestamp: slot.timestamp };
            let previous = std::mem::replace(&mut self.chains[index], link);
            self.records.push_back(Record { address: address.clone(), slot, change, previous });
        }
    }

    /// Iterates over the records of `address` above `watermark`, from the latest.
    pub fn iter_row_records(&self, address: &RowAddress, watermark: Slot) -> impl Iterator<Item = &Record> {
        let follow_link = move |link: Link| {
            let index = link.number.checked_sub(self.dropped_count + 1)?;
            (link.timestamp >= watermark.timestamp).then(|| &self.records[index as usize])
        };
        let last = (!self.chains.is_empty()).then(|| self.chains[get_chain_index(&self.chains, address)]);
        std::iter::successors(last.and_then(follow_link), move |record| follow_link(record.previous))
            .filter(move |record| record.slot > watermark && record.address == *address)
    }

    /// Drops at most `max_count` records up to `floor`.
    pub fn trim(&mut self, floor: Timestamp, max_count: usize) {
        let count = self.records.iter().take(max_count).take_while(|record| record.slot.timestamp <= floor).count();
        self.records.drain(..count);
        self.dropped_count += count as u64;
    }

    pub fn into_records(self) -> VecDeque<Record> {
        self.records
    }

    fn grow_chains(&mut self) {
        self.chains = vec![Link::default(); (4 * self.chains.len()).max(MIN_CHAIN_COUNT)];
        for (number, record) in (self.dropped_count + 1..).zip(&mut self.records) {
            let (index, timestamp) = (get_chain_index(&self.chains, &record.address), record.slot.timestamp);
            record.previous = std::mem::replace(&mut self.chains[index], Link { number, timestamp });
        }
    }
}

fn get_chain_index(chains: &[Link], address: &RowAddress) -> usize {
    FxBuildHasher.hash_one(address) as usize & (chains.len() - 1)
}
