//! Keeps the locations within a field stable when a failed `tryCall` unloads it.
//!
//! A location names a nested object by its address, and a `Counter` or collection by its index. Loading the field again
//! changes both, so each copy gets the same aliases, by the order of its objects in the encoding.

use rustc_hash::FxHashMap;
use vatline_model::{Key, ObjectId};

use super::location::{Location, Member};
use crate::quickjs::Value;

/// An object, and the id of the atom of a field's name.
pub type FieldId = (ObjectId, u32);

/// One loaded value of a field.
pub enum FieldCopy {
    Attachment {
        index: usize,
        /// Empty for a `Counter`. It differs between copies if a migration creates the collection.
        entry_prefix: Key,
    },
    /// `retainer` keeps the objects alive, so that their `identities` are not reused.
    Objects { identities: Vec<usize>, retainer: Value },
}

#[derive(Default)]
struct FieldAliases {
    /// They are separate, because a migration can replace one kind with the other.
    first_counter: Option<(usize, Key)>,
    first_collection: Option<(usize, Key)>,
    /// Odd numbers, which no address is.
    object_aliases: Vec<usize>,
    latest_identities: Vec<usize>,
    _latest_retainer: Option<Value>,
}

#[derive(Default)]
pub struct Aliases {
    fields: FxHashMap<FieldId, FieldAliases>,
    by_attachment_index: FxHashMap<usize, (usize, Key)>,
    by_identity: FxHashMap<usize, usize>,
    object_alias_count: usize,
}

impl Aliases {
    pub fn has_field(&self, id: FieldId) -> bool {
        self.fields.contains_key(&id)
    }

    /// Returns the field that contains the object with `alias`.
    pub fn find_field(&self, alias: usize) -> Option<FieldId> {
        self.fields.iter().find(|(_, field)| field.object_aliases.contains(&alias)).map(|(&id, _)| id)
    }

    /// Gives `copy` the aliases of the previous copy of the field `id`. Returns an estimate of the allocated bytes.
    pub fn add_copy(&mut self, id: FieldId, copy: FieldCopy) -> usize {
        let (field, old_count) = (self.fields.entry(id).or_default(), self.object_alias_count);
        match copy {
            FieldCopy::Attachment { index, entry_prefix } => {
                let first =
                    if entry_prefix.is_empty() { &mut field.first_counter } else { &mut field.first_collection };
                self.by_attachment_index.insert(index, first.get_or_insert((index, entry_prefix)).clone());
            }
            FieldCopy::Objects { identities, retainer } => {
                for (identity, alias) in field.latest_identities.iter().zip(&field.object_aliases) {
                    // A migration may have moved the object to another field.
                    if self.by_identity.get(identity) == Some(alias) {
                        self.by_identity.remove(identity);
                    }
                }
                self.object_alias_count += identities.len().saturating_sub(field.object_aliases.len());
                field.object_aliases.extend((old_count..self.object_alias_count).map(|number| 2 * number + 1));
                self.by_identity.extend(identities.iter().copied().zip(field.object_aliases.iter().copied()));
                (field.latest_identities, field._latest_retainer) = (identities, Some(retainer));
            }
        }
        (1 + self.object_alias_count - old_count) * 8 * size_of::<usize>()
    }

    pub fn resolve_location(&self, location: &Location) -> Location {
        let resolve_identity = |identity| *self.by_identity.get(identity).unwrap_or(identity);
        match location {
            Location::Attachment(index) => {
                Location::Attachment(self.by_attachment_index.get(index).map_or(*index, |(alias, _)| *alias))
            }
            Location::Entry(index, key) => match self.by_attachment_index.get(index) {
                Some((alias, prefix)) => Location::Entry(*alias, prefix.clone().with_suffix(&key[prefix.len()..])),
                None => location.clone(),
            },
            Location::Nested(identity, Member::Object(key)) => {
                Location::Nested(resolve_identity(identity), Member::Object(resolve_identity(key)))
            }
            Location::Nested(identity, member) => Location::Nested(resolve_identity(identity), *member),
            _ => location.clone(),
        }
    }
}
