//! Promise 3: what a query reads of a timeline is its state after some turn of the record.

use std::collections::BTreeMap;

use vatline_model::TimelineId;

use super::{
    History, Promise, Violation, ensure, graph::Dependency, history::Transaction, serializability::list_dependencies,
};
use crate::workload::{Observation, Set};

fn get_read_timeline(observation: &Observation) -> Option<TimelineId> {
    match *observation {
        Observation::Read { field, .. } | Observation::Scanned { set: Set::Bits(field), .. } => {
            Some(field.object.timeline)
        }
        Observation::Scanned { set: Set::Rows(timeline), .. } => Some(timeline),
        _ => None,
    }
}

pub fn check_turn_order(history: &History) -> Result<(), Violation> {
    let (queries, mut transactions): (Vec<_>, Vec<_>) =
        history.list_transactions().into_iter().partition(|transaction| transaction.is_query);
    let mut reads = BTreeMap::<_, Vec<Observation>>::new();
    for (query_index, query) in queries.iter().enumerate() {
        for observation in query.observations {
            if let Some(timeline) = get_read_timeline(observation) {
                reads.entry((query_index, timeline)).or_default().push(observation.clone());
            }
        }
    }
    // Each query becomes one reader for each timeline. Only the edges of messages need sorted ids.
    let call_count = transactions.len();
    transactions.extend(reads.iter().map(|(&(index, _), observations)| Transaction { observations, ..queries[index] }));
    let timelines: Vec<TimelineId> = reads.keys().map(|&(_, timeline)| timeline).collect();

    // For each reader, the last turn that it shows and the first that it omits.
    let (mut shown_turns, mut omitted_turns) = (BTreeMap::new(), BTreeMap::new());
    for edge in list_dependencies(&transactions)? {
        let find_turn = |reader: usize, writer: usize| {
            let (timeline, program) = (timelines[reader.checked_sub(call_count)?], transactions[writer].id);
            Some((*history.turn_indexes.get(&(timeline, program))?, program))
        };
        if edge.dependency == Dependency::WriteRead
            && let Some(turn) = find_turn(edge.target, edge.source)
        {
            shown_turns.entry(edge.target).and_modify(|last| *last = turn.max(*last)).or_insert(turn);
        } else if edge.dependency == Dependency::ReadWrite
            && let Some(turn) = find_turn(edge.source, edge.target)
        {
            omitted_turns.entry(edge.source).and_modify(|first| *first = turn.min(*first)).or_insert(turn);
        }
    }
    for (reader, shown) in shown_turns {
        let Some(omitted) = omitted_turns.get(&reader) else { continue };
        ensure!(
            shown < *omitted,
            Promise::TurnOrder,
            "{:?} shows turn={shown:?} of timeline={} without turn={omitted:?}",
            transactions[reader].id,
            timelines[reader - call_count]
        );
    }
    Ok(())
}
