//! Which vat holds each object, and which objects a right refers to. All of it is a function of the seed.
//!
//! Right or account `index` is in vat `index % vat_count`, at position `index / vat_count`. The account at position 0
//! has no funds and is never a payee.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const FULL_VAT_COUNT: usize = 12_000;
const FULL_RIGHT_COUNT: usize = 2_000_000;
const FULL_ACCOUNT_COUNT: usize = 200_000;
/// A purchase needs up to 5 vats beside the hot one.
const MIN_VAT_COUNT: usize = 6;
/// A prime above every right count, so that multiplication permutes the rights.
const SCRAMBLE_MULTIPLIER: u64 = 2_654_435_761;
/// The fraction of rights that the hot catalog lists.
pub const HOT_FRACTION: f64 = 0.3;
pub const INITIAL_BALANCE: i64 = 1_000_000_000;
pub const INITIAL_PRICE: i64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub seed: u64,
    pub vat_count: usize,
    pub right_count: usize,
    pub account_count: usize,
}

/// What a purchase of one right touches.
#[derive(Clone, Debug)]
pub struct Listing {
    pub catalog_vat: usize,
    pub payees: SmallVec<[usize; 3]>,
    /// The vat of the right's buyers. Fixing it makes a purchase touch 2, 3, 4 or 5 timelines equally often.
    pub buyer_vat: usize,
}

impl Layout {
    pub fn new(seed: u64, scale: f64) -> Self {
        let vat_count = ((FULL_VAT_COUNT as f64 * scale).round() as usize).max(MIN_VAT_COUNT);
        Self {
            seed,
            vat_count,
            right_count: vat_count * FULL_RIGHT_COUNT / FULL_VAT_COUNT,
            account_count: vat_count * FULL_ACCOUNT_COUNT / FULL_VAT_COUNT,
        }
    }

    pub fn get_hot_vat(&self) -> usize {
        self.vat_count / 2
    }

    /// Returns the right with Zipf rank `rank`.
    pub fn get_ranked_right(&self, rank: u64) -> usize {
        let right_count = self.right_count as u64;
        ((rank + self.seed % right_count) * SCRAMBLE_MULTIPLIER % right_count) as usize
    }

    /// Lists the indexes below `object_count` that are in `vat`.
    pub fn list_indexes(&self, vat: usize, object_count: usize) -> impl ExactSizeIterator<Item = usize> + use<> {
        (vat..object_count).step_by(self.vat_count)
    }

    /// Reorders lists per vat by index.
    pub fn interleave<T: Copy>(&self, lists: &[Vec<T>], object_count: usize) -> anyhow::Result<Vec<T>> {
        for (vat, list) in lists.iter().enumerate() {
            let expected_count = self.list_indexes(vat, object_count).len();
            anyhow::ensure!(
                list.len() == expected_count,
                "vat={vat} has {} objects, expected {expected_count}",
                list.len()
            );
        }
        Ok((0..object_count).map(|index| lists[index % self.vat_count][index / self.vat_count]).collect())
    }

    pub fn is_funded(&self, account: usize) -> bool {
        account >= self.vat_count
    }

    pub fn choose_right(&self, random: &mut SmallRng, vat: usize) -> usize {
        vat + self.vat_count * random.random_range(0..self.list_indexes(vat, self.right_count).len())
    }

    /// Chooses a funded account of `vat` that is not in `excluded`.
    pub fn choose_account(&self, random: &mut SmallRng, vat: usize, excluded: &[usize]) -> usize {
        let account_count = self.list_indexes(vat, self.account_count).len();
        loop {
            let account = vat + self.vat_count * random.random_range(1..account_count);
            if !excluded.contains(&account) {
                return account;
            }
        }
    }

    /// The catalog has a vat of its own. The right, the buyer and the payees cover 1 to 4 others.
    pub fn get_listing(&self, right: usize) -> Listing {
        let mut random = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ right as u64);
        let party_vat_count: usize = random.random_range(1..=4);
        let is_hot = random.random_bool(HOT_FRACTION);
        let mut vats: SmallVec<[usize; 5]> = SmallVec::from_slice(&[right % self.vat_count]);
        while vats.len() <= party_vat_count {
            let vat = random.random_range(0..self.vat_count);
            if vat != self.get_hot_vat() && !vats.contains(&vat) {
                vats.push(vat);
            }
        }
        let mut payees = SmallVec::new();
        for payee_index in 0..random.random_range(party_vat_count.saturating_sub(2).max(1)..=3) {
            payees.push(self.choose_account(&mut random, vats[(2 + payee_index) % party_vat_count], &payees));
        }
        let catalog_vat = if is_hot { self.get_hot_vat() } else { vats[party_vat_count] };
        Listing { catalog_vat, payees, buyer_vat: vats[1 % party_vat_count] }
    }
}

impl Listing {
    /// Returns each payee with its share of `price`.
    pub fn split_royalty(&self, price: i64) -> impl Iterator<Item = (usize, i64)> {
        let payee_count = self.payees.len() as i64;
        let get_share = move |index| price / payee_count + if index == 0 { price % payee_count } else { 0 };
        self.payees.iter().enumerate().map(move |(index, &payee)| (payee, get_share(index)))
    }
}
