//! A model of streams, on the production `Learner`, `Participant`, `Sequencer`, `Mirror` and `Witness`.
//!
//! Every message that was ever sent can arrive at any time, any number of times, or never. The sequencer may refuse any
//! submitted attempt, and may append them in any order, alone or in pairs. A [`topology::Fault`] can happen at any time.
//!
//! An entry of the current leader commits at once, and an entry of a deposed leader never does. That covers a lagging
//! log: a later commit only delays messages, and a leader whose last entries are lost behaves like one that was deposed
//! before the first of them. Clocks advance only as far as the state machines require of their callers.
//!
//! `search` enumerates small configurations and samples large ones. It checks `safety` and `progress` in every state.

mod executor;
mod node;
mod progress;
mod safety;
mod search;
#[allow(dead_code)]
#[path = "../model/set.rs"]
mod set;
mod state;
mod tests;
mod topology;
