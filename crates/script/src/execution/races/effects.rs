//! Compares what two executions of one invocation would commit, apart from its order.
//!
//! Concurrent functions that run in another order push the same elements at other indexes, and draw each other's ids. So
//! the effects are reduced to their scalars, which are compared without their locations.

use std::hash::{BuildHasher, Hash};

use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use vatline_model::{CellValue, Key, ObjectId, Reference};
use vatline_value::{Item, Reader, ValueError, split_annotation};

use crate::{execution::Runner, layout::EntryKey};

/// The bounds of the difference that another order of rounding makes to a fraction.
const ABSOLUTE_TOLERANCE: f64 = 1e-6;
const RELATIVE_TOLERANCE: f64 = 1e-10;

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

/// The scalars in the effects and the result of one execution.
#[derive(Default)]
pub struct Scalars {
    /// In ascending order.
    numbers: Vec<f64>,
    /// The number of occurrences of each other scalar, by its hash.
    occurrence_counts: FxHashMap<u64, usize>,
    /// Their ids differ between executions, so each is represented by its class.
    created_objects: FxHashSet<ObjectId>,
}

impl Scalars {
    /// `effects` are in the order of execution.
    pub fn collect(effects: &[Effect], result: &[u8]) -> Self {
        let mut scalars = Self::default();
        for effect in effects {
            if let Effect::Creation(reference) = effect {
                scalars.created_objects.insert(reference.object);
            }
        }
        let (mut cells, mut counts) = (FxHashMap::default(), FxHashMap::<_, i64>::default());
        for effect in effects {
            match effect {
                Effect::Field { owner, column, cell } => {
                    cells.insert((owner, column, None), cell);
                }
                Effect::Entry { owner, key, prefix_length, cell } => {
                    cells.insert((owner, key, Some(*prefix_length)), cell);
                }
                Effect::Count { owner, column, amount, is_addition } => {
                    let count = counts.entry((owner, column)).or_default();
                    *count = if *is_addition { *count + amount } else { *amount };
                }
                Effect::Message { target, method, arguments, delay_ms } => {
                    scalars.add_reference(target);
                    scalars.add_scalar((method, delay_ms));
                    scalars.add_cell(arguments);
                }
                Effect::Creation(reference) | Effect::Removal(reference) => scalars.add_reference(reference),
            }
        }
        for ((owner, key, prefix_length), cell) in cells {
            scalars.add_reference(owner);
            let name = &key[prefix_length.unwrap_or(0)..];
            match prefix_length.and(EntryKey::decode(name)) {
                Some(EntryKey::Number(number)) => scalars.numbers.push(number),
                _ => scalars.add_scalar(name),
            }
            cell.iter().for_each(|cell| scalars.add_cell(cell));
        }
        for ((owner, column), count) in counts {
            scalars.add_reference(owner);
            scalars.add_scalar(column);
            scalars.numbers.push(count as f64);
        }
        scalars.add_cell(result);
        scalars.numbers.sort_unstable_by(f64::total_cmp);
        scalars
    }

    fn add_scalar(&mut self, scalar: impl Hash) {
        *self.occurrence_counts.entry(FxBuildHasher.hash_one(scalar)).or_default() += 1;
    }

    fn add_reference(&mut self, reference: &Reference) {
        let object = Some(reference.object).filter(|object| !self.created_objects.contains(object));
        self.add_scalar((reference.class, object));
    }

    fn add_cell(&mut self, cell: &[u8]) {
        // A descriptor is not a value, and has no scalars.
        let _ = self.add_value(&mut Reader::new(split_annotation(cell).1));
    }

    /// The engine has encoded the value, so its depth is bounded.
    fn add_value(&mut self, reader: &mut Reader) -> Result<(), ValueError> {
        match reader.read_item()? {
            Item::Array(count) | Item::Set(count) => (0..count).try_for_each(|_| self.add_value(reader))?,
            Item::Map(count) => (0..2 * count).try_for_each(|_| self.add_value(reader))?,
            Item::Object(count) => {
                for _ in 0..count {
                    self.add_scalar(reader.read_key()?);
                    self.add_value(reader)?;
                }
            }
            Item::Integer(integer) => self.numbers.push(integer as f64),
            Item::Float(number) | Item::Date(number) => self.numbers.push(number),
            Item::Reference(reference) => self.add_reference(&reference),
            Item::String(bytes) | Item::Bytes(bytes) => self.add_scalar(bytes),
            Item::BigInt(integer) => self.add_scalar(integer),
            Item::Token(token) => self.add_scalar(token),
            Item::Bool(value) => self.add_scalar(if value { "true" } else { "false" }),
            Item::Null => self.add_scalar("null"),
            Item::Undefined => self.add_scalar("undefined"),
        }
        Ok(())
    }

    fn list_occurrence_counts(&self) -> Vec<usize> {
        let mut counts: Vec<_> = self.occurrence_counts.values().copied().collect();
        counts.sort_unstable();
        counts
    }

    /// Scalars other than numbers may exchange their counts, as two random ids do if one of them is stored twice.
    pub fn matches(&self, other: &Self) -> bool {
        let is_close = |(first, second): (&f64, &f64)| {
            first.total_cmp(second).is_eq()
                || first == second
                || first.is_finite()
                    && (first.fract() != 0.0 || second.fract() != 0.0)
                    && (first - second).abs() <= ABSOLUTE_TOLERANCE + RELATIVE_TOLERANCE * first.abs()
        };
        self.numbers.len() == other.numbers.len()
            && self.numbers.iter().zip(&other.numbers).all(is_close)
            && self.occurrence_counts.keys().all(|hash| other.occurrence_counts.contains_key(hash))
            && self.list_occurrence_counts() == other.list_occurrence_counts()
    }
}

impl Runner<'_> {
    /// Must be called for each change that the application passes to the turn.
    #[inline]
    pub(in crate::execution) fn record_effect(&self, create_effect: impl FnOnce() -> Effect) {
        if let Some(effects) = &self.races.replay.effects {
            self.context.budget().charge_heap(2 * size_of::<Effect>());
            effects.borrow_mut().push(create_effect());
            self.record_undo(|| {
                |runner: &Runner| {
                    runner.races.replay.effects.iter().for_each(|effects| drop(effects.borrow_mut().pop()));
                    Ok(())
                }
            });
        }
    }
}
