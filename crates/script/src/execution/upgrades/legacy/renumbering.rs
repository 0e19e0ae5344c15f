//! Finds the enum members that a deploy has renumbered and that a migration has left as they were. Such a value can
//! have the new type, so no check of its type notices it.

use std::{collections::BTreeMap, fmt};

use vatline_bundle::{Content, Guard, GuardId, ValueType};
use vatline_value::{Text, Value, split_annotation};

use crate::layout::decode_entry_key;

/// A type of a field, or of the keys or values of a collection, in which an enum member has another value.
pub struct Renumbering<'a> {
    stored: &'a ValueType,
    deployed: &'a ValueType,
    member_names: Vec<&'a str>,
    is_key: bool,
}

/// Leads from a value to one that it contains.
#[derive(Clone, Copy, PartialEq)]
pub enum Selector<'a> {
    Index(usize),
    Property(&'a [u8]),
    MapKey,
    MapValue,
}

impl fmt::Display for Selector<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Index(index) => write!(formatter, "[{index}]"),
            Self::Property(name) => write!(formatter, ".{}", String::from_utf8_lossy(name)),
            Self::MapKey => formatter.write_str(".keys()"),
            Self::MapValue => formatter.write_str(".values()"),
        }
    }
}

/// The numbers and strings of a cell before and after a migration, by the stored and the deployed guards of their paths.
type Scalars<'v> = BTreeMap<[Vec<GuardId>; 2], [Vec<&'v Value>; 2]>;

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

    /// Returns the name of a member that the cell `before` has, and whose old value the cell `after` still has.
    pub fn find_in_cell(&self, before: &[u8], after: &[u8]) -> Option<&'a str> {
        let (before, after) = (decode_cell(before)?, decode_cell(after)?);
        self.find_member([&[ValueType::ROOT]; 2], &before, &after).or_else(|| self.find_moved_member([&before, &after]))
    }

    /// Like [`Self::find_in_cell`], for the part of `root` at the [path](iter_path) `indexes`. Its earlier value is `before`,
    /// or else the same.
    pub fn find_at_path(&self, root: &Value, indexes: &[usize], before: Option<&Value>) -> Option<&'a str> {
        let leaf = iter_path(root, indexes).last().map_or(root, |(_, leaf)| leaf);
        if before.is_none() && !self.member_names.iter().any(|name| is_literal(leaf, &self.stored.enum_members[*name]))
        {
            return None;
        }
        let (mut ids, mut part) = ([vec![ValueType::ROOT], vec![ValueType::ROOT]], root);
        for (selector, child) in iter_path(root, indexes) {
            ids = self.list_guards([&ids[0], &ids[1]], [part; 2]).map(|guards| select_guards(&guards, selector));
            part = child;
        }
        self.find_member([&ids[0], &ids[1]], before.unwrap_or(part), part)
    }

    /// Returns the stored and the deployed alternatives of `ids`, without those that a discriminant of `values` excludes.
    fn list_guards(&self, ids: [&[GuardId]; 2], values: [&Value; 2]) -> [Vec<&'a Guard>; 2] {
        let is_number = |name: &&str| matches!(self.stored.enum_members[*name], Guard::NumberLiteral(_));
        let has_stable_strings = self.member_names.iter().all(is_number);
        [(self.stored, 0), (self.deployed, 1)].map(|(value_type, index)| {
            let mut guards = list_alternatives(value_type, ids[index]);
            let is_possible = |guard: &&Guard| {
                !has_other_discriminant(value_type, guard, values[index])
                    && (index == 0 || !self.is_excluded_by_properties(guard, values[index]))
            };
            if guards.len() > 1
                && has_stable_strings
                && guards.iter().any(|guard| matches!(guard, Guard::Object { .. }) && is_possible(guard))
            {
                guards.retain(is_possible);
            }
            guards
        })
    }

    /// Returns whether `value` lacks a property that the deployed `guard` requires, or has another boolean or number in it.
    fn is_excluded_by_properties(&self, guard: &Guard, value: &Value) -> bool {
        let (Guard::Object { properties, .. }, Value::Object(values)) = (guard, value) else { return false };
        properties.iter().any(|(name, id)| {
            let mut guards = self.deployed.iter_members(*id).map(|(_, guard)| guard);
            match values.iter().find(|(other, _)| other.as_wtf8() == name.as_bytes()) {
                None => !self.deployed.accepts_undefined(*id),
                Some((_, Value::Bool(value))) => guards.all(|guard| *guard == Guard::BooleanLiteral(!value)),
                Some((_, value @ Value::Number(_))) => {
                    self.member_names.iter().all(|name| self.deployed.has_only_other_enums(&[*id], name, self.stored))
                        && guards.all(|guard| matches!(guard, Guard::NumberLiteral(_)) && !is_literal(value, guard))
                }
                Some(_) => false,
            }
        })
    }

    /// Returns the name of a member in an unchanged entry. `key` lacks the prefix of the collection.
    pub fn find_in_entry(&self, key: &[u8], cell: &[u8]) -> Option<&'a str> {
        if !self.is_key {
            return self.find_in_cell(cell, cell);
        }
        let key = decode_entry_key(key)?;
        self.find_member([&[ValueType::ROOT]; 2], &key, &key)
    }

    /// `ids` are the guards that the stored and the deployed type have for this path.
    fn find_member(&self, ids: [&[GuardId]; 2], before: &Value, after: &Value) -> Option<&'a str> {
        let [stored, deployed] = self.list_guards(ids, [before, after]);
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
                let has_enum = |name: &str| self.may_have_enum_properties(name, [&stored, &deployed]);
                let is_key = |key: &Text, value: &Guard| is_property_name(key.as_wtf8(), value);
                if let Some(name) = self.find_key([before, after], has_enum, is_key) {
                    return Some(name);
                }
                let after = rustc_hash::FxHashMap::from_iter(after.iter().map(|(name, value)| (name.as_wtf8(), value)));
                return before.iter().find_map(|(name, before)| {
                    descend(Selector::Property(name.as_wtf8()), before, after.get(name.as_wtf8())?)
                });
            }
            (Value::Map(before), Value::Map(after)) => {
                let stored = list_alternatives(self.stored, &select_guards(&stored, Selector::MapKey));
                let key_ids = select_guards(&deployed, Selector::MapKey);
                let deployed = list_alternatives(self.deployed, &key_ids);
                let has_enum = |name: &str| self.may_have_enum(name, &stored, &deployed, &key_ids);
                return self.find_key([before, after], has_enum, is_literal).or_else(|| {
                    let after =
                        rustc_hash::FxHashMap::from_iter(after.iter().map(|(key, value)| (key.encode().ok(), value)));
                    before
                        .iter()
                        .find_map(|(key, before)| descend(Selector::MapValue, before, after.get(&key.encode().ok())?))
                });
            }
            (Value::Number(number), _) if before == after => Guard::NumberLiteral(*number),
            (Value::String(text), _) if before == after => Guard::StringLiteral(text.as_str()?.into()),
            _ => return None,
        };
        self.member_names.iter().copied().find(|name| {
            self.stored.enum_members[*name] == literal && self.may_have_enum(name, &stored, &deployed, ids[1])
        })
    }

    /// Returns a member whose old value is still a key, and whose entry is not at its new value.
    fn find_key<K>(
        &self,
        [before, after]: [&[(K, Value)]; 2],
        has_enum: impl Fn(&str) -> bool,
        is_key: impl Fn(&K, &Guard) -> bool,
    ) -> Option<&'a str> {
        let find_entries =
            |key| [before, after].map(|entries| Some(&entries.iter().find(|entry| is_key(&entry.0, key))?.1));
        self.member_names.iter().copied().find(|name| {
            let [Some(original), Some(remaining)] = find_entries(&self.stored.enum_members[*name]) else {
                return false;
            };
            let moved = self.get_new_value(name).map(|key| find_entries(key)[1]);
            (moved == Some(None) || (remaining == original && moved.flatten() != Some(original))) && has_enum(name)
        })
    }

    /// Returns a member whose old value remains at any index or key, while its new value is rarer than the old one was:
    /// at that path, and in the whole cell, because a converted value can move to another path.
    fn find_moved_member(&self, values: [&Value; 2]) -> Option<&'a str> {
        let mut scalars = Scalars::new();
        for (index, value) in values.into_iter().enumerate() {
            self.collect_scalars([vec![ValueType::ROOT], vec![ValueType::ROOT]], value, index, &mut scalars);
        }
        self.member_names.iter().copied().find(|name| {
            let Some(new_value) = self.get_new_value(name) else { return false };
            let old_value = &self.stored.enum_members[*name];
            let count_matches =
                |values: &[&Value], guard| values.iter().filter(|value| is_literal(value, guard)).count();
            let (mut has_old_value, mut old_total, mut new_total) = (false, 0, 0);
            for (ids, [before, after]) in &scalars {
                let (stored, deployed) =
                    (list_alternatives(self.stored, &ids[0]), list_alternatives(self.deployed, &ids[1]));
                if self.may_have_enum(name, &stored, &deployed, &ids[1]) {
                    let (old_count, new_count) = (count_matches(before, old_value), count_matches(after, new_value));
                    has_old_value |= new_count < old_count && count_matches(after, old_value) > 0;
                    old_total += old_count;
                    new_total += new_count;
                }
            }
            has_old_value && new_total < old_total
        })
    }

    /// `index` is 0 for the value before the migration, and 1 for the one after it.
    fn collect_scalars<'v>(&self, ids: [Vec<GuardId>; 2], value: &'v Value, index: usize, scalars: &mut Scalars<'v>) {
        let guards = self.list_guards([&ids[0], &ids[1]], [value; 2]);
        let mut descend = |selector: Selector, value| {
            self.collect_scalars(guards.each_ref().map(|guards| select_guards(guards, selector)), value, index, scalars)
        };
        match value {
            Value::Array(elements) | Value::Set(elements) => {
                elements.iter().enumerate().for_each(|(index, element)| descend(Selector::Index(index), element))
            }
            Value::Object(properties) => {
                properties.iter().for_each(|(name, value)| descend(Selector::Property(name.as_wtf8()), value))
            }
            Value::Map(entries) => {
                for (key, value) in entries {
                    descend(Selector::MapKey, key);
                    descend(Selector::MapValue, value);
                }
            }
            Value::Number(_) | Value::String(_) => scalars.entry(ids).or_default()[index].push(value),
            _ => {}
        }
    }

    /// Returns `None` if the deploy has removed the member `name`. Its enum may have been renamed.
    fn get_new_value(&self, name: &str) -> Option<&'a Guard> {
        let (members, suffix) = (&self.deployed.enum_members, &name[name.find('.')?..]);
        let is_successor = |other: &String| other.ends_with(suffix) && !self.stored.enum_members.contains_key(other);
        members.get(name).or_else(|| Some(members.iter().find(|(other, _)| is_successor(other))?.1))
    }

    /// Returns whether the property names of these stored and deployed guards may be the enum of the member `name`.
    fn may_have_enum_properties(&self, name: &str, guards: [&[&Guard]; 2]) -> bool {
        let list_keys = |guards: &[&Guard], value_type: &'a ValueType| {
            let properties = guards.iter().flat_map(|guard| match guard {
                Guard::Object { properties, .. } => &properties[..],
                _ => &[],
            });
            let find_value =
                |key: &str| value_type.enum_members.values().find(|value| is_property_name(key.as_bytes(), value));
            properties.map(|(key, _)| find_value(key)).collect::<Option<Vec<_>>>().unwrap_or_default()
        };
        let deployed = list_keys(guards[1], self.deployed);
        let get_rest = |guard: &&Guard| if let Guard::Object { rest, .. } = guard { *rest } else { None };
        let rest_ids = Vec::from_iter(guards[1].iter().filter_map(get_rest));
        !deployed.is_empty() && self.may_have_enum(name, &list_keys(guards[0], self.stored), &deployed, &rest_ids)
    }

    /// Returns whether a path with these guards may have the enum of the member `name`. Only the deployed type has
    /// [`ValueType::enum_names`], for some `deployed_ids`, so the literals decide otherwise.
    fn may_have_enum(&self, name: &str, stored: &[&Guard], deployed: &[&Guard], deployed_ids: &[GuardId]) -> bool {
        let is_subset = |first: &[&Guard], second: &[&Guard]| first.iter().all(|guard| second.contains(guard));
        let is_equal = |first: &[&Guard], second: &[&Guard]| is_subset(first, second) && is_subset(second, first);
        let [stored_values, deployed_values] = [self.stored, self.deployed].map(|other| other.list_enum_values(name));
        let is_foreign = |guard: &&Guard| matches!(guard, Guard::NumberLiteral(_)) && !stored_values.contains(guard);
        stored.contains(&&self.stored.enum_members[name])
            && !stored.iter().any(is_foreign)
            && !self.deployed.has_only_other_enums(deployed_ids, name, self.stored)
            && (!is_equal(stored, deployed) || is_equal(&stored_values, &deployed_values))
    }
}

/// Iterates over the values to which `indexes` lead from `root`. The keys and the values of a `Map` alternate.
pub fn iter_path<'v>(root: &'v Value, indexes: &[usize]) -> impl Iterator<Item = (Selector<'v>, &'v Value)> {
    indexes.iter().scan(root, |parent, &index| {
        let (selector, child) = match *parent {
            Value::Array(elements) | Value::Set(elements) => (Selector::Index(index), elements.get(index)?),
            Value::Object(properties) => {
                properties.get(index).map(|(name, value)| (Selector::Property(name.as_wtf8()), value))?
            }
            Value::Map(entries) if index.is_multiple_of(2) => (Selector::MapKey, &entries.get(index / 2)?.0),
            Value::Map(entries) => (Selector::MapValue, &entries.get(index / 2)?.1),
            _ => return None,
        };
        *parent = child;
        Some((selector, child))
    })
}

/// Returns whether `value` has a string in a property for which `guard` allows only other strings.
pub fn has_other_discriminant(value_type: &ValueType, guard: &Guard, value: &Value) -> bool {
    let (Guard::Object { properties, .. }, Value::Object(values)) = (guard, value) else { return false };
    properties.iter().any(|(name, id)| {
        let value = values.iter().find(|(other, _)| other.as_wtf8() == name.as_bytes());
        let Some((_, value @ Value::String(_))) = value else { return false };
        value_type
            .iter_members(*id)
            .all(|(_, guard)| matches!(guard, Guard::StringLiteral(_)) && !is_literal(value, guard))
    })
}

pub fn decode_cell(cell: &[u8]) -> Option<Value> {
    Value::decode(split_annotation(cell).1).ok()
}

fn is_literal(value: &Value, guard: &Guard) -> bool {
    match (value, guard) {
        (Value::Number(number), Guard::NumberLiteral(expected)) => number == expected,
        (Value::String(text), Guard::StringLiteral(expected)) => text.as_wtf8() == expected.as_bytes(),
        _ => false,
    }
}

fn is_property_name(name: &[u8], guard: &Guard) -> bool {
    match guard {
        Guard::NumberLiteral(number) => name == number.to_string().as_bytes(),
        Guard::StringLiteral(text) => name == text.as_bytes(),
        _ => false,
    }
}

pub fn list_alternatives<'a>(value_type: &'a ValueType, ids: &[GuardId]) -> Vec<&'a Guard> {
    ids.iter().flat_map(|&id| value_type.iter_members(id)).map(|(_, guard)| guard).collect()
}

pub fn select_guards(guards: &[&Guard], selector: Selector) -> Vec<GuardId> {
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
