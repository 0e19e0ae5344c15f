//! What a follower and the node that serves it send each other. `/v1/record` has the same request and batch.

use serde::{Deserialize, Serialize};
use vatline_model::{TimelineId, admin::record::RecordedTurn};

use super::RecordCursor;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowRequest {
    pub cursor: Option<RecordCursor>,
    pub timelines: Option<Vec<TimelineId>>,
    pub classes: Option<Vec<String>>,
    pub whole_transactions: Option<bool>,
    pub index_order: Option<bool>,
    pub limit: Option<usize>,
    pub wait_ms: Option<u64>,
    #[serde(default)]
    pub skip_to_end: bool,
}

impl FollowRequest {
    pub const MAX_LIMIT: usize = 10_000;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RecordBatch {
    pub turns: Vec<RecordedTurn>,
    pub cursor: RecordCursor,
    /// In RFC 3339. The cursor is past every transaction with an earlier time.
    pub complete_until: Option<String>,
    /// The page has ended at a limit, and not at the end of the record.
    pub has_more: bool,
}

/// An operator request, which the node answers with a [`BatchPart`].
#[derive(Serialize, Deserialize)]
pub struct FollowMessage {
    pub follow_record: FollowStep,
    /// A node has only its digest, and needs it to ask the other nodes.
    pub credential: String,
}

impl FollowMessage {
    /// Starts its JSON, so that a node need not parse a cursor on its protocol thread.
    pub const PREFIX: &str = r#"{"follow_record":"#;
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FollowStep {
    ReadBatch(Box<FollowRequest>),
    /// Takes the [`BatchPart::next`] of the same node.
    ReadPart(PartPosition),
}

/// A part of [`RecordBatch::into_lines`], since a transaction can exceed a frame. It can begin and end within a line.
#[derive(Serialize, Deserialize)]
pub struct BatchPart {
    pub text: String,
    pub next: Option<PartPosition>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PartPosition {
    pub batch_id: u32,
    pub byte_offset: usize,
}

impl RecordBatch {
    /// Returns JSON Lines, since a turn can exceed the longest string of JavaScript: the batch without its turns, and then each
    /// turn without its changes, followed by an array for each change.
    pub fn into_lines(mut self) -> String {
        fn append_line(text: &mut Vec<u8>, line: &impl Serialize) {
            serde_json::to_writer(&mut *text, line).expect("a batch is serializable");
            text.push(b'\n');
        }
        let (turns, mut text) = (std::mem::take(&mut self.turns), Vec::new());
        append_line(&mut text, &self);
        for mut turn in turns {
            let changes = std::mem::take(&mut turn.changes);
            append_line(&mut text, &turn);
            changes.into_iter().for_each(|change| append_line(&mut text, &[change]));
        }
        String::from_utf8(text).expect("JSON is UTF-8")
    }

    pub(super) fn from_lines(text: &str) -> serde_json::Result<Self> {
        let mut lines = text.lines();
        let mut batch: Self = serde_json::from_str(lines.next().unwrap_or_default())?;
        for line in lines {
            match batch.turns.last_mut().filter(|_| line.starts_with('[')) {
                Some(turn) => turn.changes.extend(serde_json::from_str::<[_; 1]>(line)?),
                None => batch.turns.push(serde_json::from_str(line)?),
            }
        }
        Ok(batch)
    }
}
