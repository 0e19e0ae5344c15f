//! Positions in generated JavaScript, mapped to positions in the TypeScript source.

use serde::{Deserialize, Serialize};

/// Both numbers start at 1, as in a stack trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub line: u32,
    pub column: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceMap {
    /// `(generated, source)` pairs in ascending order.
    pub mappings: Vec<(Position, Position)>,
}

impl SourceMap {
    /// Returns the source position of the last token that starts at or before `generated` on the same line, or else
    /// of the first token after it.
    pub fn find_source_position(&self, generated: Position) -> Option<Position> {
        let (before, after) = self.mappings.split_at(self.mappings.partition_point(|mapping| mapping.0 <= generated));
        let on_same_line = before.last().filter(|mapping| mapping.0.line == generated.line);
        on_same_line.or(after.first()).or(before.last()).map(|mapping| mapping.1)
    }
}
