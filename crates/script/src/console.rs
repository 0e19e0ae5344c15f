//! Output of `console.log` and its relatives.

use vatline_model::{ObjectId, TimelineId};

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
}

/// Receives the lines of each execution that returns or fails, when it ends. The lines of an execution that is
/// incomplete or over budget are dropped, because it runs again. A transaction that conflicts can still print twice.
pub type ConsoleSink = Box<dyn FnMut(ConsoleLine)>;
