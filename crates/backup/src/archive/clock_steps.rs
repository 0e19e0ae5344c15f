//! Decides which moment a wall time names if the clocks were stepped, and corrects the times of the headers that would suggest another.
//!
//! After a step back, the headers of a node pass one time repeatedly. The step raises the offset of the hybrid clock, and only a
//! step forward or a restart lowers it again. So the last offsets of the later series limit how far the search must read.

use std::collections::BTreeMap;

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
}

impl Crossing {
    /// Returns true if this is a better match for the target time than the `earlier` crossing. Where both are plausible that is the later
    /// one, unless `last_offset`, that of its series, shows that the step back between them was undone.
    fn supersedes(&self, earlier: &Self, last_offset: i64) -> bool {
        let is_wider = |left: &Self, right: &Self| left.gap_nanos / 2 > right.gap_nanos.max(MAX_STEADY_GAP_NANOS / 2);
        let (start, earlier_start) = (&self.interval.start, &earlier.interval.start);
        if is_wider(self, earlier) {
            start.time >= earlier_start.time
        } else {
            is_wider(earlier, self) || !is_step_undone(get_offset(earlier_start), get_offset(start), last_offset)
        }
    }
}

fn is_step_undone(offset_before: i64, offset_after: i64, later_offset: i64) -> bool {
    offset_before < offset_after && later_offset < offset_before.midpoint(offset_after)
}

impl NodeHeaders {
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
                Some(header) => self.headers.push((id, header)),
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
        let mut crossings =
            crossings.into_iter().map(|(interval, end_index, gap_nanos)| Crossing { interval, end_index, gap_nanos });
        let first_crossing = crossings.next()?;
        let chosen = crossings.fold(first_crossing, |chosen, crossing| {
            let (id, start) = &self.headers[crossing.end_index - 1];
            let last_offset = get_offset(self.last_headers.get(&id.series).unwrap_or(start));
            if crossing.supersedes(&chosen, last_offset) { crossing } else { chosen }
        });
        Some((first_crossing, chosen))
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

#[derive(Default)]
pub struct ClockCorrections {
    pub header_times: BTreeMap<ObjectId, Timestamp>,
    /// The hybrid clock had reached this at the target time, whatever the times of the turns say.
    pub min_cut: Timestamp,
}

impl ClockCorrections {
    /// The result is empty unless a clock has gone back around `time`.
    pub fn compute(nodes: &BTreeMap<NodeId, NodeHeaders>, time: Timestamp) -> Self {
        let crossings = Vec::from_iter(nodes.values().filter_map(|node| Some((node, node.find_crossings(time)?))));
        let delayed = crossings.iter().flat_map(|(node, (_, chosen))| node.correct_delayed_headers(time, chosen));
        let mut corrections = Self { header_times: delayed.collect(), min_cut: Timestamp(0) };
        let is_repeated = |(first, chosen): &(Crossing, Crossing)| first.end_index < chosen.end_index;
        // The proofs outvote the clocks of a minority.
        let has_majority = |(first, chosen): &(Crossing, Crossing)| {
            let start_clock = chosen.interval.start.clock;
            let witnesses = crossings.iter().filter(|(node, _)| {
                let was_running = first.end_index == 0 || node.headers[0].1.clock <= first.interval.end.clock;
                was_running && node.get_last_clock() >= Some(start_clock)
            });
            let votes = witnesses.map(|(_, other)| is_repeated(other) && other.1.interval.end.clock >= start_clock);
            votes.map(|is_in_favor| if is_in_favor { 1 } else { -1 }).sum::<i64>() > 0
        };
        let candidates = crossings.iter().map(|(_, pair)| pair).filter(|pair| is_repeated(pair) && has_majority(pair));
        if let Some(Interval { start, end }) =
            candidates.map(|(_, chosen)| chosen.interval).max_by_key(|interval| interval.start.clock)
        {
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
