//! Corrects the histories of formats 1 and 2. The first has no types, and the compiler of the second missed parts of some,
//! so the same source can now have a narrower one.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::ClassId;

use super::{
    Bound, ClassHistory, Content, FieldShape, PlanError, ValueType,
    assignability::{Unchecked, can_read_field},
    format_field_name,
    paths::list_extra_properties,
};
use crate::{Bundle, Guard};

/// `histories` are those of `deployed`, which has an earlier format and is replaced by `bundle`.
pub(super) fn refine_histories(
    histories: &mut [ClassHistory],
    deployed: &Bundle,
    bundle: &Bundle,
    classes: &[ClassId],
) -> Result<(), PlanError> {
    let new_words = &list_words(bundle) - &list_words(deployed);
    let migrations = bundle.schema.declarations.iter().flat_map(|declaration| &declaration.migration);
    for (class, declaration) in bundle.classes.iter().zip(&bundle.schema.declarations) {
        let Some(history) = histories.iter_mut().find(|history| history.class_name == class.name) else { continue };
        for field in &declaration.fields {
            let member = bundle.schema.get_member(&class.name, &field.name);
            if member.is_some_and(|member| member.is_ambient) && !new_words.contains(field.name.as_str()) {
                add_unrecorded_field(history, field);
            } else if member.is_some_and(|member| member.is_refined) {
                erase_imprecise_types(history, field, classes);
            }
            adopt_computed_bounds(history, field, classes);
            let current = history.generations.iter_mut().find(|generation| Some(generation.id) == history.current);
            let shape = current.and_then(|generation| generation.shapes.last_mut());
            let Some(stored) = shape.and_then(|shape| shape.fields.iter_mut().find(|stored| stored.name == field.name))
            else {
                continue;
            };
            if can_read_field(stored, field, classes, Unchecked::Conflicts)
                || !can_read_field(stored, field, classes, Unchecked::Matches)
            {
                continue;
            }
            // The engine checks such a field, but finds neither a renumbered enum nor a renamed optional property.
            for (stored_type, expected) in stored.content.list_types_mut().into_iter().zip(field.content.list_types()) {
                stored_type.enum_members.extend(find_deployed_enum_members(deployed, expected));
            }
            let is_new = |name: &&String| {
                new_words.contains(name.as_str()) && !migrations.clone().any(|migration| migration.uses_name(name, 1))
            };
            if let Some(property) =
                field.content.list_types().into_iter().flat_map(iter_optional_properties).find(is_new)
            {
                let field = format!("{}.{}", class.name, format_field_name(&field.name));
                return Err(PlanError::UnrecordedType { field, property: property.clone() });
            }
        }
    }
    Ok(())
}

/// Adds `field`, with an unchecked type, to each shape that lacks it.
fn add_unrecorded_field(history: &mut ClassHistory, field: &FieldShape) {
    let shapes = history.generations.iter_mut().flat_map(|generation| &mut generation.shapes);
    for shape in shapes.filter(|shape| shape.get_field(&field.name).is_none()) {
        shape.fields.push(FieldShape { content: Content::Value(ValueType::new_unknown()), ..field.clone() });
    }
    for generation in &mut history.generations {
        generation.undeclared_fields.retain(|undeclared| undeclared.name != field.name);
    }
}

fn iter_stored_fields_mut<'a>(history: &'a mut ClassHistory, name: &str) -> impl Iterator<Item = &'a mut FieldShape> {
    let stored_fields = history.generations.iter_mut().flat_map(|generation| {
        generation.shapes.iter_mut().flat_map(|shape| &mut shape.fields).chain(&mut generation.undeclared_fields)
    });
    stored_fields.filter(move |stored| stored.name == name)
}

/// Gives the computed bounds of `field` to each stored counter that the deployed code reads without a migration.
/// Format 2 has [`Bound::Unknown`] for some of those, which matches any earlier bound.
fn adopt_computed_bounds(history: &mut ClassHistory, field: &FieldShape, classes: &[ClassId]) {
    let (Content::Counter { min: Bound::Source(_), .. } | Content::Counter { max: Bound::Source(_), .. }) =
        field.content
    else {
        return;
    };
    let deployed = history.get_deployed_shape().and_then(|shape| shape.get_field(&field.name));
    let deployed = deployed.filter(|deployed| can_read_field(deployed, field, classes, Unchecked::Matches));
    let Some(deployed) = deployed.cloned() else { return };
    for stored in iter_stored_fields_mut(history, &field.name) {
        if matches!(stored.content, Content::Counter { .. })
            && can_read_field(stored, &deployed, classes, Unchecked::Matches)
            && !can_read_field(stored, field, classes, Unchecked::Matches)
        {
            stored.content.clone_from(&field.content);
        }
    }
}

/// Makes each stored type unchecked that lacks a part of the refined type of `field`. The engine then checks the values.
fn erase_imprecise_types(history: &mut ClassHistory, field: &FieldShape, classes: &[ClassId]) {
    for stored in iter_stored_fields_mut(history, &field.name) {
        if !can_read_field(stored, field, classes, Unchecked::Matches)
            || !list_extra_properties(&field.content, &stored.content).is_empty()
        {
            stored.content.list_types_mut().into_iter().for_each(|stored_type| stored_type.guards = vec![Guard::Any]);
        }
    }
}

/// Returns the values that the numeric enum members of `expected` have in the code of `deployed`.
pub(super) fn find_deployed_enum_members(deployed: &Bundle, expected: &ValueType) -> BTreeMap<String, Guard> {
    // The code of a member is `State[State["Sold"] = 1] = "Sold"`.
    let find_value = |name: &String| {
        let (enum_name, member) = name.split_once('.')?;
        let prefix = format!("[{enum_name}[{member:?}] = ");
        let rests = deployed.modules.iter().flat_map(|module| module.code.split(&prefix).skip(1));
        let values = rests.filter_map(|rest| Some(Guard::NumberLiteral(rest.split_once(']')?.0.parse().ok()?)));
        // Several modules can have an enum with this name.
        Some((name.clone(), values.max_by_key(|value| *value == expected.enum_members[name])?))
    };
    let literals = expected.enum_members.iter().filter(|(_, value)| matches!(value, Guard::NumberLiteral(_)));
    literals.filter_map(|(name, _)| find_value(name)).collect()
}

fn list_words(bundle: &Bundle) -> BTreeSet<&str> {
    let is_separator = |character: char| !character.is_alphanumeric() && !"_$".contains(character);
    bundle.modules.iter().flat_map(|module| module.code.split(is_separator)).collect()
}

fn iter_optional_properties(value_type: &ValueType) -> impl Iterator<Item = &String> {
    let properties = value_type.guards.iter().flat_map(|guard| match guard {
        Guard::Object { properties, .. } => &properties[..],
        _ => &[],
    });
    properties.filter(|(_, id)| value_type.accepts_undefined(*id)).map(|(name, _)| name)
}
