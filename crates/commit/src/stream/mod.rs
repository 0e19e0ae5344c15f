//! The commit of attempts that share contended cells: a pipelined stream of batches.
//!
//! | Role | Runs on | Job |
//! |---|---|---|
//! | [`Learner`] | The attempt's executor | Collects the votes, submits the attempt, and passes on its decision |
//! | [`Participant`] | Each timeline of the attempt but the sequencer | Prepares its **branch**, and applies commits in stream order |
//! | [`Sequencer`] | One timeline | Orders submitted attempts into batches, without waiting for earlier batches |
//! | [`Mirror`] | Usually three processes, in memory | Keeps a copy of the batches outside the sequencer's timeline |
//! | [`Witness`] | The directory timeline | Records where a stream ends. It is not used while nothing fails |
//!
//! A batch is **chosen** when it is in the sequencer's log and at least half of the mirrors have it with all earlier batches,
//! or when it is within the stream's [`Closure`]. An attempt commits if and only if it is in a chosen batch.
//!
//! In terms of Paxos Commit, the sequencer is the last participant to vote, the mirrors are the acceptors of ballot 0, and
//! the witness is the only acceptor of the one higher ballot. Any two of the sequencer, the witness and a majority of the
//! mirrors can decide every attempt:
//!
//! - Without the witness, the sequencer's leader sends its batches to the mirrors again, and half of them are enough. A
//!   mirror counts as failed if it is fenced, or if it lacks a batch that is already forgotten.
//! - Without the mirrors, the sequencer stops appending and offers the witness its whole log as the closure.
//! - Without the sequencer, the witness fences a majority of the mirrors, and takes the longest of their copies.
//!
//! # Invariants
//! - Only the leader that opened a stream appends to it, so its refusals need no log entry.
//! - A batch leaves the sequencer only when it is committed there.
//! - A mirror is one process. After a restart, a node never answers for a stream of an earlier process.
//! - The first closure that the witness commits is final, and includes every batch that at least half of the mirrors have.
//! - A batch is forgotten only when every participant has durably applied it. After that its attempts read as aborted,
//!   which has no effect, because a decision applies only where the attempt is still prepared.
//!
//! # The caller's obligations
//! Those of [`crate::ResourceManager`]: the writes of one call share a log entry, each [`crate::Gate`] is honored, and the state of a
//! timeline's role is dropped with its leadership.

mod learner;
mod messages;
mod mirror;
mod participant;
mod sequencer;
mod witness;

pub use learner::{Learner, Resolution};
pub use messages::*;
pub use mirror::Mirror;
pub use participant::{BranchVote, Participant, ParticipantEffect};
pub use sequencer::{Executed, Sequencer, SequencerEffect, StoredBatch};
pub use witness::{ClosureRecord, Witness, WitnessEffect};
