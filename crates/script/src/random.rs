//! The deterministic, cryptographic generator behind ids and `Math.random()`.

use std::cell::Cell;

use vatline_model::ObjectId;

/// BLAKE3 in counter mode. Nothing is computed until the first request.
#[derive(Clone)]
pub struct Generator {
    seed: [u8; 16],
    /// Separates generators with the same seed, so that the use of one does not shift the output of the other.
    stream: u8,
    block_index: Cell<u64>,
    block: Cell<[u8; blake3::OUT_LEN]>,
    used_bytes: Cell<usize>,
}

impl Generator {
    pub fn new(seed: [u8; 16], stream: u8) -> Self {
        let used_bytes = Cell::new(blake3::OUT_LEN);
        Self { seed, stream, block_index: Cell::new(0), block: Cell::default(), used_bytes }
    }

    /// Returns the generator behind `Math.random()` in the methods of `object`.
    pub fn for_object(seed: [u8; 16], object: ObjectId) -> Self {
        let hash = blake3::Hasher::new().update(&seed).update(&object.0).finalize();
        Self::new(std::array::from_fn(|index| hash.as_bytes()[index]), 1)
    }

    /// `LENGTH` is at most 32.
    pub fn generate_bytes<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        if self.used_bytes.get() + LENGTH > blake3::OUT_LEN {
            let mut input = [self.stream; 25];
            input[..16].copy_from_slice(&self.seed);
            input[16..24].copy_from_slice(&self.block_index.replace(self.block_index.get() + 1).to_le_bytes());
            self.block.set(blake3::hash(&input).into());
            self.used_bytes.set(0);
        }
        let (block, offset) = (self.block.get(), self.used_bytes.replace(self.used_bytes.get() + LENGTH));
        std::array::from_fn(|index| block[offset + index])
    }

    /// Returns a uniform number in `[0, 1)`.
    pub fn generate_fraction(&self) -> f64 {
        (u64::from_le_bytes(self.generate_bytes()) >> 11) as f64 / (1u64 << 53) as f64
    }
}
