//! Load generation and verification, through the public client only.
//!
//! [`furlong`] is the main job. It is a `driver::Workload`: it generates requests, and records their answers in a
//! ledger that is compared with the cluster's state after the run. [`hot_object`] and [`calls`] are others, and [`width`]
//! times single operations at small and large sizes. [`contention`] produces a [`schedule`] for each of its phases,
//! which the simulator can run too.
//!
//! # Invariants
//! - Load is open loop. Latency runs from a request's scheduled time, and is infinite without a final answer.
//! - Every call that may have committed has a known outcome before verification starts.

mod audit;
pub mod calls;
mod client_runner;
mod cluster;
pub mod cold_reads;
pub mod contention;
mod driver;
pub mod furlong;
pub mod hot_object;
pub mod idle_vats;
pub mod long_timeline;
mod metrics;
mod options;
mod phase_times;
mod plot;
mod probes;
mod progress;
mod report;
pub mod schedule;
mod search;
mod statistics;
mod time_table;
mod violations;
pub mod width;

pub use options::LoadOptions;
pub use report::Report;
