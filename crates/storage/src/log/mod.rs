//! The write-ahead log: consecutively numbered segment files that hold frames, one frame per group commit.
//!
//! # Invariants
//! - A frame is written only after every earlier frame is synced. Its first sequence therefore also states the highest
//!   synced sequence, and only the last frame can be torn.
//! - A frame starts at a block boundary, so a write never touches a block that holds synced records.
//! - Segment numbers have no gaps, because each directory change is synced before the next.
//! - A segment gets frames only while a later one exists, so the loss of the newest files leaves one that has frames last.
//! - Only a segment's sole frame can exceed the length in its header, and the file is durably extended before that frame
//!   is written. So every truncation is noticed.
//! - The segment with the last record before the truncation point is kept, so recovery always finds the sequence.
//!
//! # Torn tail or damage
//! Recovery stops at the first invalid frame. If a later frame or the state store proves that it had been synced, the
//! log is damaged. Otherwise its parity restores it, or it lacks several blocks and is discarded. If each of its sectors is
//! old or new, it counts as torn. Any other sector shows corruption, before or after the sync, so only peers can tell
//! whether it mattered.

mod batch;
mod format;
mod handle;
mod parity;
mod pool;
mod recovery;
mod segment;
mod witness;
mod writer;

pub use batch::{LogBatch, LogSequence, MAX_RECORD_BYTES};
pub use format::MIN_FRAME_BYTES;
pub(crate) use format::parse_segment_name;
pub use handle::LogHandle;
pub use recovery::open_log;
pub(crate) use witness::{LogWitness, read_witness};
pub use writer::LogWriter;

#[derive(Clone, Debug)]
pub struct LogOptions {
    /// Marks the frames of a new log. It must be unpredictable, so that application data cannot imitate a frame.
    pub log_id: u64,
    /// The size of a segment while the log is short. A multiple of 4096, at least 12288.
    pub min_segment_bytes: u64,
    /// Segments grow with the retained log up to this size.
    pub max_segment_bytes: u64,
    /// Whether a thread prepares and recycles segments. Without it, that work is done within the calls.
    pub has_maintenance_thread: bool,
}

impl LogOptions {
    /// The settings of a node. An idle log takes 3 MiB.
    pub fn new(log_id: u64) -> Self {
        Self { log_id, min_segment_bytes: 1 << 20, max_segment_bytes: 16 << 20, has_maintenance_thread: true }
    }

    /// Small segments and no thread, so that a run is deterministic and rotates often.
    pub fn for_simulation(log_id: u64) -> Self {
        Self { log_id, min_segment_bytes: 32 << 10, max_segment_bytes: 128 << 10, has_maintenance_thread: false }
    }
}
