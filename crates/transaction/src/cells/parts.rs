//! Divides a large footprint into parts, each of which a leader can send, validate or apply in one step.

use super::{Footprint, cost::StepCost};

/// The start of the next part. Rows come first, then scans, then messages. The last part has the outcomes and the turns.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PartCursor {
    pub part_count: u32,
    pub is_finished: bool,
    pub row_index: usize,
    scan_index: usize,
    pub send_index: usize,
}

impl PartCursor {
    /// Copies the next part, which ends with the first item that reaches `max_cost`.
    pub fn copy_next_part(&mut self, footprint: &Footprint, mut max_cost: usize) -> Footprint {
        let Footprint { rows, scans, sends, outcomes, turns } = footprint;
        let mut part = Footprint {
            rows: copy_items(rows, &mut self.row_index, &mut max_cost),
            scans: copy_items(scans, &mut self.scan_index, &mut max_cost),
            sends: copy_items(sends, &mut self.send_index, &mut max_cost),
            ..Footprint::default()
        };
        self.part_count += 1;
        self.is_finished = (self.row_index, self.scan_index, self.send_index) == (rows.len(), scans.len(), sends.len());
        if self.is_finished {
            (part.outcomes, part.turns) = (outcomes.clone(), turns.clone());
        }
        part
    }
}

fn copy_items<T: Clone + StepCost>(items: &[T], index: &mut usize, remaining_cost: &mut usize) -> Vec<T> {
    let start = *index;
    while let Some(item) = items.get(*index).filter(|_| *remaining_cost > 0) {
        *remaining_cost = remaining_cost.saturating_sub(item.get_step_cost());
        *index += 1;
    }
    items[start..*index].to_vec()
}

impl Footprint {
    pub fn append_part(&mut self, part: Self) {
        let Self { rows, scans, sends, outcomes, turns } = part;
        self.rows.extend(rows);
        self.scans.extend(scans);
        self.sends.extend(sends);
        self.outcomes.extend(outcomes);
        self.turns.extend(turns);
    }
}
