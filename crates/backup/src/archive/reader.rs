//! Reads the archived turns of one timeline in order, and verifies them.
//!
//! A turn's digest is never read from the archive. It is recomputed from the entries, and each run must continue the
//! digest of the one before. So if the last digest equals that of a live replica, no entry in between differs.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use vatline_model::{TimelineId, admin::replication::ChainPosition};
use vatline_replication::HistoryRun;

use super::{format::Span, search::RunSearch};
use crate::Location;

pub struct TurnReader {
    location: Location,
    search: RunSearch,
    timeline: TimelineId,
    /// `None` starts with the oldest archived turn.
    from_turn_index: Option<u64>,
    /// The end of the verified entries.
    position: Option<ChainPosition>,
}

impl TurnReader {
    /// `location` is the archive of one cluster.
    pub fn new(location: &Location, timeline: TimelineId, from_turn_index: Option<u64>) -> Result<Self> {
        Ok(Self {
            location: location.clone(),
            search: RunSearch::new(location.open_store()?),
            timeline,
            from_turn_index,
            position: None,
        })
    }

    pub fn position(&self) -> Option<ChainPosition> {
        self.position
    }

    /// Passes the next turns to `visit`, as runs with the indexes of their new turns, as far as the archive has them or
    /// up to `end`, where the chain must match.
    /// Stops at a gap, which a later upload may fill, and then returns the index of the first turn after it.
    pub async fn read_turns(
        &mut self,
        end: Option<ChainPosition>,
        mut visit: impl FnMut(&HistoryRun, RangeInclusive<u64>) -> Result<()>,
    ) -> Result<Option<u64>> {
        let description = format!("cannot read {}", self.location);
        self.search.list_objects().await.context(description.clone())?;
        let mut cursor = self.search.open_cursor(self.timeline).await.context(description.clone())?;
        loop {
            let is_skipped = |span: &Span| match self.position {
                Some(position) => span.last_entry_index <= position.entry_index || Some(position) == end,
                None => Some(span.last_turn.index) < self.from_turn_index,
            };
            let next = self.search.read_next_runs(&mut cursor, is_skipped).await;
            let Some((path, runs)) = next.with_context(|| description.clone())? else { break };
            let describe_object = |location: &Location| format!("cannot use {location}/{path}");
            for run in runs {
                if end.is_some() && self.position == end {
                    break;
                }
                let start = run.get_start();
                let is_continuous = match self.position {
                    Some(position) => start.entry_index <= position.entry_index,
                    None => self.from_turn_index.is_none_or(|index| start.turn_count < index),
                };
                if !is_continuous {
                    return Ok(Some(start.turn_count + 1));
                }
                if let Some(indexes) = self.verify_run(&run, end).with_context(|| describe_object(&self.location))? {
                    visit(&run, indexes)?;
                }
            }
        }
        Ok(None)
    }

    /// Advances the position through `run`, and returns the indexes of its new turns, if it has any new entries.
    fn verify_run(&mut self, run: &HistoryRun, end: Option<ChainPosition>) -> Result<Option<RangeInclusive<u64>>> {
        let position = self.position.unwrap_or(run.get_start());
        let last_entry_index = run.get_last_entry_index().min(end.map_or(u64::MAX, |end| end.entry_index));
        if last_entry_index <= position.entry_index {
            return Ok(None);
        }
        check_position(position, run.compute_position(position.entry_index), "the previous run")?;
        let last_position = run.compute_position(last_entry_index);
        if let Some(end) = end.filter(|end| end.entry_index == last_entry_index) {
            check_position(end, last_position, "the live replica")?;
        }
        self.position = Some(last_position);
        Ok(Some(self.from_turn_index.unwrap_or(0).max(position.turn_count + 1)..=last_position.turn_count))
    }
}

fn check_position(expected: ChainPosition, actual: ChainPosition, source: &str) -> Result<()> {
    ensure!(
        expected == actual,
        "the digest chain is broken at entry_index={}: {source} has turn_count={} and digest={:032x}, and this run has \
         turn_count={} and digest={:032x}",
        expected.entry_index,
        expected.turn_count,
        expected.digest,
        actual.turn_count,
        actual.digest
    );
    Ok(())
}
