//! Reads the amendments of the linked batches that release 0.1.0 may have left undecided. Nothing writes them any more.

use serde::Deserialize;

use crate::cells::Work;

#[derive(Debug, Deserialize)]
enum LinkedAmendment {
    /// The encoded work.
    Replacement(Vec<u8>),
    /// Bytes that overwrite the encoded prepared work, each run with its offset.
    Patch(Vec<(usize, Vec<u8>)>),
}

pub(super) fn apply_linked_amendment(prepared: &Work, amendment: &[u8]) -> Work {
    let encoded = match postcard::from_bytes(amendment).expect("an amendment is well-formed") {
        LinkedAmendment::Replacement(encoded) => encoded,
        LinkedAmendment::Patch(runs) => {
            let mut encoded = postcard::to_stdvec(prepared).expect("work is serializable");
            runs.iter().for_each(|(offset, bytes)| encoded[*offset..][..bytes.len()].copy_from_slice(bytes));
            encoded
        }
    };
    postcard::from_bytes(&encoded).expect("an amendment gives encoded work")
}
