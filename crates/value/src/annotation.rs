//! The engine can put an annotation before a value that it stores in a field, an entry or a message. Its contents concern
//! only the engine, so any other reader skips it. A value from a client cannot have one.

use crate::tag;

/// Returns the annotation, if there is one, and the encoded value.
#[inline]
pub fn split_annotation(cell: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let split = || {
        let (length, rest) = cell.strip_prefix(&[tag::ANNOTATION])?.split_first_chunk()?;
        rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    };
    split().map_or((None, cell), |(annotation, encoded)| (Some(annotation), encoded))
}

pub fn prepend_annotation(annotation: &[u8], encoded: &[u8]) -> Vec<u8> {
    [&[tag::ANNOTATION][..], &(annotation.len() as u32).to_le_bytes(), annotation, encoded].concat()
}
