//! Output of `console.log` and its relatives.

use crate::{ObjectId, TimelineId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConsoleLevel {
    Debug,
    Info,
    Warn,
    Error,
}

/// One call of a `console` method. `text` never contains a token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConsoleLine {
    pub level: ConsoleLevel,
    pub text: String,
    /// The timeline, id and class of the object whose code made the call.
    pub timeline: TimelineId,
    pub object: ObjectId,
    pub class_name: String,
    /// The id of the call, or of a handler's message. The transaction layer sets it. A query has none.
    pub call_id: Option<String>,
}

/// Receives the lines of [`crate::Engine::publish_console_lines`].
pub type ConsoleSink = Box<dyn FnMut(ConsoleLine)>;
