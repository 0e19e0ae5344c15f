//! The asynchronous client of Vatline's binary protocol.
//!
//! A [`Client`] pipelines requests over one TLS connection per node, sends each straight to the leader of its timeline,
//! and repeats it through a failover. It runs on Tokio, and is cheap to clone.
//!
//! ```no_run
//! use vatline_client::{Client, ClientConfig, parse_token};
//!
//! # async fn run(root_token: &str) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(ClientConfig::load("my-cluster")?)?;
//! let root = parse_token(root_token)?;
//! let account = client.call(root, "openAccount", &["Ada".into()]).await?.as_token().ok_or("expected a reference")?;
//! client.call(account, "deposit", &[500.into()]).await?;
//! assert_eq!(client.query(account, "getBalance", &[]).await?.as_i64(), Some(500));
//! client.close().await;
//! # Ok(())
//! # }
//! ```
//!
//! [`Client::prepare_call`] gives a call's id before it is sent, so that another process can ask for its outcome.
//!
//! # Invariants
//! - Every copy of a call has the same id, so it takes effect at most once.
//! - A call fails with [`Error::Refused`] only if no copy that this client sent with its id can have been proposed.

mod admin;
mod call;
mod client;
mod config;
mod connection;
mod delivery;
mod error;
mod progress;
mod record;
mod retry_budget;
mod router;
mod session;
mod watch;

pub use admin::{Deployer, Destination, MemberList};
pub use call::{CallOptions, PreparedCall};
pub use client::{Client, DEFAULT_TIMEOUT, Outcome};
pub use config::{CLIENT_CONFIG_FILE, ClientConfig, ConfigError, OPERATOR_CREDENTIAL_FILE, Seed};
pub use error::Error;
pub use record::{CallMatches, FoundPage, RecordCursor, RecordFollower, TimelineEnd, TimelineScan, UnlistedVats};
/// For the node that serves a follower.
#[doc(hidden)]
pub use record::{
    end as record_ends,
    messages::{self as record_messages, FollowRequest, RecordBatch},
};
/// For the simulator's client.
#[doc(hidden)]
pub use retry_budget::{BudgetKey, RetryBudget};
pub use vatline_model::{
    ErrorCode, Failure, NodeId, ThrownError, TimelineId, Token, TransactionId,
    admin::record::{Change, ChangeAction, RecordedTurn, TurnFilter, TurnKind},
    client::CallKind,
};
pub use vatline_value::{
    Value, decode_error_data, format_token, format_transaction_id, parse_token, parse_transaction_id,
};
pub use watch::Watch;
/// For a node's HTTP API.
#[doc(hidden)]
pub use watch::{BytePool, ResultBudget, WatchOptions};

/// The Rust examples of the manual are doc tests.
#[cfg(doctest)]
mod manual {
    #[doc = include_str!("../../../docs/record.md")]
    mod record {}
    #[doc = include_str!("../../../docs/rust-client.md")]
    mod rust_client {}
}
