//! The declarations that give names to stored values or positions. A stored value does not show which of them it belongs
//! to, so a deploy compares them all.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Guard;

/// An enum, a constant object that is used as a type, or the labels of a tuple.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enumeration {
    /// That of a tuple lists its labels in ascending order, as in `[fee, price]`.
    pub name: String,
    /// Tells declarations with one name apart: the module, and for a tuple the declarations around it.
    pub scope: String,
    /// The literal of each member, or the index of each label.
    pub members: BTreeMap<String, Guard>,
}

impl Enumeration {
    pub fn from_tuple_labels(labels: &[&str], scope: String) -> Self {
        let name = format!("[{}]", Vec::from_iter(BTreeSet::from_iter(labels.iter().copied())).join(", "));
        let members = labels.iter().zip(0..).map(|(&label, index)| (label.into(), Guard::NumberLiteral(index.into())));
        Self { name, scope, members: members.collect() }
    }

    /// Iterates over its entries in [`super::ValueType::enum_members`].
    pub fn iter_qualified_members(&self) -> impl Iterator<Item = (String, Guard)> {
        self.members.iter().map(|(name, value)| (format!("{}.{name}", self.name), value.clone()))
    }

    /// Describes how the declarations `after` a deploy would misread a value of this one, which is among those `before`.
    ///
    /// A declaration that is missing afterwards may have become any that is new.
    pub(crate) fn find_change(&self, before: &[Self], after: &[Self]) -> Option<String> {
        let successors = self.list_successors(before, after);
        if successors.iter().any(|successor| self.is_part_of(successor)) {
            return None;
        }
        successors.into_iter().find_map(|successor| self.find_changed_member(successor))
    }

    /// Returns the declarations `after` a deploy that can have replaced this one.
    pub(crate) fn list_successors<'a>(&self, before: &[Self], after: &'a [Self]) -> Vec<&'a Self> {
        let is_same = |first: &Self, second: &Self| first.name == second.name && first.scope == second.scope;
        let is_new = |other: &Self| !before.iter().any(|earlier| is_same(earlier, other));
        let successor_filters: [&dyn Fn(&Self) -> bool; 3] =
            [&|other| is_same(self, other), &|other| other.name == self.name && is_new(other), &|other| {
                is_tuple_name(&other.name) == is_tuple_name(&self.name) && is_new(other)
            }];
        let is_successor = successor_filters.into_iter().find(|filter| after.iter().any(filter));
        after.iter().filter(|other| is_successor.is_some_and(|filter| filter(other))).collect()
    }

    pub(crate) fn is_part_of(&self, other: &Self) -> bool {
        self.members.iter().all(|(name, value)| other.members.get(name) == Some(value))
    }

    pub(crate) fn find_changed_member(&self, successor: &Self) -> Option<String> {
        let noun = if is_tuple_name(&self.name) { "index" } else { "value" };
        self.members.iter().find_map(|(name, value)| match successor.members.get(name) {
            Some(new_value) => (new_value != value).then(|| format!("changes the {noun} of {}.{name}", self.name)),
            None => {
                let (new_name, _) = successor.members.iter().find(|(_, new_value)| *new_value == value)?;
                Some(format!("gives the {noun} of {}.{name} to {}.{new_name}", self.name, successor.name))
            }
        })
    }
}

/// Returns the [`super::ValueType::enum_members`] that show an exchange of the `labels` of a tuple.
pub fn describe_tuple_labels(labels: &[&str]) -> Vec<(String, Guard)> {
    Enumeration::from_tuple_labels(labels, String::new()).iter_qualified_members().collect()
}

pub(crate) fn is_tuple_name(name: &str) -> bool {
    name.starts_with('[')
}
