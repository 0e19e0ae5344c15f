//! Messages whose handler failed.

use serde::{Deserialize, Serialize};
use vatline_model::{
    Failure, Key, KeyRange, KeySpace, Message, Row, Scan, TimelineId, Timestamp, admin::transaction::DeadLetter,
};

use super::{Leader, outbox::append_position};
use crate::{Host, codec::decode_row, services::Services, wire::Position};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredDeadLetter {
    pub source: TimelineId,
    pub message: Message,
    pub failure: Failure,
    pub wall_time_ms: u64,
}

impl StoredDeadLetter {
    pub fn get_key(source: TimelineId, position: Position) -> Key {
        append_position(Key::new(KeySpace::DeadLetter), position).with_suffix(&source.0.to_be_bytes())
    }
}

/// The id of a dead letter is its key, without the key space, as a hexadecimal number.
fn format_id(key: &Key) -> String {
    format!("{:032x}", key[1..].try_into().map_or(0, u128::from_be_bytes))
}

fn parse_id(id: &str) -> Option<Key> {
    let number = u128::from_str_radix(id, 16).ok()?;
    let position = Position { timestamp: Timestamp((number >> 64) as u64), index: (number >> 32) as u32 };
    Some(StoredDeadLetter::get_key(TimelineId(number as u32), position))
}

impl Leader {
    pub fn list_dead_letters(&self, host: &mut Host, limit: u32) -> Vec<DeadLetter> {
        let scan = Scan::forward(KeyRange::from_space(KeySpace::DeadLetter), limit);
        let rows = host.timelines.scan_page(self.timeline, &scan, super::MAX_SCAN_BYTES).rows;
        let describe = |(key, row): (Key, Row)| {
            let StoredDeadLetter { source, message, failure, wall_time_ms } = decode_row(&row)?;
            let (object, method) = (message.target.object, message.method);
            Some(DeadLetter {
                timeline: self.timeline,
                id: format_id(&key),
                source,
                object,
                method,
                failure,
                wall_time_ms,
            })
        };
        rows.into_iter().filter_map(describe).collect()
    }

    /// Deletes a dead letter and, unless `is_discarded`, sends its message again. Returns false if there is none.
    pub fn resolve_dead_letter(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        id: &str,
        is_discarded: bool,
    ) -> bool {
        let Some(key) = parse_id(id) else { return false };
        let Some(StoredDeadLetter { mut message, .. }) = decode_row(&host.timelines.read_row(self.timeline, &key))
        else {
            return false;
        };
        host.timelines.write_row(self.timeline, key, Row::default());
        // The operator vouches for a message to a reference that has been replaced.
        if message.target.get_revision().is_some() {
            message.target = message.target.with_revision(vatline_model::Revision::ANY);
        }
        self.enqueue_messages(services, host, (!is_discarded).then_some(message).into_iter());
        true
    }
}
