//! A durable upper bound of the fences of all replicas of this node. See `replica/confirmation.rs`.
//!
//! Fences are in memory, and a restarted node takes the ceiling for each. The ceiling is logged ahead of them, so that a
//! confirmation waits for a sync only if the node has had none for a while.

use std::{collections::VecDeque, time::Duration};

use vatline_model::{Key, Now, Row, Timestamp};
use vatline_storage::LogSequence;

use crate::{outbox::Outbox, record::Record};

/// How far a new ceiling is above the highest fence. A node that restarts within this time waits for the remainder.
const CEILING_LEAD: Duration = Duration::from_millis(500);

pub(crate) struct FenceCeiling {
    /// No replica of this node has accepted a higher fence, in this process or an earlier one.
    pub highest_fence: Timestamp,
    pub durable: Timestamp,
    /// The ceiling at the start, until a capture for the archive takes it.
    pub inherited: Option<Timestamp>,
    /// Higher ceilings, each with its record, in ascending order.
    unsynced: VecDeque<(LogSequence, Timestamp)>,
}

impl FenceCeiling {
    /// Returns the key of the node value that stores the ceiling.
    pub fn get_key() -> Key {
        Key::from(&b"\x7ffence"[..])
    }

    pub fn from_row(row: &Row) -> postcard::Result<Self> {
        let inherited = row.get_value().map(postcard::from_bytes).transpose()?;
        let ceiling = inherited.unwrap_or_default();
        Ok(Self { highest_fence: ceiling, durable: ceiling, inherited, unsynced: VecDeque::new() })
    }

    /// Returns `None` if the node has never accepted a fence.
    pub fn to_row(&self) -> Option<Row> {
        Some(self.get_latest()).filter(|ceiling| ceiling.0 > 0).map(encode_ceiling)
    }

    /// Raises the ceiling if `fence` is near it. Returns the record that must be durable before anybody relies on `fence`.
    pub fn cover_fence(&mut self, outbox: &mut Outbox, fence: Timestamp) -> LogSequence {
        let lead = CEILING_LEAD.as_nanos() as u64;
        self.highest_fence = self.highest_fence.max(fence);
        if fence.0.saturating_add(lead / 2) > self.get_latest().0 {
            let ceiling = Timestamp(fence.0.saturating_add(lead));
            let record = Record::NodeValue { key: Self::get_key(), row: encode_ceiling(ceiling) };
            self.unsynced.push_back((outbox.append_record(&record), ceiling));
        }
        let required = self.unsynced.iter().find(|(_, ceiling)| self.durable < fence && fence <= *ceiling);
        required.map(|(sequence, _)| *sequence).unwrap_or_default()
    }

    /// Returns true if the clocks of the cluster have passed the ceiling that this node found at `started_at`. An earlier vote
    /// would move the new leader's clock ahead of the others, whose later transactions would then get lower timestamps.
    pub fn has_elapsed(&self, now: Now, started_at: Duration) -> bool {
        now.wall >= Duration::from_nanos(self.highest_fence.0) || now.monotonic >= started_at + CEILING_LEAD
    }

    /// Returns true if `durable` has risen.
    pub fn handle_sync(&mut self, durable_sequence: LogSequence) -> bool {
        let previous = self.durable;
        while let Some((_, ceiling)) = self.unsynced.pop_front_if(|(sequence, _)| *sequence <= durable_sequence) {
            self.durable = ceiling;
        }
        self.durable > previous
    }

    fn get_latest(&self) -> Timestamp {
        self.unsynced.back().map_or(self.durable, |(_, ceiling)| *ceiling)
    }
}

fn encode_ceiling(ceiling: Timestamp) -> Row {
    Row::from_value(&postcard::to_stdvec(&ceiling).expect("a timestamp is serializable"))
}
