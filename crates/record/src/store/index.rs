//! The index of one segment. It is split into buckets, so that a lookup reads a small part of the file.
//!
//! ```text
//! file = offset:u32le{64} block{64}       each block is a `Bucket` in postcard, and then the epoch of each extent
//! ```
//!
//! Releases up to 0.3.0 wrote no epochs. Their turns have the epoch 0.

use std::{fs::File, os::unix::fs::FileExt};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vatline_backup::archive::append_block;
use vatline_model::{Caller, TimelineId, Timestamp, admin::record::TurnId, append_encoded, decode_sequence};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::read_block;
use crate::run::TurnRun;

const BUCKET_COUNT: usize = 64;
const OFFSET_BYTES: usize = size_of::<u32>();

/// Describes one [`TurnRun`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub timeline: TimelineId,
    pub first_index: u64,
    pub last_index: u64,
    /// See [`TurnRun::start_clock`].
    pub start_clock: Timestamp,
    pub earliest: Timestamp,
    pub latest: Timestamp,
    pub block_offset: u32,
    /// Of the last turn.
    #[serde(skip)]
    epoch: u64,
}

impl Extent {
    pub fn get_last_turn(&self) -> TurnId {
        TurnId { index: self.last_index, epoch: self.epoch }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Bucket {
    /// In the order of the segment.
    pub extents: Vec<Extent>,
    /// The little-endian hash of each call's id, with the offset of its block.
    pub calls: Vec<([u8; 4], u32)>,
}

#[derive(Clone)]
pub(super) struct SegmentIndex(Vec<Bucket>);

impl Default for SegmentIndex {
    fn default() -> Self {
        Self(vec![Bucket::default(); BUCKET_COUNT])
    }
}

/// Returns `None` for a message, which has no id.
pub(super) fn hash_caller(caller: Caller) -> Option<u32> {
    match caller {
        Caller::Numbered { session, number } => Some(xxh3_64_with_seed(&session.0, number) as u32),
        Caller::Keyed(key) => Some(xxh3_64(key.as_bytes()) as u32),
        Caller::Outbox(_) => None,
    }
}

impl SegmentIndex {
    /// `selector` is a timeline's id or a call's hash.
    pub fn get_bucket(&self, selector: u32) -> &Bucket {
        &self.0[selector as usize % BUCKET_COUNT]
    }

    pub fn add_run(&mut self, run: &TurnRun, block_offset: u32) {
        let (timeline, turn_count) = (run.timeline, run.get_start().turn_count);
        let mut extent = Extent {
            timeline,
            first_index: turn_count + 1,
            last_index: turn_count,
            start_clock: run.start_clock,
            earliest: Timestamp(u64::MAX),
            latest: Timestamp(0),
            block_offset,
            epoch: 0,
        };
        for turn in run.iter_turns() {
            (extent.last_index, extent.epoch) = (turn.index, turn.epoch);
            extent.earliest = extent.earliest.min(turn.view.get_time());
            extent.latest = extent.latest.max(turn.view.get_time());
            if let Some(hash) = turn.get_call().and_then(|call| hash_caller(crate::run::clear_secret(call.caller))) {
                self.0[hash as usize % BUCKET_COUNT].calls.push((hash.to_le_bytes(), block_offset));
            }
        }
        self.0[timeline.0 as usize % BUCKET_COUNT].extents.push(extent);
    }

    pub fn get_latest_timestamp(&self) -> Option<Timestamp> {
        self.0.iter().flat_map(|bucket| &bucket.extents).map(|extent| extent.latest).max()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = vec![0; BUCKET_COUNT * OFFSET_BYTES];
        for (number, bucket) in self.0.iter().enumerate() {
            let offset = (encoded.len() as u32).to_le_bytes();
            encoded[number * OFFSET_BYTES..][..OFFSET_BYTES].copy_from_slice(&offset);
            let mut content = postcard::to_stdvec(bucket).expect("a bucket is serializable");
            bucket.extents.iter().for_each(|extent| append_encoded(&mut content, &extent.epoch));
            append_block(&mut encoded, &content);
        }
        encoded
    }

    /// Like [`Self::get_bucket`], for an index in a file.
    pub fn read_bucket(file: &File, selector: u32) -> Result<Bucket> {
        let mut offset = [0; OFFSET_BYTES];
        file.read_exact_at(&mut offset, (selector as usize % BUCKET_COUNT * OFFSET_BYTES) as u64)?;
        let content = read_block(file, u32::from_le_bytes(offset))?;
        let (mut bucket, epochs) = postcard::take_from_bytes::<Bucket>(&content)?;
        bucket.extents.iter_mut().zip(decode_sequence(epochs)).for_each(|(extent, epoch)| extent.epoch = epoch);
        Ok(bucket)
    }
}
