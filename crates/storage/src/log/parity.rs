//! Restores one block of the last frame.
//!
//! No later frame proves that the last one was synced. If one of its blocks reverts to zeros or to older bytes, it looks
//! like a torn write, or like none. So each frame has a parity block. Completing a frame that was merely torn is harmless.

use crc32fast::Hasher;

use super::format::{BLOCK_CONTENT_BYTES, FrameHeader, Header};

pub(super) type BlockContent = [u8; BLOCK_CONTENT_BYTES];

/// XORs each block of `content` into `parity`.
pub(super) fn add_blocks(parity: &mut [u8], content: &[u8]) {
    for block in content.chunks(BLOCK_CONTENT_BYTES) {
        parity.iter_mut().zip(block).for_each(|(parity_byte, byte)| *parity_byte ^= byte);
    }
}

/// Returns the index and the right content of the one block that keeps `content` from matching `header`.
pub(super) fn restore_block(header: &FrameHeader, parity: &[u8], content: &[u8]) -> Option<(usize, BlockContent)> {
    let mut syndrome = BlockContent::try_from(parity).expect("the parity is one block");
    add_blocks(&mut syndrome, content);
    let hash_payload = |index: usize, block: &[u8]| {
        let [start, end] = [0, header.payload_bytes as usize].map(|offset| {
            (FrameHeader::ENCODED_BYTES + offset).saturating_sub(index * BLOCK_CONTENT_BYTES).min(BLOCK_CONTENT_BYTES)
        });
        let mut hasher = Hasher::new();
        hasher.update(&block[start..end]);
        hasher
    };
    // Combining checksums makes the search linear. The stack has the checksum of the blocks after each candidate.
    let (blocks, mut suffixes) = (content.chunks(BLOCK_CONTENT_BYTES).enumerate(), vec![Hasher::new()]);
    for (index, block) in blocks.clone().skip(1).rev() {
        let mut suffix = hash_payload(index, block);
        suffix.combine(suffixes.last()?);
        suffixes.push(suffix);
    }
    let (mut prefix, is_header_intact) = (Hasher::new(), FrameHeader::decode_from(content).as_ref() == Some(header));
    for (index, block) in blocks {
        let (mut candidate, mut checksum) = (syndrome, prefix.clone());
        add_blocks(&mut candidate, block);
        checksum.combine(&hash_payload(index, &candidate));
        checksum.combine(&suffixes.pop()?);
        let has_header =
            if index == 0 { FrameHeader::decode_from(&candidate).as_ref() == Some(header) } else { is_header_intact };
        if has_header && checksum.finalize() == header.payload_checksum {
            return Some((index, candidate));
        }
        prefix.combine(&hash_payload(index, block));
    }
    None
}
