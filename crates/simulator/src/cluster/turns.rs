//! Collects the committed turns of all timelines before checkpoints drop them, as a follower of the record would.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vatline_model::{TimelineId, Timestamp, TurnOrigin, TurnView};
use vatline_node::Node;

use crate::{
    checker::TurnIndexes,
    workload::{Program, ProgramId, decode_payload},
};

/// Joins the turns of a transaction that has several.
type TransactionTag = (Timestamp, [u8; 8]);

#[derive(Default)]
pub struct CollectedTurns {
    /// By timeline, the number of turns up to the last collected one.
    turn_counts: FxHashMap<TimelineId, u64>,
    /// Only the turn of a root names its program.
    root_turns: TurnIndexes,
    programs: FxHashMap<TransactionTag, ProgramId>,
    participant_turns: Vec<(TimelineId, u64, TransactionTag)>,
}

impl CollectedTurns {
    /// Adds the new turns in the logs of `node`.
    pub fn collect_turns(&mut self, node: &Node) {
        for timeline in node.replicator().iter_uncheckpointed_timelines() {
            let known_count = self.turn_counts.get(&timeline).copied().unwrap_or(0);
            let history = node.replicator().copy_recent_history(timeline, known_count + 1, Timestamp(0), usize::MAX);
            let history = history.expect("the node hosts the timeline");
            for batch in history.sealed_runs.iter().chain([&history.open_run]).flat_map(|run| run.turn_batches()) {
                if batch.end.turn_count > known_count {
                    let turns: Vec<_> = TurnView::decode_all(batch.turns).collect();
                    let indexes = (0..=batch.end.turn_count).rev();
                    indexes.zip(turns.iter().rev()).for_each(|(index, turn)| self.add_turn(timeline, index, turn));
                    self.turn_counts.insert(timeline, batch.end.turn_count);
                }
            }
        }
    }

    fn add_turn(&mut self, timeline: TimelineId, index: u64, turn: &TurnView) {
        let TurnOrigin { tag, call } = turn.decode_details().0;
        let tag = tag.map(|tag| (turn.timestamp, tag));
        match call.map(|call| decode_payload::<Program>(call.arguments)) {
            Some(Some(program)) => {
                self.root_turns.insert((timeline, program.id), index);
                self.programs.extend(tag.map(|tag| (tag, program.id)));
            }
            Some(None) => {}
            None => self.participant_turns.extend(tag.map(|tag| (timeline, index, tag))),
        }
    }

    pub fn list_turn_indexes(&self) -> TurnIndexes {
        let turns = self.participant_turns.iter();
        let turns = turns.filter_map(|(timeline, index, tag)| Some(((*timeline, *self.programs.get(tag)?), *index)));
        BTreeMap::from_iter(turns.chain(self.root_turns.clone()))
    }
}
