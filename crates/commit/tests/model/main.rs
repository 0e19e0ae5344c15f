//! A model of commit, recovery and forgetting, on the production `Site` and `Learner`.
//!
//! Messages are lost, duplicated, reordered and arbitrarily late. Prepare requests arrive at any time, also again, and
//! validation passes or fails. The horizon rises and recoveries start at any time. A leader change loses the leader's
//! memory, and the deposed leader keeps running. Any leader of a linker may refuse a member, or try to prepare any batch
//! whose members have voted.
//!
//! An entry of the current leader commits at once, and an entry of a deposed leader never does. That covers a lagging
//! log: a later commit only delays messages, and a leader whose last entries are lost behaves like one that was deposed
//! before the first of them.
//!
//! `protocol` enumerates small configurations, and `walk` samples large ones. The tests are in `independent` and `linked`.

mod bugs;
mod checks;
mod independent;
mod leader;
mod linked;
mod network;
mod properties;
mod protocol;
mod set;
mod topology;
mod walk;
