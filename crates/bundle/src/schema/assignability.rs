//! Whether code that expects one type can read the values that were stored as another.

use std::collections::BTreeSet;

use vatline_model::ClassId;

use super::{Bound, Content, FieldOrigin, FieldShape, ValueType, paths::list_replaced_enums};
use crate::{Guard, GuardId};

/// No value is nested more deeply, with one union at each level.
const MAX_DEPTH: usize = 200;

/// How a stored type compares that says nothing about its values, such as `any` or a `Ref` without a class.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unchecked {
    /// It is no evidence of a conflict, so that a deploy can add an annotation.
    Matches,
    /// It conflicts with each narrower type, so that the values that need a check are found.
    Conflicts,
}

/// Returns whether `expected` describes every value of `stored`. Only `classes` can have objects.
pub(super) fn can_read_field(
    stored: &FieldShape,
    expected: &FieldShape,
    classes: &[ClassId],
    unchecked: Unchecked,
) -> bool {
    let is_assignable =
        |stored, expected| is_assignable((stored, ValueType::ROOT), (expected, ValueType::ROOT), classes, unchecked);
    match (&stored.content, &expected.content) {
        (Content::Value(stored_type), Content::Value(expected_type)) => {
            // Without an initializer `undefined` is not stored, so a new initializer replaces it.
            let is_initialized =
                stored.origin != FieldOrigin::Initializer && expected.origin == FieldOrigin::Initializer;
            let mut comparison = Comparison::new(stored_type, expected_type, classes, unchecked);
            stored_type.iter_members(ValueType::ROOT).all(|(id, guard)| {
                (is_initialized && *guard == Guard::Undefined) || comparison.is_assignable(id, ValueType::ROOT)
            })
        }
        (Content::Counter { min, max }, Content::Counter { min: expected_min, max: expected_max }) => {
            [[min, expected_min], [max, expected_max]].iter().all(|bounds| {
                bounds[0] == bounds[1]
                    || bounds.contains(&&Bound::Unknown)
                    || matches!(bounds, [Bound::Computed, Bound::Source(_)] | [Bound::Source(_), Bound::Computed])
            })
        }
        (Content::Map { key, value }, Content::Map { key: expected_key, value: expected_value }) => {
            is_assignable(key, expected_key) && is_assignable(value, expected_value)
        }
        (Content::List(element), Content::List(expected_element)) => is_assignable(element, expected_element),
        (Content::Value(stored_type), _) => unchecked == Unchecked::Matches && stored_type.is_unchecked(),
        (_, Content::Value(expected_type)) => expected_type.has_member(ValueType::ROOT, &Guard::Any),
        _ => false,
    }
}

pub(super) fn is_assignable(
    stored: (&ValueType, GuardId),
    expected: (&ValueType, GuardId),
    classes: &[ClassId],
    unchecked: Unchecked,
) -> bool {
    Comparison::new(stored.0, expected.0, classes, unchecked).is_assignable(stored.1, expected.1)
}

/// Returns the name of a stored enum member that has another value in `expected`, or whose number has another name.
pub(super) fn find_changed_enum_member<'a>(stored: &'a Content, expected: &Content) -> Option<&'a str> {
    let mut types = stored.list_types().into_iter().zip(expected.list_types());
    types.find_map(|(stored, expected)| {
        let find_replaced_member = |(enum_name, successors): (&str, BTreeSet<&str>)| {
            let mut names = stored.enum_members.keys().map(String::as_str);
            names.find(|name| {
                split_member_name(name).0 == enum_name
                    && is_member_changed(name, stored, expected, |other| successors.contains(other))
            })
        };
        (list_changed_members(stored, expected).first().copied())
            .or_else(|| list_replaced_enums(stored, expected).into_iter().find_map(find_replaced_member))
    })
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

fn split_member_name(name: &str) -> (&str, &str) {
    name.rsplit_once('.').unwrap_or_default()
}

/// See [`super::describe_tuple_labels`].
pub(super) fn is_tuple_name(name: &str) -> bool {
    name.starts_with('[')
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

    fn get_guard(&self, id: GuardId) -> &Guard {
        &self.guards[id.0 as usize]
    }

    /// Iterates over the members of a union, or else over the guard itself.
    pub fn iter_members(&self, id: GuardId) -> impl Iterator<Item = (GuardId, &Guard)> {
        let ids = match self.get_guard(id) {
            Guard::Union(members) => members.clone(),
            _ => vec![id],
        };
        ids.into_iter().map(|id| (id, self.get_guard(id)))
    }

    pub fn has_member(&self, id: GuardId, member: &Guard) -> bool {
        self.iter_members(id).any(|(_, guard)| guard == member)
    }

    pub fn accepts_undefined(&self, id: GuardId) -> bool {
        self.has_member(id, &Guard::Undefined) || self.has_member(id, &Guard::Any)
    }
}

struct Comparison<'a> {
    stored: &'a ValueType,
    expected: &'a ValueType,
    classes: &'a [ClassId],
    unchecked: Unchecked,
    /// The pairs that are assignable if the pairs in progress are, which ends the comparison of recursive types.
    assumed_pairs: Vec<(GuardId, GuardId)>,
    refuted_pairs: BTreeSet<(GuardId, GuardId)>,
    depth: usize,
}

type Properties = [(String, GuardId)];

impl<'a> Comparison<'a> {
    fn new(stored: &'a ValueType, expected: &'a ValueType, classes: &'a [ClassId], unchecked: Unchecked) -> Self {
        Self {
            stored,
            expected,
            classes,
            unchecked,
            assumed_pairs: Vec::new(),
            refuted_pairs: BTreeSet::new(),
            depth: 0,
        }
    }

    fn is_assignable(&mut self, stored: GuardId, expected: GuardId) -> bool {
        let pair = (stored, expected);
        if self.refuted_pairs.contains(&pair) {
            return false;
        }
        if self.depth > MAX_DEPTH || self.assumed_pairs.contains(&pair) {
            return true;
        }
        let assumed_count = self.assumed_pairs.len();
        self.assumed_pairs.push(pair);
        self.depth += 1;
        let is_assignable = self.compare_guards(stored, expected);
        self.depth -= 1;
        if !is_assignable {
            self.assumed_pairs.truncate(assumed_count);
            self.refuted_pairs.insert(pair);
        }
        is_assignable
    }

    fn compare_guards(&mut self, stored: GuardId, expected: GuardId) -> bool {
        use Guard::*;
        let expected_type = self.expected;
        let expects = |guard: &Guard| expected_type.has_member(expected, guard);
        match (self.stored.get_guard(stored), expected_type.get_guard(expected)) {
            _ if expects(&Any) => true,
            (Any, _) => self.unchecked == Unchecked::Matches,
            (Union(members), _) => members.iter().all(|member| self.is_assignable(*member, expected)),
            (Boolean, _) => expects(&Boolean) || (expects(&BooleanLiteral(true)) && expects(&BooleanLiteral(false))),
            (literal @ BooleanLiteral(_), _) => expects(literal) || expects(&Boolean),
            (literal @ NumberLiteral(_), _) => expects(literal) || expects(&Number),
            (literal @ StringLiteral(_), _) => expects(literal) || expects(&String),
            (literal @ BigIntLiteral(_), _) => expects(literal) || expects(&BigInt),
            (primitive @ (Undefined | Null | Number | BigInt | String | Bytes | Date | Opaque(_)), _) => {
                expects(primitive)
            }
            (_, Union(members)) => members.iter().any(|member| self.is_assignable(stored, *member)),
            (Array(element), Array(other)) | (Set(element), Set(other)) => self.is_assignable(*element, *other),
            (Tuple { elements, rest }, Array(other)) => self.compare_tuples((elements, *rest), (&[], Some(*other))),
            (Array(element), Tuple { elements, rest }) => self.compare_tuples((&[], Some(*element)), (elements, *rest)),
            (Tuple { elements, rest }, Tuple { elements: others, rest: other_rest }) => {
                self.compare_tuples((elements, *rest), (others, *other_rest))
            }
            (Object { properties, rest }, Object { properties: others, rest: other_rest }) => {
                self.compare_objects((properties, *rest), (others, *other_rest))
            }
            (Map { key, value }, Map { key: other_key, value: other_value }) => {
                self.is_assignable(*key, *other_key) && self.is_assignable(*value, *other_value)
            }
            (Reference { classes, .. }, Reference { classes: others, .. }) => {
                classes.iter().all(|class| others.contains(class) || !self.classes.contains(class))
            }
            (AnyReference | Reference { .. }, AnyReference) => true,
            (AnyReference, Reference { .. }) => self.unchecked == Unchecked::Matches,
            _ => false,
        }
    }

    /// Compares members that need not exist. `None` means that there is none, or that there must be none.
    fn compare_rests(&mut self, stored: Option<GuardId>, expected: Option<GuardId>) -> bool {
        stored.is_none_or(|stored| expected.is_some_and(|expected| self.is_assignable(stored, expected)))
    }

    /// Compares an expected member. If the stored type does not name it, it is missing or belongs to `stored_rest`.
    fn compare_member(&mut self, stored: Option<GuardId>, stored_rest: Option<GuardId>, expected: GuardId) -> bool {
        match stored {
            Some(stored) => self.is_assignable(stored, expected),
            None => self.expected.accepts_undefined(expected) && self.compare_rests(stored_rest, Some(expected)),
        }
    }

    fn compare_tuples(
        &mut self,
        (stored, stored_rest): (&[GuardId], Option<GuardId>),
        (expected, expected_rest): (&[GuardId], Option<GuardId>),
    ) -> bool {
        let mut expected_elements = expected.iter().enumerate();
        let mut other_elements = stored.iter().skip(expected.len()).copied().chain(stored_rest);
        expected_elements.all(|(index, id)| self.compare_member(stored.get(index).copied(), stored_rest, *id))
            && other_elements.all(|id| self.compare_rests(Some(id), expected_rest))
    }

    fn compare_objects(
        &mut self,
        (stored, stored_rest): (&Properties, Option<GuardId>),
        (expected, expected_rest): (&Properties, Option<GuardId>),
    ) -> bool {
        let find = |properties: &Properties, name: &str| {
            properties.iter().find(|property| property.0 == name).map(|property| property.1)
        };
        // An object type allows further properties, but the code that has it does not store them.
        let stored_rest = stored_rest.filter(|rest| stored.is_empty() || *self.stored.get_guard(*rest) != Guard::Any);
        let removed: Vec<_> = stored.iter().filter(|(name, _)| find(expected, name).is_none()).collect();
        let may_be_renamed = !removed.is_empty() && expected.iter().any(|(name, _)| find(stored, name).is_none());
        let mut other_properties = removed.iter().map(|property| property.1).chain(stored_rest);
        !may_be_renamed
            && expected.iter().all(|(name, id)| self.compare_member(find(stored, name), stored_rest, *id))
            && other_properties.all(|id| self.compare_rests(Some(id), expected_rest))
    }
}
