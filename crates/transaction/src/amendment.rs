//! How the decision of a linked member tells a participant that its prepared work has other values.
//!
//! A hot leader sends each amendment five times, so where it knows the prepared work it sends only the changed bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cells::{Digest, Work};

const MAX_COPIED_WORK_BYTES: usize = 2048;

/// What a hot leader knows of the encoded work that a participant has prepared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PreparedContent {
    Digest(Digest),
    Copy(Bytes),
}

/// The order of the variants is part of the disk format.
#[derive(Debug, Serialize, Deserialize)]
enum Amendment {
    /// The encoded work.
    Replacement(Vec<u8>),
    /// Bytes that overwrite the encoded prepared work, each run with its offset.
    Patch(Vec<(usize, Vec<u8>)>),
}

pub(crate) fn encode_work(work: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(work).expect("work is serializable")
}

impl PreparedContent {
    pub fn new(work: &Work, is_likely_amended: bool) -> Self {
        let encoded = encode_work(work);
        if is_likely_amended && encoded.len() <= MAX_COPIED_WORK_BYTES {
            Self::Copy(encoded.into())
        } else {
            Self::Digest(Digest::compute([Some(&encoded[..])]))
        }
    }

    /// Returns `None` if `work` is what was prepared.
    pub fn compute_amendment(&self, work: &Work) -> Option<Bytes> {
        let encoded = encode_work(work);
        let amendment = match self {
            Self::Digest(digest) if *digest == Digest::compute([Some(&encoded[..])]) => return None,
            Self::Copy(prepared) if *prepared == encoded => return None,
            Self::Copy(prepared) if prepared.len() == encoded.len() => {
                Amendment::Patch(compute_patch(prepared, &encoded))
            }
            _ => Amendment::Replacement(encoded),
        };
        Some(encode_work(&amendment).into())
    }
}

fn compute_patch(old: &[u8], new: &[u8]) -> Vec<(usize, Vec<u8>)> {
    let mut runs: Vec<(usize, Vec<u8>)> = Vec::new();
    for (offset, (_, &byte)) in old.iter().zip(new).enumerate().filter(|(_, (old, new))| old != new) {
        match runs.last_mut().filter(|(start, bytes)| start + bytes.len() == offset) {
            Some((_, bytes)) => bytes.push(byte),
            None => runs.push((offset, vec![byte])),
        }
    }
    runs
}

pub(crate) fn apply_amendment(prepared: &Work, amendment: &[u8]) -> Work {
    let encoded = match postcard::from_bytes(amendment).expect("an amendment is well-formed") {
        Amendment::Replacement(encoded) => encoded,
        Amendment::Patch(runs) => {
            let mut encoded = encode_work(prepared);
            runs.iter().for_each(|(offset, bytes)| encoded[*offset..][..bytes.len()].copy_from_slice(bytes));
            encoded
        }
    };
    postcard::from_bytes(&encoded).expect("an amendment gives encoded work")
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use vatline_model::{CellValue, Key};

    use super::*;
    use crate::cells::{RowWork, Write};

    fn create_work(values: &[Vec<u8>]) -> Work {
        let mut row = RowWork::default();
        for (column, value) in (0_u8..).zip(values) {
            row.get_or_insert_cell(&[column]).write = Write::Put(Some(CellValue::copy_from_slice(value)));
        }
        Work { rows: vec![(Key::from(&b"row"[..]), row)], ..Work::default() }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn an_amendment_turns_the_prepared_work_into_the_executed_one(
            values in prop::array::uniform2(prop::collection::vec(prop::collection::vec(0_u8..2, 1..3), 2)),
            is_copied: bool,
        ) {
            let [prepared, executed] = values.each_ref().map(|values| create_work(values));
            let amendment = PreparedContent::new(&prepared, is_copied).compute_amendment(&executed);
            prop_assert_eq!(amendment.is_none(), values[0] == values[1]);
            if let Some(amendment) = amendment {
                let stored: Work = postcard::from_bytes(&encode_work(&prepared)).unwrap();
                prop_assert_eq!(encode_work(&apply_amendment(&stored, &amendment)), encode_work(&executed));
            }
        }
    }

    #[test]
    fn a_patch_holds_only_the_changed_bytes() {
        let [prepared, executed] = [[1, 2], [3, 4]].map(|serial| create_work(&[vec![7; 100], serial.to_vec()]));
        let amendment = PreparedContent::new(&prepared, true).compute_amendment(&executed).unwrap();
        assert_eq!(amendment[..], [1, 1, 118, 2, 3, 4]);
    }
}
