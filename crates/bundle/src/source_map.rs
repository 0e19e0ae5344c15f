//! Positions in generated JavaScript, mapped to positions in the TypeScript source.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Module;

/// Both numbers start at 1, as in a stack trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub line: u32,
    pub column: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct SourceMap {
    /// `(generated, source)` pairs in ascending order.
    pub mappings: Vec<(Position, Position)>,
}

/// The mappings can outweigh the code, so they are stored as one string of varints.
impl From<SourceMap> for Bytes {
    fn from(source_map: SourceMap) -> Self {
        postcard::to_stdvec(&source_map.mappings).expect("writing to a vector cannot fail").into()
    }
}

impl TryFrom<Bytes> for SourceMap {
    type Error = postcard::Error;

    fn try_from(encoded: Bytes) -> Result<Self, Self::Error> {
        Ok(Self { mappings: postcard::from_bytes(&encoded)? })
    }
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

/// Returns the frames of a QuickJS stack trace that are in `modules`, one on each line, with source positions.
pub fn map_stack_trace(modules: &[Module], stack: &str) -> String {
    let frames = stack.lines().filter_map(|line| map_frame(modules, line));
    frames
        .map(|(function, file, Position { line, column })| format!("    at {function} ({file}:{line}:{column})\n"))
        .collect()
}

/// Parses `at function (file:line:column)`. The file name can contain spaces and parentheses.
fn map_frame<'a>(modules: &'a [Module], line: &'a str) -> Option<(&'a str, &'a str, Position)> {
    let (function, location) = line.trim().strip_prefix("at ")?.strip_suffix(')')?.split_once(" (")?;
    let mut parts = location.rsplitn(3, ':');
    let generated = Position { column: parts.next()?.parse().ok()?, line: parts.next()?.parse().ok()? };
    let file = parts.next()?;
    let module = modules.iter().find(|module| module.name == file)?;
    Some((function, &module.name, module.source_map.find_source_position(generated)?))
}
