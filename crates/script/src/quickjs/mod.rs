//! A safe interface to the parts of QuickJS that the engine uses. All `unsafe` code of the crate is in this module.
//!
//! It binds `rquickjs-sys` directly, because the engine needs exotic objects without a heap allocation each, an
//! allocator that can refuse, and control of the interrupt interval (`journal/decisions/runtime/script-engine.md`).
//!
//! # Invariants
//! - Every [`Value`] and [`OwnedAtom`] owns one reference and keeps its [`Context`] alive.
//! - Values of different contexts are never mixed. An engine has one context at a time, and no value leaves it.
//! - An [`Atom`] is a borrowed key: its lifetime is that of its owner.
//! - `Err(Thrown)` means that an exception is pending in the context, or that the execution has been interrupted.
#![allow(unsafe_code, reason = "it calls the C interface of QuickJS")]

#[cfg(test)]
mod allocation_sweep;
mod allocator;
mod budget;
pub mod busy_clock;
mod callbacks;
mod context;
mod cpu_clock;
pub mod heap_account;
pub mod loader;
mod race_hooks;
mod snapshot;
mod value;
mod write_barrier;

pub use budget::{Budget, Resource};
pub use callbacks::Host;
pub use context::{Context, Snapshot};
pub use cpu_clock::read_other_thread_cpu_time;
pub use race_hooks::StrandEvent;
pub use value::{Atom, Kind, OwnedAtom, Settlement, Value};

/// JavaScript is unwinding.
#[derive(Clone, Copy, Debug)]
pub struct Thrown;

pub type JsResult<T> = Result<T, Thrown>;
