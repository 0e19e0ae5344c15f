//! A submission in the form in which its root sends it, and in which it waits at the sequencer.
//!
//! A decoded submission is about 30 allocations. If they were made at its arrival, they would have left the CPU's caches by its
//! execution, and those of a long queue would all come from outside the allocator's cache. So it is decoded right before.
//! The footprint of a branch is not decoded even then, if the execution repeats it exactly.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vatline_commit::{AttemptId, stream::Stream};
use vatline_model::{SmallBytes, append_encoded, prefetch::prefetch_bytes};

use super::Submission;
use crate::cells::{Digest, Footprint, RowFootprint};

const TYPICAL_ENCODED_BYTES: usize = 2048;
const TYPICAL_FOOTPRINT_BYTES: usize = 512;

/// What the sequencer needs to know of a queued submission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SubmissionHeader {
    pub attempt: AttemptId,
    pub stream: Stream,
    /// It has no branches, so it can commit without the mirror.
    pub is_direct: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EncodedSubmission {
    pub header: SubmissionHeader,
    body: Bytes,
}

#[derive(Debug)]
pub(crate) enum QueuedSubmission {
    Decoded(Arc<Submission>),
    Encoded(Bytes),
}

impl Submission {
    pub fn get_header(&self) -> SubmissionHeader {
        let is_direct = self.branches.is_empty() && self.copies.is_none();
        SubmissionHeader { attempt: self.attempt, stream: Stream::clone(&self.stream), is_direct }
    }

    pub fn encode(&self) -> EncodedSubmission {
        let mut body = Vec::with_capacity(TYPICAL_ENCODED_BYTES);
        append_encoded(&mut body, self);
        EncodedSubmission { header: self.get_header(), body: body.into() }
    }
}

impl EncodedSubmission {
    pub fn into_parts(self) -> (SubmissionHeader, QueuedSubmission) {
        (self.header, QueuedSubmission::Encoded(self.body))
    }
}

impl QueuedSubmission {
    pub fn prefetch(&self) {
        if let Self::Encoded(body) = self {
            prefetch_bytes(body.as_ptr(), body.len().min(TYPICAL_ENCODED_BYTES));
        }
    }

    /// Returns `None` for a malformed one, which is dropped like a malformed frame.
    pub fn decode(self) -> Option<Arc<Submission>> {
        match self {
            Self::Decoded(submission) => Some(submission),
            Self::Encoded(body) => postcard::from_bytes(&body)
                .inspect_err(|error| tracing::warn!(%error, byte_count = body.len(), "dropped a malformed submission"))
                .ok(),
        }
    }
}

/// The prepared footprint of a branch. The sequencer gets it without the versions of its rows.
#[derive(Clone, Debug)]
pub(crate) struct BranchFootprint {
    /// `None` in the root.
    encoded: Option<SmallBytes>,
    decoded: OnceLock<Arc<Footprint>>,
}

/// Returns the encoding that `footprint` would have without the versions of its rows.
fn encode_unversioned(Footprint { rows, scans, sends, outcomes, turns }: &Footprint) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(TYPICAL_FOOTPRINT_BYTES);
    append_encoded(&mut encoded, &rows.len());
    for (key, RowFootprint { cells, base, is_read_whole, version: _ }) in rows {
        append_encoded(&mut encoded, &(key, cells, base, is_read_whole, None::<Digest>));
    }
    append_encoded(&mut encoded, &(scans, sends, outcomes, turns));
    encoded
}

impl BranchFootprint {
    /// Returns true only if `executed` has exactly the prepared locks and writes.
    pub fn is_repeated_by(&self, executed: &Footprint) -> bool {
        self.encoded.as_ref().is_some_and(|encoded| **encoded == *encode_unversioned(executed))
    }

    /// # Panics
    /// If the root has sent a malformed one.
    pub fn get_shared(&self) -> &Arc<Footprint> {
        self.decoded.get_or_init(|| {
            postcard::from_bytes(self.encoded.as_deref().unwrap_or_default())
                .expect("a submitted footprint is well-formed")
        })
    }
}

impl From<Arc<Footprint>> for BranchFootprint {
    fn from(footprint: Arc<Footprint>) -> Self {
        Self { encoded: None, decoded: footprint.into() }
    }
}

impl Deref for BranchFootprint {
    type Target = Footprint;

    fn deref(&self) -> &Footprint {
        self.get_shared()
    }
}

impl Serialize for BranchFootprint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.encoded {
            Some(encoded) => serializer.serialize_bytes(encoded),
            None => serializer.serialize_bytes(&encode_unversioned(self)),
        }
    }
}

impl<'de> Deserialize<'de> for BranchFootprint {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self { encoded: Some(SmallBytes::deserialize(deserializer)?), decoded: OnceLock::new() })
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{Key, KeySpace};

    use super::*;
    use crate::cells::Write;

    fn create_footprint(value: u8, version: Option<Digest>) -> Footprint {
        let mut row = RowFootprint { version, ..RowFootprint::default() };
        row.write_cell(b"serial", Write::Put(Some([value][..].into())));
        Footprint { rows: vec![(Key::new(KeySpace::Object), row)], ..Footprint::default() }
    }

    #[test]
    fn received_footprint_is_compared_without_its_versions_and_without_decoding() {
        let sent = BranchFootprint::from(Arc::new(create_footprint(1, Some(Digest([7; 16])))));
        let received: BranchFootprint = postcard::from_bytes(&postcard::to_stdvec(&sent).unwrap()).unwrap();
        assert!(received.is_repeated_by(&create_footprint(1, None)));
        assert!(!received.is_repeated_by(&create_footprint(2, None)));
        assert!(received.decoded.get().is_none());
        assert_eq!(postcard::to_stdvec(&*received), postcard::to_stdvec(&create_footprint(1, None)));
    }
}
