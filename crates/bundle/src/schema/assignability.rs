//! Whether code that expects one type can read the values that were stored as another.

use std::collections::BTreeSet;

use vatline_model::ClassId;

use super::{Bound, Content, FieldOrigin, FieldShape, ValueType, string_patterns::is_within_pattern};
use crate::{Guard, GuardId};

/// No value is nested more deeply, with one union at each level.
const MAX_DEPTH: usize = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Strictness {
    /// Like `Readable`, but a stored type that says nothing about its values, such as `any`, matches every type.
    UncheckedMatches,
    /// Every stored value passes the guard of the expected type.
    Readable,
    /// The expected type is the same or wider: it also keeps each property, and the kind of the field.
    Lossless,
}

/// Returns whether `expected` describes every value of `stored`. Only `classes` can have objects.
pub(crate) fn can_read_field(
    stored: &FieldShape,
    expected: &FieldShape,
    classes: &[ClassId],
    strictness: Strictness,
) -> bool {
    let [stored_contents, expected_contents] = list_comparable_contents(stored, expected);
    let can_read =
        |(content, other)| can_read_content(content, other, is_initialized(stored, expected), classes, strictness);
    // Each counter belongs to one assignment, and its objects keep its bounds.
    let [counters, expected_counters] =
        [stored_contents, expected_contents].map(|all| Vec::from_iter(all.iter().filter(|other| other.is_counter())));
    (counters.is_empty()
        || expected_counters.is_empty()
        || (counters.len() == expected_counters.len() && counters.into_iter().zip(expected_counters).all(can_read)))
        && stored_contents.iter().all(|content| expected_contents.iter().any(|other| can_read((content, other))))
        && have_distinct_successors(&stored.instantiations, &expected.instantiations, |content, other| {
            can_read((content, other))
        })
}

/// Returns whether `can_read` pairs each element of the shorter list with an element of its own in the other. If not, a call
/// of `create` has changed its type arguments, although those of another call may still describe its values.
fn have_distinct_successors<'a>(
    stored: &'a [Content],
    expected: &'a [Content],
    can_read: impl Fn(&'a Content, &'a Content) -> bool,
) -> bool {
    /// Searches for an augmenting path from the stored element `index`.
    fn assign_successor(
        index: usize,
        successors: &[Vec<usize>],
        owners: &mut [Option<usize>],
        visited: &mut BTreeSet<usize>,
    ) -> bool {
        for &successor in &successors[index] {
            if visited.insert(successor)
                && owners[successor].is_none_or(|owner| assign_successor(owner, successors, owners, visited))
            {
                owners[successor] = Some(index);
                return true;
            }
        }
        false
    }
    let list_successors = |content| (0..expected.len()).filter(|&index| can_read(content, &expected[index])).collect();
    let (successors, mut owners): (Vec<Vec<usize>>, _) =
        (stored.iter().map(list_successors).collect(), vec![None; expected.len()]);
    let pairs =
        (0..stored.len()).filter(|&index| assign_successor(index, &successors, &mut owners, &mut BTreeSet::new()));
    pairs.count() == stored.len().min(expected.len())
}

/// Returns the alternatives of both fields if both have them, and otherwise the content that every release records.
pub(crate) fn list_comparable_contents<'a>(stored: &'a FieldShape, expected: &'a FieldShape) -> [&'a [Content]; 2] {
    let has_alternatives = stored.alternatives.is_some() && expected.alternatives.is_some();
    [stored, expected]
        .map(|field| if has_alternatives { field.list_contents() } else { std::slice::from_ref(&field.content) })
}

/// Returns whether an upgrade runs the new initializer of `expected` where the `stored` field is `undefined`.
pub(crate) fn is_initialized(stored: &FieldShape, expected: &FieldShape) -> bool {
    let is_undefined = |content: &Content| matches!(content, Content::Value(value) if value.has_member(ValueType::ROOT, &Guard::Undefined));
    let may_be_undefined = match stored.origin {
        FieldOrigin::None => true,
        FieldOrigin::Constructor => stored.list_contents().iter().any(is_undefined),
        FieldOrigin::Initializer => false,
    };
    may_be_undefined && expected.origin == FieldOrigin::Initializer && !expected.names_undefined()
}

/// Returns the entry of [`crate::Conversion::new_properties`] for a field, or `None` if `expected` has no new optional property.
pub(crate) fn describe_new_properties(
    stored: &FieldShape,
    expected: &FieldShape,
    classes: &[ClassId],
) -> Option<Vec<Content>> {
    let [stored_contents, expected_contents] = list_comparable_contents(stored, expected);
    let mut contents = stored_contents.to_vec();
    // A built-in class writes the outermost object itself. Those within it, such as a task's input, can be a caller's.
    let may_be_undeclared = |(id, _): &(GuardId, String)| !expected.is_built_in || *id != ValueType::ROOT;
    let add_absent_properties = |stored: &mut ValueType, new_properties: Vec<_>| {
        add_absent_properties(stored, new_properties.into_iter().filter(may_be_undeclared).collect())
    };
    for content in contents.iter_mut().filter(|content| !expected_contents.contains(content)) {
        let is_successor = |other: &&Content| {
            content.has_same_kind(other)
                && can_read_content(content, other, is_initialized(stored, expected), classes, Strictness::Lossless)
        };
        match (expected_contents.iter().find(is_successor), content) {
            (Some(Content::Value(expected)), Content::Value(stored))
            | (Some(Content::List(expected)), Content::List(stored))
            | (Some(Content::Map { value: expected, .. }), Content::Map { value: stored, .. }) => {
                add_absent_properties(stored, list_new_properties(stored, expected, classes))
            }
            (None, Content::Value(stored) | Content::List(stored) | Content::Map { value: stored, .. }) => {
                add_absent_properties(stored, list_possibly_new_properties(stored, expected_contents))
            }
            _ => {}
        }
    }
    (contents != stored_contents).then_some(contents)
}

/// Returns each optional property that only `expected` has, with its object type in `stored`, which it widens.
fn list_new_properties(stored: &ValueType, expected: &ValueType, classes: &[ClassId]) -> Vec<(GuardId, String)> {
    let mut comparison = Comparison::new(stored, expected, classes, Strictness::Lossless);
    let strict =
        Comparison { allows_new_properties: false, ..Comparison::new(stored, expected, classes, Strictness::Lossless) };
    comparison.strict_comparison = Some(Box::new(strict));
    for (id, _) in stored.iter_members(ValueType::ROOT) {
        comparison.is_assignable(id, ValueType::ROOT);
    }
    comparison.new_properties
}

/// Like [`list_new_properties`], for a changed type. Any of its object types can have become one with a new name.
fn list_possibly_new_properties(stored: &ValueType, expected: &[Content]) -> Vec<(GuardId, String)> {
    let mut names = BTreeSet::new();
    for value_type in expected.iter().flat_map(Content::list_types) {
        let properties = value_type.iter_object_types().flat_map(|(_, properties)| properties);
        names.extend(properties.filter(|(_, id)| value_type.accepts_undefined(*id)).map(|(name, _)| name));
    }
    for (name, _) in stored.iter_object_types().flat_map(|(_, properties)| properties) {
        names.remove(name);
    }
    stored.iter_object_types().flat_map(|(id, _)| names.iter().map(move |&name| (id, name.clone()))).collect()
}

/// Adds `new_properties` to the object types of `stored`, with the type `undefined`.
fn add_absent_properties(stored: &mut ValueType, new_properties: Vec<(GuardId, String)>) {
    let undefined = GuardId(stored.guards.len() as u32);
    stored.guards.extend((!new_properties.is_empty()).then_some(Guard::Undefined));
    for (id, name) in BTreeSet::from_iter(new_properties) {
        if let Guard::Object { properties, .. } = &mut stored.guards[id.0 as usize] {
            properties.push((name, undefined));
        }
    }
}

fn can_read_content(
    stored: &Content,
    expected: &Content,
    is_initialized: bool,
    classes: &[ClassId],
    strictness: Strictness,
) -> bool {
    let is_assignable = |stored, expected| is_assignable(stored, expected, classes, strictness);
    let is_replaced = |guard: &Guard| is_initialized && *guard == Guard::Undefined;
    match (stored, expected) {
        (Content::Value(stored_type), Content::Value(expected_type)) => {
            let mut comparison = Comparison::new(stored_type, expected_type, classes, strictness);
            let mut members = stored_type.iter_members(ValueType::ROOT);
            members.all(|(id, guard)| is_replaced(guard) || comparison.is_assignable(id, ValueType::ROOT))
        }
        (Content::Value(stored_type), _) if is_replaced(&stored_type.guards[0]) => true,
        (Content::Counter { min, max }, Content::Counter { min: expected_min, max: expected_max }) => {
            [[min, expected_min], [max, expected_max]].iter().all(|bounds| {
                let may_be_equal = matches!(
                    bounds,
                    [Bound::Unknown, _] | [Bound::Computed, Bound::Source(_)] | [Bound::Source(_), Bound::Computed]
                );
                bounds[0] == bounds[1]
                    || *bounds[1] == Bound::Unknown
                    || (may_be_equal && strictness != Strictness::Lossless)
            })
        }
        (Content::Map { key, value }, Content::Map { key: expected_key, value: expected_value }) => {
            is_assignable(key, expected_key) && is_assignable(value, expected_value)
        }
        (Content::List(element), Content::List(expected_element)) => is_assignable(element, expected_element),
        (Content::Value(stored_type), _) => strictness == Strictness::UncheckedMatches && stored_type.is_unchecked(),
        (_, Content::Value(expected_type)) => {
            strictness != Strictness::Lossless && expected_type.has_member(ValueType::ROOT, &Guard::Any)
        }
        _ => false,
    }
}

pub(crate) fn is_assignable(
    stored: &ValueType,
    expected: &ValueType,
    classes: &[ClassId],
    strictness: Strictness,
) -> bool {
    Comparison::new(stored, expected, classes, strictness).is_assignable(ValueType::ROOT, ValueType::ROOT)
}

impl ValueType {
    pub(super) fn get_guard(&self, id: GuardId) -> &Guard {
        &self.guards[id.0 as usize]
    }

    /// Iterates over the object types that have properties and no index signature.
    fn iter_object_types(&self) -> impl Iterator<Item = (GuardId, &Properties)> {
        self.guards.iter().zip(0..).filter_map(|(guard, index)| match guard {
            Guard::Object { properties, rest: Some(rest) }
                if !properties.is_empty() && *self.get_guard(*rest) == Guard::Any =>
            {
                Some((GuardId(index), &properties[..]))
            }
            _ => None,
        })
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
    strictness: Strictness,
    /// The pairs that are assignable if the pairs in progress are, which ends the comparison of recursive types.
    assumed_pairs: Vec<(GuardId, GuardId)>,
    refuted_pairs: BTreeSet<(GuardId, GuardId)>,
    /// Whether an object type can gain an optional property, on the assumption that no stored value has one of that name.
    allows_new_properties: bool,
    /// The stored object types and the names for which the assumed pairs need that assumption.
    new_properties: Vec<(GuardId, String)>,
    /// Finds the pairs that need no such assumption, although an earlier member of a union would make one.
    strict_comparison: Option<Box<Comparison<'a>>>,
    depth: usize,
}

pub(super) type Properties = [(String, GuardId)];

impl<'a> Comparison<'a> {
    fn new(stored: &'a ValueType, expected: &'a ValueType, classes: &'a [ClassId], strictness: Strictness) -> Self {
        Self {
            stored,
            expected,
            classes,
            strictness,
            assumed_pairs: Vec::new(),
            refuted_pairs: BTreeSet::new(),
            allows_new_properties: true,
            new_properties: Vec::new(),
            strict_comparison: None,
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
        if self.strict_comparison.as_mut().is_some_and(|strict| strict.is_assignable(stored, expected)) {
            return true;
        }
        let (assumed_count, property_count) = (self.assumed_pairs.len(), self.new_properties.len());
        self.assumed_pairs.push(pair);
        self.depth += 1;
        let is_assignable = self.compare_guards(stored, expected);
        self.depth -= 1;
        if !is_assignable {
            self.assumed_pairs.truncate(assumed_count);
            self.new_properties.truncate(property_count);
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
            (Any, _) => self.strictness == Strictness::UncheckedMatches,
            (Union(members), _) => members.iter().all(|member| self.is_assignable(*member, expected)),
            (Boolean, _) => expects(&Boolean) || (expects(&BooleanLiteral(true)) && expects(&BooleanLiteral(false))),
            (literal @ BooleanLiteral(_), _) => expects(literal) || expects(&Boolean),
            (literal @ NumberLiteral(_), _) => expects(literal) || expects(&Number),
            (literal @ (StringLiteral(_) | StringPattern(_)), _) => {
                expects(literal)
                    || expects(&String)
                    || expected_type.iter_members(expected).any(|(_, member)| is_within_pattern(literal, member))
            }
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
                self.compare_objects(stored, (properties, *rest), (others, *other_rest))
            }
            (Map { key, value }, Map { key: other_key, value: other_value }) => {
                self.is_assignable(*key, *other_key) && self.is_assignable(*value, *other_value)
            }
            (Reference { classes, .. }, Reference { classes: others, .. }) => {
                classes.iter().all(|class| others.contains(class) || !self.classes.contains(class))
            }
            (AnyReference | Reference { .. }, AnyReference) => true,
            (AnyReference, Reference { .. }) => self.strictness == Strictness::UncheckedMatches,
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
        stored_id: GuardId,
        (stored, stored_rest): (&Properties, Option<GuardId>),
        (expected, expected_rest): (&Properties, Option<GuardId>),
    ) -> bool {
        let find = |properties: &Properties, name: &str| {
            properties.iter().find(|property| property.0 == name).map(|property| property.1)
        };
        // An object type allows further properties. An upgrade verifies that none has the name of a new one.
        let stored_rest = stored_rest.filter(|rest| stored.is_empty() || *self.stored.get_guard(*rest) != Guard::Any);
        for (name, _) in expected.iter().filter(|(name, _)| stored_rest.is_none() && find(stored, name).is_none()) {
            if !self.allows_new_properties {
                return false;
            }
            self.new_properties.push((stored_id, name.clone()));
        }
        let removed: Vec<_> = stored.iter().filter(|(name, _)| find(expected, name).is_none()).collect();
        let may_be_renamed = !removed.is_empty() && expected.iter().any(|(name, _)| find(stored, name).is_none());
        let mut other_properties = removed.iter().map(|property| property.1).chain(stored_rest);
        let has_index_signature =
            expected.is_empty() || expected_rest.is_some_and(|rest| *self.expected.get_guard(rest) != Guard::Any);
        !may_be_renamed
            && (removed.is_empty() || has_index_signature || self.strictness != Strictness::Lossless)
            && expected.iter().all(|(name, id)| self.compare_member(find(stored, name), stored_rest, *id))
            && other_properties.all(|id| self.compare_rests(Some(id), expected_rest))
    }
}
