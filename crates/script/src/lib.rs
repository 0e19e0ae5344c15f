//! The object model on QuickJS: [`ScriptEngine`] runs a compiled application against a [`vatline_model::Turn`].
//!
//! | Module | Job |
//! |---|---|
//! | `engine` | The entry point |
//! | `application` | Loads a bundle into a frozen sandbox (`js/`) and indexes its classes |
//! | `execution` | One run of one invocation: calls, awaits, fields, collections, facets, fetches |
//! | [`layout`] | The rows and cells in which objects are stored |
//! | [`memory`] | An in-memory turn for tests and benchmarks |
//! | `quickjs` | The safe interface to QuickJS, and the enforcement of [`Limits`] |
//!
//! # Invariants
//! - Everything that is reachable from the global object or a module is frozen, so nothing outlives an execution.
//! - An execution is a function of its invocation and the cells that it reads. Which rows happen to be fetched does
//!   not change the order in which JavaScript runs.
//! - The first failure ends the execution. Application code cannot catch it.

mod application;
mod candidate;
mod collation;
mod engine;
mod execution;
mod job_notices;
pub mod layout;
mod limits;
mod load_time;
pub mod memory;
mod native;
mod packages;
mod pure_natives;
mod quickjs;
mod random;
mod stack_trace;

pub use engine::ScriptEngine;
pub use limits::{Limits, REQUIRED_THREAD_STACK_BYTES};
pub use load_time::add_load_time;
pub use quickjs::read_other_thread_cpu_time;
pub use vatline_model::{ConsoleLevel, ConsoleLine, ConsoleSink};
