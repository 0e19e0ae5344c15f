//! Compares what two executions of one invocation would commit, apart from its order.
//!
//! Concurrent functions that run in another order push the same elements at other indexes. So the effects are reduced to
//! their **records**: all values with their structure, but without the order of elements and messages. Such functions also
//! draw each other's serial numbers, which keeps only the **scalars**: the leaves of those values, without their locations.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    num::Wrapping,
};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use vatline_model::{CellValue, Key, ObjectId, Reference};
use vatline_value::{Item, Reader, ValueError, split_annotation};

use crate::{execution::Runner, layout::EntryKey};

/// The bounds of the difference that another order of rounding makes to a fraction.
const ABSOLUTE_TOLERANCE: f64 = 1e-6;
const RELATIVE_TOLERANCE: f64 = 1e-10;
/// A number in a record is rounded to a multiple of the inverse. No short decimal fraction is halfway between two of them.
const ROUNDING_SCALE: f64 = 4096.0;

pub enum Effect {
    Field {
        owner: Reference,
        column: Key,
        cell: Option<CellValue>,
    },
    /// The first `prefix_length` bytes of `key` identify the collection.
    Entry {
        owner: Reference,
        key: Key,
        prefix_length: usize,
        /// Whether the collection is a list.
        is_element: bool,
        cell: Option<CellValue>,
    },
    /// Sets a `Counter` or the size of a collection to `amount`, or adds `amount` to it.
    Count {
        owner: Reference,
        column: Key,
        amount: i64,
        is_addition: bool,
    },
    Message {
        target: Reference,
        method: String,
        arguments: Bytes,
        delay_ms: u64,
    },
    Creation(Reference),
    /// The destruction of an object, or the revocation of a facet.
    Removal(Reference),
}

/// What two executions have in common. Each level implies the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Similarity {
    None,
    Scalars,
    Records,
    /// The order of the elements of each array and list.
    Sequences,
}

/// Describes the effects and the result of one execution.
#[derive(Default)]
pub struct Summary {
    /// In ascending order.
    numbers: Vec<f64>,
    /// The sum of the hashes of the other scalars.
    scalar_hash: Wrapping<u64>,
    /// The sum of the hashes of the records.
    record_hash: Wrapping<u64>,
    /// The sum of the hashes of the arrays, with their order, and of the entries with their keys.
    sequence_hash: Wrapping<u64>,
    /// The hashes of the arrays, with their order.
    array_hashes: FxHashSet<Wrapping<u64>>,
    /// Their ids differ between executions, so each is represented by its class.
    created_objects: FxHashSet<ObjectId>,
}

/// A sum of these hashes identifies a multiset, which is not true of a multiplicative hash.
pub(super) fn compute_hash(value: impl Hash) -> Wrapping<u64> {
    Wrapping(BuildHasherDefault::<DefaultHasher>::default().hash_one(value))
}

/// Each `add_` method adds the scalars of a value, and returns its hash as a record.
impl Summary {
    /// `effects` are in the order of execution.
    pub fn collect(effects: &[Effect], result: &[u8]) -> Self {
        let mut summary = Self::default();
        for effect in effects {
            if let Effect::Creation(reference) = effect {
                summary.created_objects.insert(reference.object);
            }
        }
        let mut record_hash = summary.add_cell(result);
        let (mut cells, mut counts) = (FxHashMap::default(), FxHashMap::<_, i64>::default());
        for effect in effects {
            match effect {
                Effect::Field { owner, column, cell } => {
                    cells.insert((owner, column, None), (cell, false));
                }
                Effect::Entry { owner, key, prefix_length, is_element, cell } => {
                    cells.insert((owner, key, Some(*prefix_length)), (cell, *is_element));
                }
                Effect::Count { owner, column, amount, is_addition } => {
                    let count = counts.entry((owner, column)).or_default();
                    *count = if *is_addition { *count + amount } else { *amount };
                }
                Effect::Message { target, method, arguments, delay_ms } => {
                    let header = (summary.add_reference(target), summary.add_scalar((method, delay_ms)));
                    record_hash += compute_hash((header, summary.add_cell(arguments)));
                }
                Effect::Creation(reference) | Effect::Removal(reference) => {
                    record_hash += summary.add_reference(reference)
                }
            }
        }
        let mut object_hashes = FxHashMap::<_, Wrapping<u64>>::default();
        for ((owner, key, prefix_length), (cell, is_element)) in cells {
            let name = &key[prefix_length.unwrap_or(0)..];
            let name_hash = match prefix_length.and(EntryKey::decode(name)) {
                Some(EntryKey::Number(number)) => summary.add_number(number),
                _ => summary.add_scalar(name),
            };
            let location = (summary.add_reference(owner), (!is_element).then_some(name_hash));
            let hash = compute_hash((location, cell.as_ref().map(|cell| summary.add_cell(cell))));
            *object_hashes.entry(owner.object).or_default() += hash;
            summary.sequence_hash += compute_hash((hash, name_hash));
        }
        for ((owner, column), count) in counts {
            let location = (summary.add_reference(owner), summary.add_scalar(column));
            *object_hashes.entry(owner.object).or_default() +=
                compute_hash((location, summary.add_number(count as f64)));
        }
        summary.record_hash = record_hash + object_hashes.into_values().map(compute_hash).sum::<Wrapping<u64>>();
        summary.numbers.sort_unstable_by(f64::total_cmp);
        summary
    }

    fn add_number(&mut self, number: f64) -> Wrapping<u64> {
        self.numbers.push(number);
        compute_hash((number * ROUNDING_SCALE).round() as i128)
    }

    fn add_scalar(&mut self, scalar: impl Hash) -> Wrapping<u64> {
        let hash = compute_hash(scalar);
        self.scalar_hash += hash;
        hash
    }

    fn add_reference(&mut self, reference: &Reference) -> Wrapping<u64> {
        let object = Some(reference.object).filter(|object| !self.created_objects.contains(object));
        self.add_scalar((reference.class, object))
    }

    fn add_cell(&mut self, cell: &[u8]) -> Wrapping<u64> {
        // A descriptor is not a value, and has no scalars.
        self.add_value(&mut Reader::new(split_annotation(cell).1)).unwrap_or_default()
    }

    /// The engine has encoded the value, so its depth is bounded.
    fn add_value(&mut self, reader: &mut Reader) -> Result<Wrapping<u64>, ValueError> {
        let members: Result<Wrapping<u64>, ValueError> = match reader.read_item()? {
            Item::Array(count) => {
                let elements = (0..count).map(|_| self.add_value(reader)).collect::<Result<Vec<_>, _>>()?;
                let array_hash = compute_hash(&elements);
                self.sequence_hash += array_hash;
                self.array_hashes.insert(array_hash);
                Ok(elements.into_iter().sum())
            }
            Item::Set(count) => (0..count).map(|_| self.add_value(reader)).sum(),
            Item::Map(count) => {
                (0..count).map(|_| Ok(compute_hash((self.add_value(reader)?, self.add_value(reader)?)))).sum()
            }
            Item::Object(count) => (0..count)
                .map(|_| Ok(compute_hash((self.add_scalar(reader.read_key()?), self.add_value(reader)?))))
                .sum(),
            Item::Integer(integer) => return Ok(self.add_number(integer as f64)),
            Item::Float(number) | Item::Date(number) => return Ok(self.add_number(number)),
            Item::Reference(reference) => return Ok(self.add_reference(&reference)),
            Item::String(bytes) | Item::Bytes(bytes) => return Ok(self.add_scalar(bytes)),
            Item::BigInt(integer) => return Ok(self.add_scalar(integer)),
            Item::Token(token) => return Ok(self.add_scalar(token)),
            Item::Bool(value) => return Ok(self.add_scalar(if value { "true" } else { "false" })),
            Item::Null => return Ok(self.add_scalar("null")),
            Item::Undefined => return Ok(self.add_scalar("undefined")),
        };
        members.map(compute_hash)
    }

    /// Returns the number of arrays that `other` lacks. The copies of one count once.
    pub fn count_different_arrays(&self, other: &Self) -> usize {
        self.array_hashes.difference(&other.array_hashes).count()
    }

    pub fn compare(&self, other: &Self) -> Similarity {
        let is_close = |(first, second): (&f64, &f64)| {
            first.total_cmp(second).is_eq()
                || first == second
                || first.is_finite()
                    && (first.fract() != 0.0 || second.fract() != 0.0)
                    && (first - second).abs() <= ABSOLUTE_TOLERANCE + RELATIVE_TOLERANCE * first.abs()
        };
        let has_same_scalars = self.scalar_hash == other.scalar_hash
            && self.numbers.len() == other.numbers.len()
            && self.numbers.iter().zip(&other.numbers).all(is_close);
        match (has_same_scalars, self.record_hash == other.record_hash) {
            (false, _) => Similarity::None,
            (true, false) => Similarity::Scalars,
            (true, true) if self.sequence_hash != other.sequence_hash => Similarity::Records,
            (true, true) => Similarity::Sequences,
        }
    }
}

impl Runner<'_> {
    /// Must be called for each change that the application passes to the turn.
    #[inline]
    pub(in crate::execution) fn record_effect(&self, create_effect: impl FnOnce() -> Effect) {
        if let Some(effects) = &self.races.replay.effects {
            self.context.budget().charge_heap(2 * size_of::<Effect>());
            let effect = create_effect();
            if let Effect::Creation(reference) = &effect {
                self.record_creation(reference);
            }
            effects.borrow_mut().push(effect);
            self.record_undo(|| {
                |runner: &Runner| {
                    runner.races.replay.effects.iter().for_each(|effects| drop(effects.borrow_mut().pop()));
                    Ok(())
                }
            });
        }
    }
}
