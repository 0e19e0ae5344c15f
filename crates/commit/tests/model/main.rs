//! A model of commit, recovery and forgetting of one attempt, on the production `Initiator`, `ResourceManager` and `Witness`.
//!
//! Messages are lost, duplicated, reordered and arbitrarily late. Prepare requests arrive at any time, also again, and
//! validation passes or fails. Horizons rise, the executor gives up and recoveries start at any time. A leader change loses the
//! leader's memory, and the deposed leader keeps running.
//!
//! An entry of the current leader commits at once, and an entry of a deposed leader never does. That covers a lagging
//! log: a later commit only delays messages, and a leader whose last entries are lost behaves like one that was deposed
//! before the first of them.
//!
//! `search` enumerates small configurations, and `walk` samples large ones. Both check `progress` under each fault set.

mod actor;
mod bugs;
mod progress;
mod properties;
mod search;
mod set;
mod topology;
mod walk;
