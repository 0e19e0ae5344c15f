//! The commit of attempts that share contended cells: a pipelined stream of batches.
//!
//! | Role | Runs on | Job |
//! |---|---|---|
//! | [`Learner`] | The attempt's executor | Collects the votes, submits the attempt, and passes on its decision |
//! | [`Participant`] | Each timeline of the attempt but the sequencer | Prepares its **branch**, and applies commits in stream order |
//! | [`Sequencer`] | One timeline | Orders submitted attempts into batches, without waiting for earlier batches |
//! | [`Mirror`] | Another timeline | Logs a copy of the batches, on other nodes than the sequencer's |
//! | [`Witness`] | The directory timeline | Records where a stream ends. It is not used while nothing fails |
//!
//! An attempt commits if and only if it is in a **chosen** batch, and the chosen batches are a prefix of the sequencer's log.
//! In terms of Paxos Commit, the sequencer is the last participant to vote. Each of these quorums then decides:
//!
//! | Quorum | Used | Result |
//! |---|---|---|
//! | The sequencer and the mirror | While nothing fails | A batch is chosen once the mirror has logged it and all earlier ones |
//! | The sequencer and the witness | Without the mirror | The sequencer stops appending, and offers its whole log as the [`Closure`] |
//! | The mirror, the witness and one participant | Without the sequencer | The witness fences the mirror, and takes its copy as the closure |
//! | The sequencer and all participants of a batch | Without the mirror and the witness | They accept the batch, once all earlier ones are chosen |
//!
//! The batches of a closure are chosen. The last quorum can choose further ones, so a closure alone aborts nothing. [`Ballot`]s
//! order the two as in Paxos: an attempt outside the closure aborts when the witness, and then the sequencer or a participant,
//! have accepted that in one ballot. A participant shows the witness the [`Proposal`] that it has accepted, which extends the
//! closure unless the witness has accepted an abort in a higher ballot.
//!
//! # Invariants
//! - Only the leader that opened a stream appends to it, so its refusals need no log entry.
//! - A batch leaves the sequencer only when it is committed there, and likewise a receipt, a promise and an acceptance.
//! - A closure includes every batch that the mirror ever accepts, and never shrinks.
//! - A batch is forgotten only when every participant has durably applied it. After that its attempts read as aborted,
//!   which has no effect, because a decision applies only where the attempt is still prepared.
//!
//! # The caller's obligations
//! Those of [`crate::ResourceManager`]: the writes of one call share a log entry, each [`crate::Gate`] is honored, and the state of a
//! timeline's role is dropped with its leadership.

mod ballot;
mod learner;
mod messages;
mod mirror;
mod mirror_format;
mod participant;
mod sequencer;
mod witness;

pub use ballot::{Ballot, Proposal, Quorum};
pub use learner::{Learner, Resolution};
pub use messages::*;
pub use mirror::{Mirror, MirrorEffect, MirrorRecord};
pub use participant::{BranchVote, LastCommit, Participant, ParticipantEffect, Promise};
pub use sequencer::{Executed, ExecutedBranch, Sequencer, SequencerEffect, StoredBatch};
pub use witness::{AbortRecord, ClosureRecord, Witness, WitnessEffect};
