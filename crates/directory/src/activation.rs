//! Gets idle vats a leader for the work that visits each of them, a page at a time.

use std::{collections::BTreeMap, mem, time::Duration};

use vatline_model::{NodeId, TimelineId, TimelineSet, Timelines};

use crate::{context::Context, message::Body};

const PAGE_VAT_COUNT: usize = 4096;
/// A node counts as reachable for this long after an answer, which may have taken a detour around a cut link.
const ANSWER_LIFETIME: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(4);
/// After this time the deferred vats get another visit. It exceeds the time for which a deploy waits without progress.
const DEFERRAL_TIME: Duration = Duration::from_secs(600);

/// Keeps the first of `vats` that can have a leader active for a few seconds, and returns them.
pub fn activate_page(
    context: &mut Context,
    timelines: &impl Timelines,
    vats: impl Iterator<Item = TimelineId>,
) -> TimelineSet {
    let (map, detector) = (&context.map, timelines.get_failure_detector());
    let is_reachable = |node: &&NodeId| {
        !detector.is_suspected(**node)
            || context.answer_times.get(node).is_some_and(|&time| context.now < time + ANSWER_LIFETIME)
    };
    let has_majority = |vat: &TimelineId| {
        let hosts = map.get_hosts(*vat);
        2 * hosts.iter().filter(is_reachable).count() >= hosts.len()
    };
    let page: TimelineSet = vats.filter(has_majority).take(PAGE_VAT_COUNT).collect();
    let mut vats_by_host = BTreeMap::<NodeId, TimelineSet>::new();
    for vat in page.iter() {
        map.get_hosts(vat).iter().for_each(|&host| _ = vats_by_host.entry(host).or_default().insert(vat));
    }
    vats_by_host.into_iter().for_each(|(host, vats)| context.send(host, Body::KeepActive(vats)));
    page
}

/// Keeps the vats that do not finish from filling the page, for work that continues in spite of them.
#[derive(Default)]
pub struct PageRotation {
    /// They get only the room that other vats leave.
    pub deferred_vats: TimelineSet,
    deferral_end_time: Duration,
    interval_end_time: Duration,
    /// The page at the start of the current interval, without the deferred vats.
    interval_page: TimelineSet,
    /// The part of it that was also in the page one interval earlier.
    slow_vats: TimelineSet,
}

impl PageRotation {
    /// Defers the slow vats if none of them has left the full `page` during an interval.
    pub fn record_page(&mut self, now: Duration, mut page: TimelineSet) {
        if now < self.interval_end_time {
            return;
        }
        self.interval_end_time = now + PROGRESS_INTERVAL;
        let is_full = page.len() == PAGE_VAT_COUNT;
        if is_full && !self.slow_vats.is_empty() && (&self.slow_vats & &page).len() == self.slow_vats.len() {
            self.deferred_vats |= &self.slow_vats;
            self.deferral_end_time = now + DEFERRAL_TIME;
        }
        page -= &self.deferred_vats;
        if page.is_empty() && now >= self.deferral_end_time {
            self.deferred_vats = TimelineSet::default();
        }
        self.slow_vats = &mem::replace(&mut self.interval_page, page) & &self.interval_page;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration of a backfill that finishes `rate` vats a second, and the most vats that it has deferred.
    fn run_backfill(failing_count: u32, working_count: u32, rate: usize) -> (u64, usize) {
        let mut unfinished = TimelineSet::from_range(0..failing_count + working_count);
        let (mut rotation, mut second_count, mut deferred_count) = (PageRotation::default(), 0, 0);
        while unfinished.len() > failing_count as usize {
            let (deferred, others): (Vec<_>, Vec<_>) =
                unfinished.iter().partition(|&vat| rotation.deferred_vats.contains(vat));
            let page: TimelineSet = others.into_iter().chain(deferred).take(PAGE_VAT_COUNT).collect();
            page.iter_from(TimelineId(failing_count)).take(rate).for_each(|vat| _ = unfinished.remove(vat));
            rotation.record_page(Duration::from_secs(second_count), page);
            (second_count, deferred_count) = (second_count + 1, deferred_count.max(rotation.deferred_vats.len()));
            assert!(second_count < 300, "unfinished_count={}", unfinished.len());
        }
        (second_count, deferred_count)
    }

    #[test]
    fn failing_vats_leave_the_page() {
        for failing_count in [4095, 4096, 10_000] {
            let (second_count, _) = run_backfill(failing_count, 5000, usize::MAX);
            assert!(second_count < 40, "failing_count={failing_count} second_count={second_count}");
        }
    }

    #[test]
    fn slow_backfill_defers_no_vat() {
        assert_eq!(run_backfill(0, 10_000, 100), (100, 0));
    }
}
