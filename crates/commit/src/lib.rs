//! Paxos Commit (Gray and Lamport, "Consensus on Transaction Commit"), with timelines as participants and acceptors.
//!
//! A [`Site`] is the leader of one timeline, in both roles. A [`Learner`] is the executor's view of one attempt. Both
//! are plain values without time or I/O, so a model checker can enumerate their states.
//!
//! # Differences from the paper
//! - An acceptor accepts all instances of an attempt at once, and a recovery uses one ballot for all of them. The
//!   accepted values are therefore stored as one [`Decision`]: `Commit` stands for `Prepared` in every instance.
//! - An `Aborted` vote goes only to the executor. Nobody but the participant can propose `Prepared` in its instance, so
//!   a durable refusal already fixes the decision.
//! - Attempts are forgotten; see the horizon in [`Site`].

mod acceptor;
mod learner;
mod messages;
mod recovery;
mod site;

pub use acceptor::AcceptorRecord;
pub use learner::{Conclusion, Learner};
pub use messages::*;
pub use site::{Admission, Effect, Gate, PreparedVote, Site};
