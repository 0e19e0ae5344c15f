//! Paxos Commit (Gray and Lamport, "Consensus on Transaction Commit"), with timelines as participants.
//!
//! | Role | Runs on | Job |
//! |---|---|---|
//! | Participant ([`ResourceManager`]) | Each timeline of the attempt | Logs its vote, and applies the decision |
//! | Holder ([`Holder`]) | The executor's process, and usually two others | Accepts ballot 0, in memory |
//! | Root ([`ResourceManager`]) | The participant that has the outcome | Logs a commit first, and remembers it for the others |
//! | Acceptor ([`ResourceManager`]) | The root and two other timelines | Accepts higher ballots. It is not used while nothing fails |
//!
//! All are plain values without time or I/O, so a model checker can enumerate their states. Attempts that share contended
//! cells use a [`stream`] instead.
//!
//! # Ballot 0
//! Each participant logs its vote and sends it to the descriptor's holders. A holder that has every vote votes in turn to
//! the executor's process. Once that has every holder's vote, `Commit` is chosen and the client is answered, after one
//! round of replication. The root then logs the commit and sends it to the other participants. An `Aborted` vote goes only
//! to the executor, because a durable refusal already fixes the decision.
//!
//! # Recovery
//! A prepared participant first needs a decision that cannot contradict ballot 0. Any one of these gives it:
//!
//! | Evidence | Permits |
//! |---|---|
//! | A holder has every vote, or the root has polled every vote | `Commit` |
//! | A holder is **fenced**, so that it takes no further vote | `Abort` |
//! | A participant has finished while the root is still prepared | `Abort` |
//! | An acceptor has accepted a decision | That one |
//!
//! Both can be permitted at once, so a Paxos ballot among the acceptors chooses. A holder that has lost its memory gives no
//! evidence, which can delay a decision and never changes one.
//!
//! # Invariants
//! - A vote is durable before it is sent, and nothing prepares below the horizon of [`ResourceManager`].
//! - A holder is one process. After a restart, a node never answers for a tally of an earlier process.
//! - Unless a recovery has chosen it, no participant applies a commit before it is durable at the root.
//! - A [`Record`] stays until every participant has finished. After that the attempt reads as aborted, which has no effect,
//!   because a decision applies only where the attempt is still prepared.

mod closed;
mod holder;
pub mod legacy;
mod messages;
mod paxos;
mod resource_manager;
pub mod stream;
mod tally;

pub use holder::Holder;
pub use messages::*;
pub use paxos::{Acceptor, Answer, Ballot, Proposal, QUORUM_SIZE};
pub use resource_manager::{Admission, ResourceManager};
