//! Compares the enums within two types of one field or parameter list, which also finds an enum that replaces another.

use std::collections::BTreeSet;

use super::{Content, ValueType, is_tuple_name};
use crate::{Guard, GuardId};

/// Returns the names of the stored enum members that have another value in `expected`, or whose number has another name.
pub(crate) fn list_changed_enum_members<'a>(stored: &'a Content, expected: &Content) -> Vec<&'a str> {
    let mut changed = Vec::new();
    for (stored, expected) in stored.list_types().into_iter().zip(expected.list_types()) {
        changed.extend(list_changed_members(stored, expected));
        for (enum_name, successors) in list_replaced_enums(stored, expected) {
            changed.extend(stored.enum_members.keys().map(String::as_str).filter(|name| {
                split_member_name(name).0 == enum_name
                    && is_member_changed(name, stored, expected, |other| successors.contains(other))
            }));
        }
    }
    changed
}

fn list_changed_members<'a>(stored: &'a ValueType, expected: &ValueType) -> Vec<&'a str> {
    let is_changed = |name: &&str| {
        let (enum_name, _) = split_member_name(name);
        // An enum that is missing may have been renamed to any new one.
        let is_kept = expected.has_enum(enum_name);
        is_member_changed(name, stored, expected, |other| match is_kept {
            true => other == enum_name,
            false => !stored.has_enum(other) && is_tuple_name(other) == is_tuple_name(enum_name),
        })
    };
    let members = stored.enum_members.iter().filter(|(name, value)| expected.enum_members.get(*name) != Some(value));
    members.map(|(name, _)| name.as_str()).filter(is_changed).collect()
}

/// Returns whether the enums of `expected` that `is_successor` accepts would misread the member `name` of `stored`.
fn is_member_changed(
    name: &str,
    stored: &ValueType,
    expected: &ValueType,
    is_successor: impl Fn(&str) -> bool,
) -> bool {
    let ((enum_name, member_name), value) = (split_member_name(name), &stored.enum_members[name]);
    let members = expected.enum_members.iter().map(|(name, value)| (split_member_name(name), value));
    let mut members = members.filter(|((other, _), _)| is_successor(other));
    let mut namesakes = members.clone().filter(|((_, other), _)| *other == member_name).peekable();
    match namesakes.peek() {
        // Format 2 has this for a computed member.
        _ if *value == Guard::Number => false,
        Some(_) => namesakes.all(|(_, other)| other != value),
        None => {
            matches!(value, Guard::NumberLiteral(_))
                && !is_tuple_name(enum_name)
                && members.any(|(_, other)| other == value)
        }
    }
}

pub(crate) fn split_member_name(name: &str) -> (&str, &str) {
    name.rsplit_once('.').unwrap_or_default()
}

impl ValueType {
    /// Returns the names of the enum members that have another value in `expected`, or whose value goes to another of them.
    pub fn list_renumbered_members(&self, expected: &Self) -> Vec<&str> {
        let iter_new_values = |name| {
            let is_namesake = move |other: &str| split_member_name(other).1 == split_member_name(name).1;
            expected.enum_members.iter().filter(move |(other, _)| is_namesake(other)).map(|(_, value)| value)
        };
        let changed = list_changed_members(self, expected);
        let is_renumbered = |name| {
            iter_new_values(name).next().is_some()
                || changed.iter().any(|other| iter_new_values(other).any(|value| *value == self.enum_members[name]))
        };
        changed.iter().copied().filter(|&name| !is_tuple_name(name) && is_renumbered(name)).collect()
    }

    /// Returns the values of the enum to which `member_name` belongs.
    pub fn list_enum_values(&self, member_name: &str) -> Vec<&Guard> {
        let is_sibling = |name: &str| split_member_name(name).0 == split_member_name(member_name).0;
        self.enum_members.iter().filter(|(name, _)| is_sibling(name)).map(|(_, value)| value).collect()
    }

    /// Returns whether the guards `ids` are known to lack the enum to which `member_name` of `stored` belongs. An enum that
    /// `stored` lacks may be that one with another name.
    pub fn has_only_other_enums(&self, ids: &[GuardId], member_name: &str, stored: &Self) -> bool {
        let is_other = |name: &String| name != split_member_name(member_name).0 && stored.has_enum(name);
        !ids.is_empty() && ids.iter().all(|id| self.enum_names.get(id).is_some_and(|names| names.iter().all(is_other)))
    }

    fn has_enum(&self, enum_name: &str) -> bool {
        self.enum_members.keys().any(|name| split_member_name(name).0 == enum_name)
    }
}

/// Returns each enum that a path has in `stored` and lacks in `expected`, with the enums that are new at that path.
fn list_replaced_enums<'a, 'b>(stored: &'a ValueType, expected: &'b ValueType) -> Vec<(&'a str, BTreeSet<&'b str>)> {
    let mut replaced = Vec::new();
    if stored.enum_names.is_empty() {
        return replaced;
    }
    // Each guard has the guards of `expected` that are at its path.
    let (mut pending, mut visited) = (vec![(ValueType::ROOT, BTreeSet::from([ValueType::ROOT]))], BTreeSet::new());
    while let Some((id, other_ids)) = pending.pop() {
        if other_ids.is_empty() || !visited.insert((id, other_ids.clone())) {
            continue;
        }
        let names = BTreeSet::from_iter(iter_enum_names(stored, id));
        let other_names = BTreeSet::from_iter(other_ids.iter().flat_map(|id| iter_enum_names(expected, *id)));
        let successors = BTreeSet::from_iter(other_names.iter().copied().filter(|name| !names.contains(name)));
        replaced
            .extend(names.iter().filter(|name| !other_names.contains(*name)).map(|name| (*name, successors.clone())));
        for (_, guard) in stored.iter_members(id) {
            let others = other_ids.iter().flat_map(|id| expected.iter_members(*id)).map(|member| member.1);
            let is_sequence = |guard: &Guard| matches!(guard, Guard::Array(_) | Guard::Tuple { .. });
            let counterparts = Vec::from_iter(others.filter(|other| {
                can_correspond((stored, guard), (expected, other)) || (is_sequence(guard) && is_sequence(other))
            }));
            for selector in
                BTreeSet::from_iter(counterparts.iter().chain([&guard]).flat_map(|guard| list_selectors(guard)))
            {
                let other_ids = counterparts.iter().filter_map(|other| select_child(other, selector)).collect();
                pending.extend(select_child(guard, selector).map(|child| (child, other_ids)));
            }
        }
    }
    replaced
}

fn iter_enum_names(value_type: &ValueType, id: GuardId) -> impl Iterator<Item = &str> {
    let ids = value_type.iter_members(id).map(|member| member.0).chain([id]);
    ids.filter_map(|id| value_type.enum_names.get(&id)).flatten().map(String::as_str)
}

/// Leads from a guard to one of its children.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Selector<'a> {
    Index(usize),
    /// `None` denotes the undeclared properties.
    Property(Option<&'a str>),
}

fn list_selectors(guard: &Guard) -> Vec<Selector<'_>> {
    match guard {
        Guard::Object { properties, .. } => {
            properties.iter().map(|(name, _)| Some(name.as_str())).chain([None]).map(Selector::Property).collect()
        }
        _ => (0..guard.list_children().len()).map(Selector::Index).collect(),
    }
}

fn select_child(guard: &Guard, selector: Selector) -> Option<GuardId> {
    match (guard, selector) {
        (Guard::Object { rest, .. }, Selector::Property(name)) => {
            name.and_then(|name| find_property(guard, name)).or(*rest)
        }
        (Guard::Array(element), _) => Some(*element),
        (Guard::Tuple { elements, rest }, Selector::Index(index)) => elements.get(index).copied().or(*rest),
        (_, Selector::Index(index)) => guard.list_children().get(index).copied(),
        (_, Selector::Property(_)) => None,
    }
}

/// Returns whether both guards are of one kind, and no property has only different literals in them.
fn can_correspond((value_type, guard): (&ValueType, &Guard), (other_type, other): (&ValueType, &Guard)) -> bool {
    let is_literal =
        |guard: &Guard| matches!(guard, Guard::BooleanLiteral(_) | Guard::NumberLiteral(_) | Guard::StringLiteral(_));
    let is_discriminant = |(name, id): &(String, GuardId)| {
        find_property(other, name).is_some_and(|other_id| {
            value_type.iter_members(*id).all(|(_, first)| {
                is_literal(first)
                    && other_type.iter_members(other_id).all(|(_, second)| is_literal(second) && first != second)
            })
        })
    };
    std::mem::discriminant(guard) == std::mem::discriminant(other)
        && !matches!(guard, Guard::Object { properties, .. } if properties.iter().any(is_discriminant))
}

fn find_property(guard: &Guard, name: &str) -> Option<GuardId> {
    let Guard::Object { properties, .. } = guard else { return None };
    properties.iter().find(|(other, _)| other == name).map(|(_, id)| *id)
}
