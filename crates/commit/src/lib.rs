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
//!
//! # Members and batches
//! An attempt that needs a contended cell should not hold it while its other participants prepare. As a **member**, it
//! prepares those first. Its last participant, the **linker**, then votes once for many members: it prepares a **batch**,
//! whose descriptor lists them. A batch and its members are one Paxos instance with several names.
//!
//! - A linker puts a member into at most one batch, and no acceptor hears of a batch before its vote is durable.
//! - A member's participant may not know its batch, and recovers under the member's name. An acceptor that knows the
//!   batch refuses that, and the recovery starts again under the batch's name. So only `Abort` is chosen under a member's.
//! - An acceptor that first hears of a batch takes over the promises and values that it has under its members' names.
//! - Those records last until the linker has finished with the member, which it does only with its batch.
//! - An acceptor that has a record of a member, or has forgotten it, accepts no ballot 0 of its batch.

mod acceptor;
mod closed;
mod learner;
mod messages;
mod recovery;
mod site;
pub mod stream;

pub use acceptor::AcceptorRecord;
pub use learner::{Conclusion, Learner};
pub use messages::*;
pub use site::{Admission, Effect, Gate, PreparedVote, Site};
