//! Bounds the trips, frames, log entries, allocations and bytes of each kind of transaction in `examples/furlong`.
//!
//! A trip is a one-way network hop on the critical path, including the request and the answer. Every hop takes exactly
//! `TRIP_TIME` and all else takes almost no time, so the median latency gives the trips, whatever the messages are.
//! A wait for a timer or for another transaction counts as the trips that would fit in it. Frames are those between
//! nodes, including those after the answer, less those of an idle cluster. `--no-capture` prints the costs.

mod calls;
mod marketplace;
mod queries;
