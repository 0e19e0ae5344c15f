//! Finds the enum members that a deploy has renumbered and that a migration has left as they were. Such a value can
//! have the new type, so no check of its type notices it.

use vatline_bundle::{Content, Guard, GuardId, ValueType};
use vatline_value::{Value, split_annotation};

use crate::layout::EntryKey;

/// A type of a field, or of the keys or values of a collection, in which an enum member has another value.
pub struct Renumbering<'a> {
    stored: &'a ValueType,
    deployed: &'a ValueType,
    member_names: Vec<&'a str>,
    is_key: bool,
}

/// Leads from a value to one that it contains.
#[derive(Clone, Copy)]
enum Selector<'a> {
    Index(usize),
    Property(&'a [u8]),
    MapKey,
    MapValue,
}

impl<'a> Renumbering<'a> {
    pub fn list_changes(stored: &'a Content, deployed: &'a Content) -> Vec<Self> {
        let types = match (stored, deployed) {
            (Content::Value(stored), Content::Value(deployed)) | (Content::List(stored), Content::List(deployed)) => {
                vec![(stored, deployed, false)]
            }
            (Content::Map { key: stored_key, value: stored_value }, Content::Map { key, value }) => {
                vec![(stored_key, key, true), (stored_value, value, false)]
            }
            _ => Vec::new(),
        };
        let create_change = |(stored, deployed, is_key): (&'a ValueType, _, _)| Self {
            stored,
            deployed,
            member_names: stored.list_renumbered_members(deployed),
            is_key,
        };
        types.into_iter().map(create_change).filter(|change| !change.member_names.is_empty()).collect()
    }

    /// Returns the name of a member that the cell `before` has, and whose value the cell `after` has at the same path.
    pub fn find_in_cell(&self, before: &[u8], after: &[u8]) -> Option<&'a str> {
        let decode_cell = |cell| Value::decode(split_annotation(cell).1).ok();
        self.find_member([&[ValueType::ROOT]; 2], &decode_cell(before)?, &decode_cell(after)?)
    }

    /// Returns the name of a member in an unchanged entry. `key` lacks the prefix of the collection.
    pub fn find_in_entry(&self, key: &[u8], cell: &[u8]) -> Option<&'a str> {
        if !self.is_key {
            return self.find_in_cell(cell, cell);
        }
        let key = match EntryKey::decode(key)? {
            EntryKey::Number(number) => Value::Number(number),
            EntryKey::String(text) => Value::String(vatline_value::Text::from_cesu8(text)),
        };
        self.find_member([&[ValueType::ROOT]; 2], &key, &key)
    }

    /// `ids` are the guards that the stored and the deployed type have for this path.
    fn find_member(&self, ids: [&[GuardId]; 2], before: &Value, after: &Value) -> Option<&'a str> {
        let (stored, deployed) = (list_alternatives(self.stored, ids[0]), list_alternatives(self.deployed, ids[1]));
        stored.first()?;
        let descend = |selector: Selector, before: &Value, after: &Value| {
            let ids = [&stored, &deployed].map(|guards| select_guards(guards, selector));
            self.find_member([&ids[0], &ids[1]], before, after)
        };
        let literal = match (before, after) {
            (Value::Array(before), Value::Array(after)) | (Value::Set(before), Value::Set(after)) => {
                let mut pairs = before.iter().zip(after).enumerate();
                return pairs.find_map(|(index, (before, after))| descend(Selector::Index(index), before, after));
            }
            (Value::Object(before), Value::Object(after)) => {
                let after = rustc_hash::FxHashMap::from_iter(after.iter().map(|(name, value)| (name.as_wtf8(), value)));
                return before.iter().find_map(|(name, before)| {
                    descend(Selector::Property(name.as_wtf8()), before, after.get(name.as_wtf8())?)
                });
            }
            (Value::Map(before), Value::Map(after)) => {
                return before.iter().zip(after).filter(|(before, after)| before.0 == after.0).find_map(
                    |(before, after)| {
                        descend(Selector::MapKey, &before.0, &after.0)
                            .or_else(|| descend(Selector::MapValue, &before.1, &after.1))
                    },
                );
            }
            (Value::Number(number), _) if before == after => Guard::NumberLiteral(*number),
            (Value::String(text), _) if before == after => Guard::StringLiteral(text.as_str()?.into()),
            _ => return None,
        };
        self.member_names.iter().copied().find(|name| {
            self.stored.enum_members[*name] == literal
                && stored.contains(&&literal)
                && self.may_have_enum(name, &stored, &deployed)
        })
    }

    /// Returns whether a path with these guards may have the enum of the member `name`. Guards do not name their enum.
    fn may_have_enum(&self, name: &str, stored: &[&Guard], deployed: &[&Guard]) -> bool {
        let is_subset = |first: &[&Guard], second: &[&Guard]| first.iter().all(|guard| second.contains(guard));
        let is_equal = |first: &[&Guard], second: &[&Guard]| is_subset(first, second) && is_subset(second, first);
        let [stored_values, deployed_values] = [self.stored, self.deployed].map(|other| other.list_enum_values(name));
        let is_foreign = |guard: &&Guard| matches!(guard, Guard::NumberLiteral(_)) && !stored_values.contains(guard);
        !stored.iter().any(is_foreign) && (!is_equal(stored, deployed) || is_equal(&stored_values, &deployed_values))
    }
}

fn list_alternatives<'a>(value_type: &'a ValueType, ids: &[GuardId]) -> Vec<&'a Guard> {
    ids.iter().flat_map(|&id| value_type.iter_members(id)).map(|(_, guard)| guard).collect()
}

fn select_guards(guards: &[&Guard], selector: Selector) -> Vec<GuardId> {
    let select_guard = |guard: &&Guard| match (guard, selector) {
        (Guard::Array(id) | Guard::Set(id), Selector::Index(_))
        | (Guard::Map { key: id, .. }, Selector::MapKey)
        | (Guard::Map { value: id, .. }, Selector::MapValue) => Some(*id),
        (Guard::Tuple { elements, rest }, Selector::Index(index)) => elements.get(index).copied().or(*rest),
        (Guard::Object { properties, rest }, Selector::Property(name)) => {
            properties.iter().find(|(other, _)| other.as_bytes() == name).map(|(_, id)| *id).or(*rest)
        }
        _ => None,
    };
    let mut ids: Vec<_> = guards.iter().filter_map(select_guard).collect();
    ids.sort_unstable();
    ids.dedup();
    ids
}
