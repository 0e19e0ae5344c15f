//! Paxos Commit (Gray and Lamport, "Consensus on Transaction Commit"), with timelines as participants. One Paxos instance
//! chooses the decision of an attempt. Its acceptors are the participants and a witness.
//!
//! | Role | Runs on | Job |
//! |---|---|---|
//! | [`Initiator`] | The executor's process | Collects the votes, and proposes `Commit` in ballot 0 |
//! | Participant ([`ResourceManager`]) | Each timeline of the attempt | Logs its vote, accepts ballots and applies the decision |
//! | Root ([`ResourceManager`]) | The participant that has the outcome | Recovers the attempt with all participants |
//! | [`Witness`] | The directory | Recovers it with any one participant. It is not used while nothing fails |
//!
//! All are plain values without time or I/O, so a model checker can enumerate their states. Attempts that share contended
//! cells use a [`stream`] instead.
//!
//! # Quorums
//! A quorum is **all participants**, or **the witness and any one participant**. Any two of these intersect.
//!
//! # Ballot 0
//! Each participant logs its vote and sends it to the initiator. With every vote, that proposes `Commit`, and each
//! participant logs its acceptance. With every acceptance, `Commit` is chosen and the client is answered. A higher ballot
//! proposes `Abort` unless it finds an accepted value, so an initiator that has proposed nothing can abort by itself.
//!
//! # Forgetting
//! The initiator's decision leaves no record. A participant that has missed it needs to learn only that another has closed
//! the attempt without a record. Then either every participant has accepted `Commit` or none ever will, so its own acceptor
//! has the decision. A recovery's decision does leave a [`Record`], until every timeline that could ask for it has finished.
//!
//! # Invariants
//! - A vote, a promise and an acceptance are durable before they are sent.
//! - Nothing prepares below the horizon of [`ResourceManager`].
//! - Only a prepared participant is an acceptor, and a decision applies only where the attempt is still prepared.

mod attempt_map;
mod closed;
mod initiator;
pub mod legacy;
mod messages;
mod paxos;
mod records;
mod resource_manager;
mod root_ballot;
pub mod stream;
mod tally;
mod witness;

pub use initiator::{Initiator, InitiatorStep};
pub use messages::*;
pub use paxos::{Acceptor, Answer, Ballot, Proposal, QUORUM_SIZE};
pub use resource_manager::{Admission, ResourceManager};
pub use witness::Witness;
