//! Finds an edited enum in a module that only supplies types, in the first deploy over format 1 or 2. The later bundle
//! lacks that module, so [the comparison of the code](super::source_changes) does not see it.

use std::collections::BTreeMap;

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::Parser,
    span::SourceType,
};

use super::{Signature, ValueType, assignability::is_tuple_name, format_field_name};
use crate::{Bundle, Guard, GuardId};

/// Describes a changed enum or constant object in the type of a field or of a method's arguments.
pub(super) fn find_changed_enum(earlier: &Bundle, later: &Bundle) -> Option<String> {
    let is_format_1 = earlier.schema.histories.is_empty();
    let definitions = if is_format_1 { list_enum_definitions(earlier) } else { Vec::new() };
    let stored_types = list_types(earlier);
    list_types(later).iter().find_map(|(key @ (class_name, member_name, _), expected)| {
        let is_refined = later.schema.get_member(class_name, member_name).is_some_and(|member| member.is_refined);
        if !is_refined && stored_types.get(key).is_some_and(|stored| has_changed_literals(stored, expected)) {
            return Some(format!("the literals in the type of {class_name}.{}", format_field_name(member_name)));
        }
        find_changed_member(&definitions, expected).map(|name| format!("the value of {name}"))
    })
}

/// Returns them by class name, by the name of the field or method, and by index within that.
fn list_types(bundle: &Bundle) -> BTreeMap<(&str, &str, usize), ValueType> {
    let mut types = BTreeMap::new();
    for (class, declaration) in bundle.classes.iter().zip(&bundle.schema.declarations) {
        for field in &declaration.fields {
            for (index, value_type) in field.content.list_types().into_iter().enumerate() {
                types.insert((&*class.name, &*field.name, index), value_type.clone());
            }
        }
        for method in &class.methods {
            types.insert((&*class.name, &*method.name, 0), Signature::new(bundle, class, method).arguments);
        }
    }
    types
}

/// Returns whether `expected` has enum members whose names `stored` lacks, and replaces one of its sequences of literals.
/// A guard lists the values of an enum in the order of their declaration.
fn has_changed_literals(stored: &ValueType, expected: &ValueType) -> bool {
    let has_extra_sequence = |value_type, other| {
        let others = list_literal_sequences(other);
        list_literal_sequences(value_type).iter().any(|literals| !others.contains(literals))
    };
    expected.enum_members.keys().any(|name| !is_tuple_name(name) && !stored.enum_members.contains_key(name))
        && has_extra_sequence(stored, expected)
        && has_extra_sequence(expected, stored)
}

fn list_literal_sequences(value_type: &ValueType) -> Vec<Vec<&Guard>> {
    let list_literals = |index| {
        let members = value_type.iter_members(GuardId(index as u32)).map(|(_, guard)| guard);
        Vec::from_iter(members.filter(|guard| is_literal(guard)))
    };
    (0..value_type.guards.len()).map(list_literals).filter(|literals| !literals.is_empty()).collect()
}

fn is_literal(guard: &Guard) -> bool {
    matches!(guard, Guard::NumberLiteral(_) | Guard::StringLiteral(_))
}

/// Returns an enum member of `expected` that has another value in each of the `definitions` that can be its enum: those
/// with the enum's name, or else all, if one has only names and values of the enum, as before a rename.
fn find_changed_member<'a>(definitions: &[EnumDefinition], expected: &'a ValueType) -> Option<&'a String> {
    let is_changed = |(name, value): &(&String, &Guard)| {
        let (enum_name, member_name) = name.rsplit_once('.').unwrap_or_default();
        let mut candidates = Vec::from_iter(definitions.iter().filter(|other| other.members.contains_key(member_name)));
        if candidates.iter().any(|other| other.name == enum_name) {
            candidates.retain(|other| other.name == enum_name);
        } else {
            let is_member = |(name, value): (&String, &Option<Guard>)| {
                expected.enum_members.contains_key(&format!("{enum_name}.{name}"))
                    && expected.enum_members.values().any(|other| Some(other) == value.as_ref())
            };
            if !candidates.iter().any(|other| other.members.iter().all(is_member)) {
                return false;
            }
        }
        candidates.iter().all(|other| other.members[member_name].as_ref().is_some_and(|other| other != *value))
    };
    let mut members = expected.enum_members.iter().filter(|(name, value)| !is_tuple_name(name) && is_literal(value));
    members.find(is_changed).map(|(name, _)| name)
}

/// An enum or an object literal.
struct EnumDefinition {
    /// That of the variable whose initializer contains it.
    name: String,
    /// The value of each member, if it is a literal.
    members: BTreeMap<String, Option<Guard>>,
}

fn list_enum_definitions(bundle: &Bundle) -> Vec<EnumDefinition> {
    let (allocator, mut collector) = (Allocator::default(), EnumCollector::default());
    for module in &bundle.modules {
        collector.visit_program(&Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program);
    }
    collector.definitions
}

#[derive(Default)]
struct EnumCollector {
    variable_name: String,
    /// The members that the initializer of that variable has assigned, as in `State["Sold"] = 1`.
    assigned_members: BTreeMap<String, Option<Guard>>,
    definitions: Vec<EnumDefinition>,
}

impl<'a> Visit<'a> for EnumCollector {
    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let variable_name = declarator.id.get_identifier_name().map(|name| name.to_string()).unwrap_or_default();
        let mut collector = Self { variable_name, ..Self::default() };
        walk::walk_variable_declarator(&mut collector, declarator);
        self.definitions.extend(collector.definitions);
        self.definitions.push(EnumDefinition { name: collector.variable_name, members: collector.assigned_members });
    }

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        if let AssignmentTarget::ComputedMemberExpression(member) = &assignment.left
            && let Expression::StringLiteral(name) = &member.expression
        {
            self.assigned_members.insert(name.value.to_string(), convert_literal(&assignment.right));
        }
        walk::walk_assignment_expression(self, assignment);
    }

    fn visit_object_expression(&mut self, object: &ObjectExpression<'a>) {
        let members = object.properties.iter().filter_map(|property| {
            let property = property.as_property()?;
            Some((property.key.static_name()?.to_string(), convert_literal(&property.value)))
        });
        self.definitions.push(EnumDefinition { name: self.variable_name.clone(), members: members.collect() });
        walk::walk_object_expression(self, object);
    }
}

fn convert_literal(expression: &Expression) -> Option<Guard> {
    match expression {
        Expression::NumericLiteral(literal) => Some(Guard::NumberLiteral(literal.value)),
        Expression::StringLiteral(literal) => Some(Guard::StringLiteral(literal.value.to_string())),
        _ => None,
    }
}
