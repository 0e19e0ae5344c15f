//! Decides which moment a wall time names if the clocks were stepped, and corrects the times of the headers that would suggest another.
//!
//! After a step back, the headers of a node pass one time repeatedly. The step raises the offset of the hybrid clock, and only a
//! step forward or a restart lowers it again. So the last offsets of the later series limit how far the search must read.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use vatline_model::{NodeId, Timestamp, admin::rollback::HistoryId};
use vatline_replication::CaptureHeader;

use super::{
    format::ObjectId,
    series::{MAX_CONCURRENT_REQUESTS, PREFETCH_COUNT, Series, read_index},
    wall_time::{Interval, add_offset, convert_to_time, get_offset},
};

/// Headers whose times are at most this far apart count as having shown each time in between.
const MAX_STEADY_GAP_NANOS: u64 = 60_000_000_000;

/// The headers of one node, up to the last that can precede the target time.
#[derive(Clone, Default)]
pub struct NodeHeaders {
    pub headers: Vec<(ObjectId, CaptureHeader)>,
    /// By the number of their series.
    last_headers: BTreeMap<u64, CaptureHeader>,
}

/// An interval in which the time of a node rises above the target time. The last header can be one by itself.
#[derive(Clone, Copy)]
struct Crossing {
    interval: Interval,
    end_index: usize,
    gap_nanos: u64,
    /// The target time can also name an earlier crossing.
    is_ambiguous: bool,
}

impl Crossing {
    fn is_wider(&self, other: &Self) -> bool {
        self.gap_nanos / 2 > other.gap_nanos.max(MAX_STEADY_GAP_NANOS / 2)
    }
}

fn is_step_undone(offset_before: i64, offset_after: i64, later_offset: i64) -> bool {
    offset_before < offset_after && later_offset < offset_before.midpoint(offset_after)
}

impl NodeHeaders {
    /// Omits the header of a spool file from before a restart, which can be older than its predecessor with no step of any clock.
    pub fn add_header(&mut self, id: ObjectId, header: CaptureHeader) {
        let is_inherited =
            header.fence == Timestamp(0) && self.headers.last().is_some_and(|(_, last)| header.clock < last.clock);
        self.headers.extend((!is_inherited).then_some((id, header)));
    }

    /// Continues `headers` with the objects of `series`, which are those of this node, until none can precede `time`. Skips damage.
    async fn read_later_headers(
        &mut self,
        store: &dyn ObjectStore,
        series: Vec<Series>,
        history: HistoryId,
        time: Timestamp,
    ) -> Result<()> {
        let read_header = async |id: ObjectId| {
            let header = read_index(store, id).await?.and_then(Result::ok).map(|index| index.header);
            anyhow::Ok((id, header.filter(|header| header.history == history)))
        };
        let mut last_headers = stream::iter(&series).map(|series| read_header(series.last)).buffered(PREFETCH_COUNT);
        while let Some((id, header)) = last_headers.try_next().await? {
            self.last_headers.extend(header.map(|header| (id.series, header)));
        }
        let last_id = self.headers.last().map(|(id, _)| *id);
        let later_headers = self.last_headers.range(last_id.map_or(0, |id| id.series)..);
        let max_clock = later_headers.map(|(_, header)| add_offset(time, get_offset(header))).max();
        let ids = series.iter().flat_map(Series::iter_ids).filter(|&id| Some(id) > last_id);
        let mut reader = stream::iter(ids).map(&read_header).buffered(PREFETCH_COUNT);
        while self.headers.last().is_none_or(|(_, last)| last.time <= time || Some(last.clock) <= max_clock)
            && let Some((id, header)) = reader.try_next().await?
        {
            match header {
                Some(header) => self.add_header(id, header),
                None if !self.last_headers.contains_key(&id.series) && self.has_passed(time) => break,
                None => {}
            }
        }
        Ok(())
    }

    fn has_passed(&self, time: Timestamp) -> bool {
        self.headers.last().is_some_and(|(_, last)| last.time > time)
    }

    /// Returns the first crossing of `time`, and the one that it names.
    fn find_crossings(&self, time: Timestamp) -> Option<(Crossing, Crossing)> {
        let (first, last) = (self.headers.first()?.1, self.headers.last()?.1);
        let initial = Interval { start: CaptureHeader { time: Timestamp(0), ..first }, end: first };
        let mut crossings = Vec::from_iter((first.time > time).then_some((initial, 0, u64::MAX)));
        for (index, pair) in self.headers.windows(2).enumerate() {
            let (mut start, end) = (pair[0].1, pair[1].1);
            if end.time < start.time {
                start.time = convert_to_time(&end, start.clock);
            }
            if start.time <= time && time < end.time {
                crossings.push((Interval { start, end }, index + 1, end.time.0 - start.time.0));
            }
        }
        crossings.extend((last.time <= time).then_some((
            Interval { start: last, end: last },
            self.headers.len(),
            u64::MAX,
        )));
        let mut crossings = crossings.into_iter().map(|(interval, end_index, gap_nanos)| Crossing {
            interval,
            end_index,
            gap_nanos,
            is_ambiguous: false,
        });
        let first_crossing = crossings.next()?;
        Some((first_crossing, crossings.fold(first_crossing, |chosen, later| self.choose_crossing(chosen, later))))
    }

    /// Returns the better match for the target time. Where both are plausible that is `later`, unless the step back between them was undone.
    fn choose_crossing(&self, earlier: Crossing, later: Crossing) -> Crossing {
        let Interval { start, end } = &later.interval;
        if earlier.is_wider(&later) {
            return later;
        } else if later.is_wider(&earlier) {
            return if start.time >= earlier.interval.start.time { later } else { earlier };
        }
        let (offset_before, offset_after) = (get_offset(&earlier.interval.start), get_offset(start));
        let undoes_step = |header: &CaptureHeader| is_step_undone(offset_before, offset_after, get_offset(header));
        let series = self.headers[later.end_index - 1].0.series;
        // The later crossing is the step forward, and the earlier one is too narrow to be one.
        let is_skipped = undoes_step(end) && earlier.gap_nanos < offset_after.abs_diff(offset_before) / 2;
        if is_skipped || self.last_headers.get(&series).is_some_and(undoes_step) {
            return earlier;
        }
        // Between two series, a step forward has the same effect as an outage.
        let mut later_headers = self.last_headers.range(series..).map(|(_, header)| header).chain([end]);
        Crossing { is_ambiguous: later_headers.any(undoes_step), ..later }
    }

    /// Returns the times that the node has passed again between the `first` crossing and the `last`.
    fn find_repeated_times(&self, first: &Crossing, last: &Crossing) -> Range<Timestamp> {
        let pairs = self.headers[first.end_index..last.end_index].windows(2).map(|pair| (pair[0].1, pair[1].1));
        let steps = pairs.filter(|(start, end)| end.time < start.time);
        let ranges = steps.map(|(start, end)| convert_to_time(&end, start.clock).min(end.time)..start.time);
        ranges.fold(last.interval.start.time..first.interval.end.time, |left, right| {
            left.start.min(right.start)..left.end.max(right.end)
        })
    }

    fn get_last_clock(&self) -> Option<Timestamp> {
        self.last_headers.values().chain(self.headers.last().map(|(_, last)| last)).map(|header| header.clock).max()
    }

    /// Returns the corrected times of the headers between a step back and the step that undoes it, which can hide the crossing.
    fn correct_delayed_headers(&self, time: Timestamp, crossing: &Crossing) -> Vec<(ObjectId, Timestamp)> {
        let (mut corrections, mut steps) = (Vec::new(), Vec::<usize>::new());
        let get_header = |index: usize| &self.headers[index].1;
        for index in 1..self.headers.len() {
            let (previous, header) = (get_header(index - 1), get_header(index));
            if header.time < previous.time && (previous.time <= time || crossing.end_index < index) {
                steps.push(index);
            }
            let get_offsets = |step: usize| (get_offset(get_header(step - 1)), get_offset(get_header(step)));
            while let Some(step) =
                steps.pop_if(|step| is_step_undone(get_offsets(*step).0, get_offsets(*step).1, get_offset(header)))
            {
                let offset = get_offsets(step).0.max(get_offset(header));
                let delayed =
                    self.headers[step..index].iter().take_while(|_| previous.time <= time || crossing.end_index < step);
                corrections
                    .extend(delayed.map(|(id, header)| (*id, header.time.max(add_offset(header.clock, -offset)))));
            }
        }
        corrections
    }

    /// Returns a bound of the node's hybrid clock at `time`. A restart can lower the offset, and so hide a jump before it.
    pub fn find_max_clock(&self, time: Timestamp, may_span_series: bool) -> Option<Timestamp> {
        let enclosing = self.headers.windows(2).filter(|pair| pair[0].1.time <= time && time < pair[1].1.time);
        let clocks = enclosing.map(|pair| {
            let interval = Interval { start: pair[0].1, end: pair[1].1 };
            (may_span_series || pair[0].0.series == pair[1].0.series).then(|| interval.find_max_clock(time))
        });
        clocks.collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

/// Extends the `nodes` that a plan has read by the objects of `series` that can still precede `time`.
pub async fn read_later_headers(
    store: &dyn ObjectStore,
    nodes: &mut BTreeMap<NodeId, NodeHeaders>,
    series: &[Series],
    history: HistoryId,
    time: Timestamp,
) -> Result<()> {
    let reads = nodes.iter_mut().map(|(node, headers)| {
        let series = series.iter().copied().filter(|series| series.first.node == *node).collect();
        headers.read_later_headers(store, series, history, time)
    });
    stream::iter(reads).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
}

#[derive(Default, PartialEq)]
pub struct ClockCorrections {
    pub header_times: BTreeMap<ObjectId, Timestamp>,
    /// The hybrid clock had reached this at the target time, whatever the times of the turns say.
    pub min_cut: Timestamp,
    /// The times around the target time that name two moments, if it does.
    pub ambiguous_times: Option<Range<Timestamp>>,
}

impl ClockCorrections {
    /// The result is empty unless a clock has gone back around `time`. If `counts_stopped_nodes`, a node whose uploads have shown `time`
    /// and then ended votes against a later crossing. Otherwise it may have been removed, and has no vote.
    pub fn compute(nodes: &BTreeMap<NodeId, NodeHeaders>, time: Timestamp, counts_stopped_nodes: bool) -> Self {
        let crossings =
            Vec::from_iter(nodes.iter().filter_map(|(id, node)| Some((id, node, node.find_crossings(time)?))));
        let delayed = crossings.iter().flat_map(|(_, node, (_, chosen))| node.correct_delayed_headers(time, chosen));
        let mut corrections = Self { header_times: delayed.collect(), ..Self::default() };
        let is_repeated = |(first, chosen): &(Crossing, Crossing)| first.end_index < chosen.end_index;
        // The proofs outvote the clocks of a minority.
        let has_majority = |(first, chosen): &(Crossing, Crossing)| {
            let start_clock = chosen.interval.start.clock;
            // The shards of a node share its wall clock.
            let hosts = crossings.iter().filter(|(id, ..)| id.shard_index() == 0);
            let votes = hosts.map(|(_, node, pair @ (_, other))| {
                let first_clock = node.headers[0].1.clock;
                let was_running = first.end_index == 0 || first_clock <= first.interval.end.clock;
                if node.get_last_clock() < Some(start_clock) {
                    -i64::from(counts_stopped_nodes && other.gap_nanos <= MAX_STEADY_GAP_NANOS)
                } else if !was_running && first_clock > start_clock {
                    0
                } else if (is_repeated(pair) || !was_running) && other.interval.end.clock >= start_clock {
                    1
                } else {
                    -1
                }
            });
            votes.sum::<i64>() > 0
        };
        let candidates = crossings.iter().filter(|(.., pair)| is_repeated(pair) && has_majority(pair));
        if let Some((_, node, (first, chosen))) = candidates.max_by_key(|(.., (_, chosen))| chosen.interval.start.clock)
        {
            let Interval { start, end } = chosen.interval;
            corrections.ambiguous_times = chosen.is_ambiguous.then(|| node.find_repeated_times(first, chosen));
            corrections.min_cut = add_offset(time, get_offset(&start)).min(end.clock);
            for (id, header) in
                nodes.values().flat_map(|node| &node.headers).filter(|(_, header)| header.clock < end.clock)
            {
                corrections.header_times.remove(id);
                corrections
                    .header_times
                    .extend((header.time > time).then(|| (*id, convert_to_time(&start, header.clock))));
            }
        }
        corrections
    }

    pub fn correct_header(&self, id: ObjectId, header: &mut CaptureHeader) {
        header.time = self.header_times.get(&id).copied().unwrap_or(header.time);
    }
}
