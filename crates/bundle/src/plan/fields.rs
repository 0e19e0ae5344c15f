//! Compares the fields of a generation with those that new code declares.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::ClassId;

use super::classes::ClassView;
use crate::{
    Content, FieldCheck, FieldOrigin, FieldShape, ValueType,
    schema::assignability::{Strictness, can_read_field, describe_new_properties, is_initialized},
};

#[derive(Clone, Copy)]
pub(super) struct StoredFields<'a> {
    pub fields: &'a [FieldShape],
    /// See [`crate::Conversion::is_approximate`].
    pub is_approximate: bool,
    /// See [`crate::ClassGenerations::may_have_stale_fields`].
    pub may_have_stale_fields: bool,
}

/// The sets are those of a [`crate::Conversion`].
#[derive(Default)]
pub(super) struct FieldDifferences {
    pub initialized_fields: BTreeSet<String>,
    pub removed_fields: BTreeSet<String>,
    pub checked_fields: BTreeMap<String, FieldCheck>,
    pub new_properties: BTreeMap<String, Vec<Content>>,
    /// The new optional fields for which an object may have the value of a removed field.
    possibly_stale_fields: Vec<String>,
    /// The other new optional fields, for which it may have an undeclared value.
    possibly_undeclared_fields: Vec<String>,
    /// Those that need a higher version.
    pub changes: Vec<Change>,
}

pub(super) struct Change {
    pub description: String,
    /// What the migration must do about it.
    pub action: String,
    /// The field, if a built-in class declares it. No application can give that a version, so a confirmation replaces it.
    pub built_in_path: Option<String>,
}

impl FieldDifferences {
    /// Only `classes` can have objects.
    pub fn new(stored: StoredFields, class: &ClassView, classes: &[ClassId]) -> Self {
        let mut differences = Self::default();
        for removed in stored.fields.iter().filter(|field| class.get_field(&field.name).is_none()) {
            let description = format!("the deploy removes {}", class.describe_field(&removed.name));
            let action = format!("run `delete (this as any)[{:?}]`", removed.name);
            differences.changes.push(Change { description, action, built_in_path: None });
            differences.removed_fields.insert(removed.name.clone());
        }
        for field in class.fields {
            let earlier = stored.fields.iter().find(|earlier| earlier.name == field.name);
            let is_initialized =
                earlier.map_or(field.origin == FieldOrigin::Initializer, |earlier| is_initialized(earlier, field));
            // Code can store an undeclared field under any name but a private one.
            let may_be_undeclared = !field.name.starts_with('#') && !field.is_built_in;
            let may_be_stale = (stored.may_have_stale_fields || may_be_undeclared) && earlier.is_none();
            let change = match (earlier, stored.is_approximate) {
                (Some(earlier), true) if !may_have_same_type(earlier, field, classes) => {
                    Some(describe_type_change(earlier, field))
                }
                (_, true) => None,
                (earlier, false) => find_change(earlier, field, classes),
            };
            if change.is_some() && earlier.is_some() {
                differences.checked_fields.insert(field.name.clone(), FieldCheck::Exact);
            } else if change.is_some() || is_initialized || stored.is_approximate || may_be_stale {
                differences.checked_fields.insert(field.name.clone(), FieldCheck::AllowsUndeclared);
            }
            let recorded = earlier.filter(|_| !stored.is_approximate);
            let contents = recorded.and_then(|earlier| describe_new_properties(earlier, field, classes));
            differences.new_properties.extend(contents.map(|contents| (field.name.clone(), contents)));
            differences.initialized_fields.extend(is_initialized.then(|| field.name.clone()));
            let optional_fields = match stored.may_have_stale_fields {
                true => &mut differences.possibly_stale_fields,
                false => &mut differences.possibly_undeclared_fields,
            };
            optional_fields.extend((may_be_stale && field.origin == FieldOrigin::None).then(|| field.name.clone()));
            let path = class.describe_field(&field.name);
            let confirmation = match earlier {
                Some(earlier) if change.is_some() && super::source_hashes::differs_only_in_hashes(earlier, field) => {
                    format!(
                        " (a deploy compares only that source; if the edit keeps the type and the bounds, confirm that with `{}`)",
                        super::format_acceptance(&path)
                    )
                }
                _ => String::new(),
            };
            differences.changes.extend(change.map(|(predicate, action)| Change {
                description: format!("{path} {predicate}{confirmation}"),
                action: action.into(),
                built_in_path: (field.is_built_in && earlier.is_some()).then(|| class.describe_field(&field.name)),
            }));
        }
        differences
    }

    /// Returns whether an upgrade must check the stored objects.
    pub fn needs_check(&self) -> bool {
        !self.checked_fields.is_empty() || !self.new_properties.is_empty()
    }

    /// Replaces the search for a stored value of a new property by a check of its type, in each field that `request` accepts.
    pub fn accept_new_properties(mut self, class: &ClassView, request: &super::DeployRequest) -> Self {
        let accepted =
            self.new_properties.extract_if(.., |name, _| request.accepts_change(&class.describe_field(name)));
        for (name, _) in accepted {
            self.checked_fields.entry(name).or_insert(FieldCheck::AllowsUndeclared);
        }
        self
    }

    /// Describes each difference that keeps the code of `class` from using a stored object as it is.
    pub fn describe_all(&self, class: &ClassView) -> Vec<String> {
        let initialized = self.initialized_fields.iter();
        (self.changes.iter().map(|change| change.description.clone()))
            .chain(initialized.map(|name| format!("{} has a new initializer", class.describe_field(name))))
            .chain(self.possibly_stale_fields.iter().map(|name| {
                format!(
                    "{} is new, and an earlier release may have left a value with that name",
                    class.describe_field(name)
                )
            }))
            .collect()
    }

    /// Describes each unconfirmed new optional field or property, for objects that no upgrade will check. The upgrade that
    /// they have had has verified that they lack its `removed_fields`.
    pub fn list_unchecked_additions(
        &self,
        class: &ClassView,
        request: &super::DeployRequest,
        removed_fields: &BTreeSet<String>,
    ) -> Vec<String> {
        let names = self.possibly_undeclared_fields.iter().filter(|name| !removed_fields.contains(*name));
        let paths = names.chain(self.new_properties.keys()).map(|name| class.describe_field(name));
        let describe_addition = |path: String| {
            format!(
                "{path} is new or gains a property, and a hotfix or a revert cannot check every object for an undeclared \
                 value with that name; add it after the backfill, or confirm with `{}` that no object has one",
                super::format_acceptance(&path)
            )
        };
        paths.filter(|path| !request.accepts_change(path)).map(describe_addition).collect()
    }
}

/// Returns what happens to `field`, and the [`Change::action`], if that needs a higher version.
fn find_change(
    earlier: Option<&FieldShape>,
    field: &FieldShape,
    classes: &[ClassId],
) -> Option<(String, &'static str)> {
    let is_required = field.origin == FieldOrigin::Constructor;
    let Some(earlier) = earlier else {
        return is_required.then(|| ("is new and has no initializer, so stored objects lack it".into(), "assign it"));
    };
    if !can_read_field(earlier, field, classes, Strictness::Lossless) {
        return Some(describe_type_change(earlier, field));
    }
    let accepts_undefined = matches!(&field.content, Content::Value(value) if value.accepts_undefined(ValueType::ROOT));
    (is_required && earlier.origin == FieldOrigin::None && !accepts_undefined)
        .then(|| ("is now set by the constructor, and stored objects may lack it".into(), "assign it"))
}

fn describe_type_change(earlier: &FieldShape, field: &FieldShape) -> (String, &'static str) {
    let action = match field.content {
        Content::Counter { .. } => "assign it a new Counter",
        Content::Map { .. } | Content::List(_) => "convert its entries",
        Content::Value(_) => "convert it",
    };
    (format!("changes from {} to {}", earlier.describe_type(), field.describe_type()), action)
}

/// Returns whether `approximate` can describe the same source as `field`: one type is a part of the other.
fn may_have_same_type(approximate: &FieldShape, field: &FieldShape, classes: &[ClassId]) -> bool {
    can_read_field(approximate, field, classes, Strictness::UncheckedMatches)
        || can_read_field(field, approximate, classes, Strictness::UncheckedMatches)
}

/// Returns [`crate::ClassGenerations::retyped_collections`] for `class`, given those of the `stored` fields. A collection
/// can have the entries of the stored one with its name, or of a removed one that a migration has moved.
pub(super) fn list_retyped_collections(
    stored: StoredFields,
    retyped_collections: &BTreeSet<String>,
    class: &ClassView,
    classes: &[ClassId],
) -> BTreeSet<String> {
    let is_retyped = |field: &&FieldShape| {
        let mut origins = stored.fields.iter().filter(|earlier| {
            (earlier.name == field.name || class.get_field(&earlier.name).is_none()) && earlier.may_hold_kind_of(field)
        });
        retyped_collections.contains(&field.name)
            || origins.any(|earlier| {
                retyped_collections.contains(&earlier.name)
                    || !can_read_field(earlier, field, classes, Strictness::Lossless)
            })
    };
    let collections = class.fields.iter().filter(|field| field.has_collection());
    collections.filter(is_retyped).map(|field| field.name.clone()).collect()
}
