//! Searches the timers and the outboxes of the led timelines for messages that a deploy cannot handle.
//!
//! A timer moves to the outbox of its timeline, and stays there until it has been handled. So a search that reads the
//! timers first misses none, although it takes many steps. A timer whose handler is stalled moves to the receiving
//! timeline, but not while it is retired, as it is during a deploy's last search.
//!
//! A timeline counts as searched only when an entry that follows the last page is committed in the same leadership. A
//! deposed leader lacks the messages of its successor.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_bundle::{MessageFilter, ReservationOwner};
use vatline_model::{
    Key, KeyRange, KeySpace, LogEntryNumber, Message, Row, Scan, TimelineId, Timelines, Timestamp, Urgency,
};

use crate::{context::Context, message::Answer};

/// Returns the message in a row of [`KeySpace::Timer`] or [`KeySpace::Outbox`].
pub type MessageDecoder = fn(&Key, &Row) -> Option<Message>;

const MAX_PAGE_ROWS: u32 = 256;
const MAX_PAGE_BYTES: usize = 256 << 10;
const MAX_PAGES_PER_STEP: usize = 8;
/// A search is dropped once nobody has asked for its result for this long.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

struct Search {
    filters: Vec<MessageFilter>,
    /// The indexes of the filters that match a message.
    matched_indexes: BTreeSet<usize>,
    /// The range that the search reads next in each timeline.
    remaining_ranges: BTreeMap<TimelineId, KeyRange>,
    /// The uncommitted entry that follows the last page of each timeline.
    pending_entries: BTreeMap<TimelineId, LogEntryNumber>,
    searched_timelines: BTreeSet<TimelineId>,
    expiry_time: Duration,
}

#[derive(Default)]
pub struct MessageSearches {
    searches: BTreeMap<u64, Search>,
}

impl MessageSearches {
    /// Starts the search `id` in those of `timelines` that it has not covered, and returns its result so far.
    pub fn poll_search(
        &mut self,
        context: &Context,
        id: u64,
        filters: Vec<MessageFilter>,
        timelines: Vec<TimelineId>,
    ) -> Answer {
        let search = self.searches.entry(id).or_insert_with(|| Search {
            filters,
            matched_indexes: BTreeSet::new(),
            remaining_ranges: BTreeMap::new(),
            pending_entries: BTreeMap::new(),
            searched_timelines: BTreeSet::new(),
            expiry_time: Duration::ZERO,
        });
        search.expiry_time = context.now + SEARCH_TIMEOUT;
        let is_unread = |timeline: &TimelineId| {
            !search.searched_timelines.contains(timeline) && !search.pending_entries.contains_key(timeline)
        };
        for timeline in timelines.into_iter().filter(is_unread) {
            search.remaining_ranges.entry(timeline).or_insert_with(|| KeyRange::from_space(KeySpace::Timer));
        }
        Answer::StoredMessages {
            searched_timelines: search.searched_timelines.iter().copied().collect(),
            matched_indexes: search.matched_indexes.iter().copied().collect(),
            is_searching: !search.remaining_ranges.is_empty(),
        }
    }

    #[inline]
    pub fn handle_commit(&mut self, timeline: TimelineId, entry: LogEntryNumber) {
        for search in self.searches.values_mut() {
            if search.pending_entries.get(&timeline).is_some_and(|&pending| pending <= entry) {
                search.pending_entries.remove(&timeline);
                search.searched_timelines.insert(timeline);
            }
        }
    }

    pub fn handle_leadership_loss(&mut self, timeline: TimelineId) {
        for search in self.searches.values_mut() {
            search.remaining_ranges.remove(&timeline);
            search.pending_entries.remove(&timeline);
        }
    }

    pub fn advance_searches(
        &mut self,
        context: &mut Context,
        timelines: &mut impl Timelines,
        decode_message: MessageDecoder,
    ) {
        self.searches.retain(|_, search| context.now < search.expiry_time);
        for search in self.searches.values_mut() {
            search.remaining_ranges.retain(|timeline, _| context.led_timelines.contains(timeline));
            (0..MAX_PAGES_PER_STEP).for_each(|_| search.read_page(timelines, decode_message));
            if !search.remaining_ranges.is_empty() {
                context.wake_now();
            }
        }
    }
}

impl Search {
    fn read_page(&mut self, timelines: &mut impl Timelines, decode_message: MessageDecoder) {
        let Some((timeline, range)) = self.remaining_ranges.pop_first() else { return };
        let page = timelines.scan_page(timeline, &Scan::forward(range.clone(), MAX_PAGE_ROWS), MAX_PAGE_BYTES);
        for message in page.rows.iter().filter_map(|(key, row)| decode_message(key, row)) {
            let Some(index) = self.filters.iter().position(|filter| filter.matches(&message)) else { continue };
            // `destroy` deletes the tasks of a queue, but not their reservations.
            let is_orphaned = ReservationOwner::Task.is_reservation(&message)
                && timelines.read_row(timeline, &Key::from_object(message.target.object)).is_empty();
            if !is_orphaned {
                self.matched_indexes.insert(index);
            }
        }
        if let Some(key) = page.get_continuation() {
            self.remaining_ranges.insert(timeline, KeyRange { start: key.clone().with_suffix(&[0]), ..range });
        } else if range.start.is_in(KeySpace::Timer) {
            self.remaining_ranges.insert(timeline, KeyRange::from_space(KeySpace::Outbox));
        } else {
            let entry = timelines.request_commit(timeline, Timestamp::default(), Urgency::Immediate);
            self.pending_entries.insert(timeline, entry);
        }
    }
}
