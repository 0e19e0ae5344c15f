//! Keeps the vats without recent turns out of a cursor, and restores their positions.
//!
//! An unlisted vat has returned exactly its turns with a clock before [`vatline_client::UnlistedVats::before_ms`]. So its
//! position is its end if it has logged nothing since, and otherwise precedes its first later turn in the record.
//!
//! No clock is trusted for that. The cursor has a checksum of the positions and their epochs, which reveals a rollback, an
//! expired turn and a clock that has returned to before that time. While a vat has no majority, the checksum cannot be
//! verified. The others then continue, and the listed vats reveal a rollback: they include those that were written last.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use vatline_client::{
    Error,
    record_ends::{ClusterEnds, LEADER_PAGE_SIZE, LeaderWait, POLL_INTERVAL, RETRY_TIME},
};
use vatline_model::{
    ErrorCode, Failure, IdleVats, NodeId, TimelineId, TimelineSet, Timestamp,
    admin::{
        AdminRequest,
        record::{IdleTurns, PageRequest, RecordRequest, TurnFilter, TurnId},
    },
};

use crate::{
    Follower,
    assembler::MAX_READ_COUNT,
    polls::refuse_request,
    positions::hash_position,
    reads::{Gap, SKIP_REMEDY, Scan, scan_timeline},
};

/// A cursor with at most this many vats lists them all.
const MAX_LISTED_COUNT: usize = 128;
/// This many of the vats that could be unlisted stay listed.
const RECENT_LISTED_COUNT: usize = 32;
/// A vat is unlisted after this time without an entry. The agreed time would have to return as far to invalidate a cursor.
const UNLISTING_DELAY_MS: u64 = 10_000;
/// `before_ms` follows the time at this interval even in a short cursor, since a restoration reads the record from there.
const MAX_UNLISTED_AGE_MS: u64 = 60_000;
const COMPACTION_INTERVAL: Duration = Duration::from_secs(2);
/// A request that has restored positions for this long is refused, and its repeat continues.
pub const RESTORATION_TIMEOUT: Duration = Duration::from_secs(20);
/// How many idle vats one request lists. It bounds a step of the node's protocol thread.
const IDLE_PAGE_SIZE: usize = 8192;
const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

#[derive(Default)]
pub struct Restoration {
    /// Set when only unavailable vats are left.
    next_attempt_time: Option<Instant>,
    /// The vats whose position follows expired turns, if it is as restored. Only the checksum proves that.
    assumed_positions: BTreeMap<TimelineId, (TurnId, Gap)>,
}

impl Follower {
    /// Finds the positions of the unlisted vats, apart from those without a majority.
    pub(crate) async fn restore_positions(&mut self, deadline: Option<Instant>) -> Result<(), Error> {
        let next_attempt_time = self.restoration.next_attempt_time;
        if self.positions.unknown_vats.is_empty() || next_attempt_time.is_some_and(|time| Instant::now() < time) {
            return Ok(());
        }
        let mut leader_wait = LeaderWait::new(RETRY_TIME);
        loop {
            self.restore_available_positions(deadline).await?;
            let Some(vat) = self.list_unrestored_vats().first() else { return self.verify_checksum() };
            if next_attempt_time.is_some() || leader_wait.is_unavailable(&self.client, vat).await.unwrap_or(true) {
                self.restoration.next_attempt_time = Some(Instant::now() + RETRY_TIME);
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn list_unrestored_vats(&self) -> TimelineSet {
        let mut vats = self.positions.unknown_vats.clone();
        vats -= &self.restoration.assumed_positions.keys().copied().collect();
        vats
    }

    async fn restore_available_positions(&mut self, deadline: Option<Instant>) -> Result<(), Error> {
        let found = self.client.poll_ends(None, true, None).await?;
        self.check_cluster(&found).await?;
        let before_ms = self.positions.cursor.unlisted.as_ref().map_or(0, |unlisted| unlisted.before_ms);
        let (before, vats) =
            (Timestamp(before_ms.saturating_mul(NANOSECONDS_PER_MILLISECOND)), self.list_unrestored_vats());
        let mut ends = self.list_idle_turns(&found, &(&vats & &found.idle_reports.list_idle_vats())).await;
        let led_ends = found.ends.values().filter(|end| vats.contains(end.timeline));
        ends.extend(led_ends.map(|end| (end.timeline, (end.last_turn, end.clock))));
        let mut changed_vats = Vec::new();
        for (vat, (turn, clock)) in ends {
            if clock < before { self.positions.restore_position(vat, turn) } else { changed_vats.push(vat) }
        }
        for page in changed_vats.chunks(LEADER_PAGE_SIZE) {
            let leaders = Vec::from_iter(self.client.find_current_leaders(page).await?);
            for group in leaders.chunks(MAX_READ_COUNT) {
                self.search_positions(group, before).await?;
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) && !self.list_unrestored_vats().is_empty() {
                let count = self.positions.unknown_vats.len();
                let message =
                    format!("the positions of vat_count={count} are still being restored; repeat the request");
                return Err(Error::Refused(Failure::new(ErrorCode::Overloaded, message)));
            }
        }
        Ok(())
    }

    /// Takes vats with their leaders, and finds the first turn of each with a clock from `before` on.
    async fn search_positions(&mut self, leaders: &[(TimelineId, NodeId)], before: Timestamp) -> Result<(), Error> {
        let filter = TurnFilter { since: Some(before), is_since_clock: true, ..TurnFilter::default() };
        let scan_vat = |&(timeline, leader): &(TimelineId, NodeId)| {
            let request =
                PageRequest { timeline, from_index: 1, limit: 1, filter: filter.clone(), ..Default::default() };
            scan_timeline(&self.client, leader, request)
        };
        let scans = join_all(leaders.iter().map(scan_vat)).await;
        for (&(vat, _), scan) in leaders.iter().zip(scans) {
            let Scan { turns, epoch_ends, gap } = match scan {
                Err(error) if error.is_retryable() => continue,
                scan => scan?,
            };
            let turn = turns.first().map_or(epoch_ends.get_last_turn(), |turn| epoch_ends.get_turn(turn.index - 1));
            match gap.filter(|gap| *gap.indexes.end() >= turn.index) {
                Some(gap) => _ = self.restoration.assumed_positions.insert(vat, (turn, gap)),
                None => self.positions.restore_position(vat, turn),
            }
        }
        Ok(())
    }

    fn verify_checksum(&mut self) -> Result<(), Error> {
        let assumed_positions = std::mem::take(&mut self.restoration.assumed_positions);
        assumed_positions.iter().for_each(|(vat, (turn, _))| self.positions.restore_position(*vat, *turn));
        let checksum = self.positions.iter_unlisted_turns().fold(0, |sum, (vat, turn)| sum ^ hash_position(vat, turn));
        let Some(unlisted) = &mut self.positions.cursor.unlisted else { return Ok(()) };
        // An application that has set the position of an unlisted vat has invalidated the checksum.
        if unlisted.checksum.map_or(assumed_positions.is_empty(), |expected| expected.0 == checksum) {
            unlisted.checksum = Some(checksum.into());
            return Ok(());
        }
        assumed_positions.keys().for_each(|vat| self.positions.forget_position(*vat));
        let Some((vat, (_, gap))) = assumed_positions.into_iter().min_by_key(|(_, (_, gap))| gap.outage.is_none())
        else {
            return Err(refuse_request(
                "a timeline that the cursor does not list has returned to older data than the cursor has seen, so its \
                 position can cover other turns; start from the end without the cursor, and rebuild"
                    .into(),
            ));
        };
        if gap.outage.is_none() {
            return Err(gap.into_error(vat, SKIP_REMEDY));
        }
        // The other vats continue until a node with the turns answers.
        self.restoration.next_attempt_time = Some(Instant::now() + RETRY_TIME);
        Ok(())
    }

    /// Returns the last turn and the clock of the last entry, for those of `vats` that a majority reports as idle.
    async fn list_idle_turns(
        &self,
        found: &ClusterEnds,
        vats: &TimelineSet,
    ) -> BTreeMap<TimelineId, (TurnId, Timestamp)> {
        let mut ends = BTreeMap::new();
        for page in Vec::from_iter(vats.iter()).chunks(IDLE_PAGE_SIZE) {
            let request = AdminRequest::Record(RecordRequest::ListIdleTurns { vats: page.iter().copied().collect() });
            let requests = Vec::from_iter(found.answered_nodes.iter().map(|node| (*node, request.clone())));
            let replies = self.client.with_timeout(RETRY_TIME).send_admin_requests::<IdleTurns>(requests).await;
            let replies = Vec::from_iter(replies.into_iter().filter_map(|(_, reply)| reply.ok()));
            let idle_vats = IdleVats::find_confirmed(replies.iter().map(|reply| &reply.idle_vats));
            for &(vat, turn, clock) in replies.iter().flat_map(|reply| &reply.turns) {
                // A replica outside the majority can lag.
                if idle_vats.contains(vat)
                    && ends.get(&vat).is_none_or(|(known, _): &(TurnId, _)| known.index < turn.index)
                {
                    ends.insert(vat, (turn, clock));
                }
            }
        }
        ends
    }

    /// `found` must be a confirmed poll. `read_vats` are idle in it, and have no unread turn.
    pub(crate) async fn compact_cursor(&mut self, found: &ClusterEnds, read_vats: &TimelineSet) {
        let (start_time, cursor) = (Instant::now(), &self.positions.cursor);
        let before_ms =
            (found.earliest_running_time.0 / NANOSECONDS_PER_MILLISECOND).saturating_sub(UNLISTING_DELAY_MS);
        let previous_ms = cursor.unlisted.as_ref().map(|unlisted| unlisted.before_ms);
        let is_old = previous_ms.is_some_and(|time| time.saturating_add(MAX_UNLISTED_AGE_MS) < before_ms);
        if !(is_old || cursor.positions.len() > MAX_LISTED_COUNT)
            || previous_ms >= Some(before_ms)
            || start_time < self.next_compaction_time
            || self.selection.timelines.is_some()
            || !self.positions.unknown_vats.is_empty()
        {
            return;
        }
        // Such a vat has returned all its turns, and its next one gets a clock after the poll.
        let is_finished = |vat: &TimelineId| {
            let turn =
                self.positions.get_exact_turn(*vat).filter(|_| self.assembler.get_last_queued_turn(*vat).is_none());
            found.ends.get(vat).map_or(turn.is_some() && read_vats.contains(*vat), |end| {
                turn == Some(end.last_turn) && end.prepared_range.is_none() && end.pending_turn_count == 0
            })
        };
        let finished_vats: TimelineSet = cursor.positions.keys().copied().filter(is_finished).collect();
        let changed_vats =
            Vec::from_iter(self.positions.iter_unlisted_turns().map(|(vat, _)| vat).filter(|vat| !is_finished(vat)));
        let mut ends = self.list_idle_turns(found, &(&finished_vats & read_vats)).await;
        let led_ends = finished_vats.iter().filter_map(|vat| found.ends.get(&vat));
        ends.extend(led_ends.map(|end| (end.timeline, (end.last_turn, end.clock))));
        let is_unlistable = |(vat, (turn, clock)): &(TimelineId, (TurnId, Timestamp))| {
            self.positions.get_exact_turn(*vat) == Some(*turn) && clock.0 / NANOSECONDS_PER_MILLISECOND < before_ms
        };
        let mut candidates = Vec::from_iter(ends.into_iter().filter(is_unlistable));
        candidates.sort_by_key(|(_, (turn, clock))| Reverse((turn.index > 0, *clock)));
        let vats = Vec::from_iter(candidates.into_iter().skip(RECENT_LISTED_COUNT).map(|(vat, _)| vat));
        if changed_vats.len() < vats.len() || (is_old && changed_vats.len() <= vats.len() + MAX_LISTED_COUNT) {
            changed_vats.into_iter().for_each(|vat| self.positions.list_vat(vat));
            self.positions.unlist_vats(&vats, before_ms);
        }
        self.next_compaction_time = Instant::now() + COMPACTION_INTERVAL.max(10 * start_time.elapsed());
    }
}
