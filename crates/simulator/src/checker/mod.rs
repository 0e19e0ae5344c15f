//! One checker per promise. Each is a function of recorded data, and knows nothing of the protocol.

mod atomicity;
mod cluster;
mod domains;
mod graph;
mod history;
mod messages;
mod outcome;
mod serializability;
#[cfg(test)]
mod tests;
mod turn_order;

pub use atomicity::check_atomicity;
pub use cluster::*;
pub use domains::{CommittedMembership, DomainRisk, MembershipHistory, check_failure_domains};
pub use history::{Answer, EventIndex, History, Operation, OperationKind, TurnIndexes};
pub use messages::check_messages;
pub use outcome::check_outcomes;
pub use serializability::check_serializability;
pub use turn_order::check_turn_order;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Serializability,
    Atomicity,
    Outcome,
    Messages,
    /// A query shows no turn of a timeline without the earlier ones.
    TurnOrder,
    /// Each object runs each conversion once, and a class has objects of at most two generations.
    Migration,
    /// All replicas of a timeline have one digest at each index.
    ReplicaAgreement,
    /// The loss of one timeline does not stop transactions on the others.
    FaultIsolation,
    /// After the faults end, every request is answered and nothing stays prepared.
    Progress,
    /// A valid request gets a response that the client protocol allows, and no assertion fails.
    Protocol,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?} violated: {description}")]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

impl Violation {
    pub fn new(promise: Promise, description: impl Into<String>) -> Self {
        Self { promise, description: description.into() }
    }
}

/// Returns a [`Violation`] from the enclosing function unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $promise:expr, $($description:tt)+) => {
        if !$condition {
            return Err($crate::checker::Violation::new($promise, format!($($description)+)));
        }
    };
}
pub(crate) use ensure;

/// Runs every checker of client histories.
pub fn check_history(history: &History) -> Result<(), Violation> {
    check_outcomes(history)?;
    check_serializability(history)?;
    check_atomicity(history)?;
    check_turn_order(history)?;
    check_messages(history)
}
