//! The application that simulations run: programs, their generator and their engine. It knows nothing of faults.

mod engine;
mod generator;
mod guesses;
mod payload;
mod program;

pub use engine::{METHOD, ProgramEngine, decode_failure, get_target};
pub use generator::Generator;
pub use guesses::{GuessCounts, clear_guesses, count_guesses};
pub use payload::{decode_payload, encode_payload};
pub use program::*;
