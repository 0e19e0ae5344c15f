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
    let later_definitions = if is_format_1 { list_enum_definitions(later) } else { Vec::new() };
    let removed = Vec::from_iter(definitions.iter().filter(|other| !later_definitions.contains(other)).cloned());
    // An ambient enum has no code, so a definition that `later` still has is another one.
    let get_definitions = |name: &str| match later.schema.enum_member_origins.get(name) {
        Some(origin) if origin.is_ambient => &removed[..],
        _ => &definitions[..],
    };
    // The earlier guard lacks a merged member, so only the earlier code can show that its value is unchanged.
    let can_omit_member = |name: &str| {
        let origin = later.schema.enum_member_origins.get(name);
        origin.is_some_and(|origin| origin.is_merged && !origin.is_ambient && (is_format_1 || !origin.is_type_only))
    };
    let stored_types = list_types(earlier);
    list_types(later).iter().find_map(|(key @ (class_name, member_name, _), expected)| {
        let is_refined = later.schema.get_member(class_name, member_name).is_some_and(|member| member.is_refined);
        if !is_refined
            && stored_types.get(key).is_some_and(|stored| has_changed_literals(stored, expected, can_omit_member))
        {
            return Some(format!("the literals in the type of {class_name}.{}", format_field_name(member_name)));
        }
        find_changed_member(get_definitions, expected).map(|name| format!("the value of {name}"))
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
/// A guard lists the values of an enum in the order of their declaration. `stored` may lack those that pass `can_omit_member`.
fn has_changed_literals(stored: &ValueType, expected: &ValueType, can_omit_member: impl Fn(&str) -> bool) -> bool {
    let merged_members = expected.enum_members.iter().filter(|(name, _)| can_omit_member(name));
    // `keyof typeof` lists the names.
    let merged_literals = Vec::from_iter(merged_members.flat_map(|(name, value)| {
        [value.clone(), Guard::StringLiteral(name.split_once('.').unwrap_or_default().1.into())]
    }));
    let is_unchanged = |earlier: &[&Guard], later: &[&Guard]| {
        let mut earlier = earlier.iter().peekable();
        later.iter().all(|literal| earlier.next_if_eq(&literal).is_some() || merged_literals.contains(literal))
            && earlier.next().is_none()
    };
    let [earlier_sequences, later_sequences] = [stored, expected].map(list_literal_sequences);
    expected.enum_members.keys().any(|name| !is_tuple_name(name) && !stored.enum_members.contains_key(name))
        && earlier_sequences.iter().any(|earlier| !later_sequences.iter().any(|later| is_unchanged(earlier, later)))
        && later_sequences.iter().any(|later| !earlier_sequences.iter().any(|earlier| is_unchanged(earlier, later)))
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

/// Returns an enum member of `expected` that has another value in each of the definitions that can be its enum: those
/// with the enum's name, or else all, if one has only names and values of the enum, as before a rename.
fn find_changed_member<'a, 'b>(
    get_definitions: impl Fn(&str) -> &'b [EnumDefinition],
    expected: &'a ValueType,
) -> Option<&'a String> {
    let is_changed = |(name, value): &(&String, &Guard)| {
        let (enum_name, member_name) = name.rsplit_once('.').unwrap_or_default();
        let mut candidates =
            Vec::from_iter(get_definitions(name).iter().filter(|other| other.members.contains_key(member_name)));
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
#[derive(Clone, PartialEq)]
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
    collector.definitions.retain(|definition| !definition.members.is_empty());
    collector.definitions
}

#[derive(Default)]
struct EnumCollector {
    variable_name: String,
    /// The members that the initializer of that variable has assigned, as in `State["Sold"] = 1`.
    assigned_members: BTreeMap<String, Option<Guard>>,
    definitions: Vec<EnumDefinition>,
}

impl EnumCollector {
    fn collect_initializer(&mut self, variable_name: String, walk_initializer: impl FnOnce(&mut Self)) {
        let mut collector = Self { variable_name, ..Self::default() };
        walk_initializer(&mut collector);
        self.definitions.extend(collector.definitions);
        self.definitions.push(EnumDefinition { name: collector.variable_name, members: collector.assigned_members });
    }
}

impl<'a> Visit<'a> for EnumCollector {
    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let variable_name = declarator.id.get_identifier_name().map(|name| name.to_string()).unwrap_or_default();
        self.collect_initializer(variable_name, |collector| walk::walk_variable_declarator(collector, declarator));
    }

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        // A further declaration of an enum is `State = function (State) { ... }(State || {})`.
        if let AssignmentTarget::AssignmentTargetIdentifier(variable) = &assignment.left
            && let Expression::CallExpression(call) = assignment.right.without_parentheses()
        {
            return self
                .collect_initializer(variable.name.to_string(), |collector| collector.visit_call_expression(call));
        }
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
