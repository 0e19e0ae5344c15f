//! Messages whose handler failed.

use serde::{Deserialize, Serialize};
use vatline_model::{
    Failure, Key, KeyRange, KeySpace, Message, Row, Scan, ScanPage, TimelineId, Timestamp,
    admin::transaction::{DeadLetter, DeadLetterCount},
};

use super::{Leader, MAX_SCAN_BYTES, outbox::append_position};
use crate::{Host, codec::decode_row, services::Services, wire::Position};

const MAX_COUNTED_LETTERS: u32 = 1000;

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

    /// The id of a dead letter is its key, without the key space, as a hexadecimal number.
    pub fn format_id(key: &Key) -> String {
        format!("{:032x}", key[1..].try_into().map_or(0, u128::from_be_bytes))
    }
}

fn parse_id(id: &str) -> Option<Key> {
    let number = u128::from_str_radix(id, 16).ok()?;
    let position = Position { timestamp: Timestamp((number >> 64) as u64), index: (number >> 32) as u32 };
    Some(StoredDeadLetter::get_key(TimelineId(number as u32), position))
}

fn describe_letter(timeline: TimelineId, key: &Key, row: &Row) -> Option<DeadLetter> {
    let StoredDeadLetter { source, message: Message { target, method, arguments, .. }, failure, wall_time_ms } =
        decode_row(row)?;
    let arguments = if arguments.len() <= DeadLetter::MAX_ARGUMENT_BYTES { arguments } else { Default::default() };
    Some(DeadLetter {
        timeline,
        id: StoredDeadLetter::format_id(key),
        source,
        object: target.object,
        method,
        arguments,
        failure,
        wall_time_ms,
    })
}

/// Returns the first dead letters of `leaders` whose id is above `after_id`, or `None` if that is malformed.
pub(crate) fn list_dead_letters<'a>(
    leaders: impl Iterator<Item = &'a Leader>,
    host: &mut Host,
    after_id: Option<&str>,
    limit: u32,
) -> Option<Vec<DeadLetter>> {
    let mut range = KeyRange::from_space(KeySpace::DeadLetter);
    if let Some(id) = after_id {
        range.start = parse_id(id)?.get_successor();
    }
    let mut letters = Vec::new();
    for leader in leaders.filter(|leader| leader.dead_letter_count != Some(DeadLetterCount::default())) {
        let page = leader.scan_dead_letters(host, range.clone(), limit);
        // The list must not skip the further letters of this timeline.
        if let Some((key, _)) = page.rows.last().filter(|_| page.is_full) {
            range.end = key.get_successor();
        }
        letters.extend(
            page.rows.iter().filter_map(|(key, row)| Some((key.clone(), describe_letter(leader.timeline, key, row)?))),
        );
        letters.retain(|(key, _)| *key < range.end);
        letters.sort_by(|(first, _), (second, _)| first.cmp(second));
        letters.truncate(limit as usize);
    }
    Some(letters.into_iter().map(|(_, letter)| letter).collect())
}

impl Leader {
    fn scan_dead_letters(&self, host: &mut Host, range: KeyRange, limit: u32) -> ScanPage {
        host.timelines.scan_page(self.timeline, &Scan::forward(range, limit), MAX_SCAN_BYTES)
    }

    pub fn has_uncommitted_dead_letters(&self) -> bool {
        self.dead_letter_clock.is_some_and(|clock| !self.has_committed_writes(clock))
    }

    pub fn count_dead_letters(&mut self, host: &mut Host) -> DeadLetterCount {
        let count = self.dead_letter_count.unwrap_or_else(|| {
            let page = self.scan_dead_letters(host, KeyRange::from_space(KeySpace::DeadLetter), MAX_COUNTED_LETTERS);
            DeadLetterCount { count: page.rows.len(), is_partial: page.is_full }
        });
        *self.dead_letter_count.insert(count)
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
        (self.dead_letter_count, self.dead_letter_clock) = (None, Some(services.clock.get_latest()));
        // The operator vouches for a message to a reference that has been replaced, but a facet keeps its limits.
        let object_row = host.timelines.read_row(self.timeline, &Key::from_object(message.target.object));
        if host.engine.is_own_reference(&object_row, &message.target) {
            message.target = message.target.with_revision(vatline_model::Revision::ANY);
        }
        let message = if is_discarded { host.engine.report_discard(&message) } else { Some(message) };
        self.enqueue_messages(services, host, message.into_iter(), 0);
        true
    }
}
