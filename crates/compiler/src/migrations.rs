//! Checks the `static migrations` of each class, and generates the `version` and the `migrate` that the engine uses.
//!
//! The keys are literals and the compiler writes every condition on the stored version, so no edit can repeat a function.

use std::{collections::BTreeSet, fmt::Write};

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::VisitMut,
    parser::Parser,
    span::{GetSpan, SourceType, Span},
};
use vatline_bundle::BASE_MIGRATION_PROPERTY;

use crate::{
    classes::{PersistentClass, get_class_name},
    diagnostics::Report,
    graph::Graph,
    syntax::list_methods,
};

const TABLE_HELP: &str = "Write one method for each version, as in `static migrations = { 2() { this.total = 0; } }`.";

fn find_static_member<'a, 'b>(class: &'b Class<'a>, name: &str) -> Option<&'b ClassElement<'a>> {
    let mut members = class.body.body.iter().filter(|member| member.r#static());
    members.find(|member| member.property_key().is_some_and(|key| key.is_specific_static_name(name)))
}

fn get_value<'a, 'b>(member: &'b ClassElement<'a>) -> Option<&'b Expression<'a>> {
    let ClassElement::PropertyDefinition(field) = member else { return None };
    field.value.as_ref().map(Expression::get_inner_expression)
}

fn find_table<'a, 'b>(class: &'b Class<'a>) -> Option<&'b ObjectExpression<'a>> {
    match get_value(find_static_member(class, "migrations")?)? {
        Expression::ObjectExpression(table) => Some(table),
        _ => None,
    }
}

/// Returns the version of `entry`, unless it is anything but a function with `this` under an integer literal of at least 2.
fn parse_version(entry: &ObjectPropertyKind) -> Option<u32> {
    let property = entry.as_property().filter(|property| !property.computed && property.kind == PropertyKind::Init)?;
    let (PropertyKey::NumericLiteral(key), Expression::FunctionExpression(function)) = (&property.key, &property.value)
    else {
        return None;
    };
    let has_parameters = !function.params.items.is_empty() || function.params.rest.is_some();
    let version = key.value as u32;
    (version >= 2 && f64::from(version) == key.value && !function.generator && !has_parameters).then_some(version)
}

/// Returns the keys of the `static migrations` of `class` itself.
pub(crate) fn list_versions(class: &Class) -> BTreeSet<u32> {
    find_table(class).into_iter().flat_map(|table| &table.properties).filter_map(parse_version).collect()
}

pub(crate) fn declares_version(class: &Class) -> bool {
    find_static_member(class, "version").is_some() || !list_versions(class).is_empty()
}

pub(crate) fn check_class(graph: &Graph, class: &PersistentClass, report: &mut Report) {
    let (file, name, declaration) = (&graph.modules[class.module_index].file, class.name, class.declaration);
    let mut methods = list_methods(declaration).filter(|method| !method.r#static && method.value.body.is_some());
    if let Some(method) = methods.find(|method| method.key.is_specific_static_name("migrate")) {
        let message = format!("{name}.migrate is no longer supported, because its conditions could repeat a step");
        report.add_error(file, method.key.span(), message, describe_rewrite(class));
    }
    let Some(member) = find_static_member(declaration, "migrations") else { return };
    let Some(table) = find_table(declaration) else {
        return report.add_error(
            file,
            member.span(),
            format!("{name}.migrations must be an object literal"),
            TABLE_HELP,
        );
    };
    let mut versions = BTreeSet::new();
    for entry in &table.properties {
        let message = match parse_version(entry) {
            Some(version) if versions.insert(version) => continue,
            Some(version) => format!("{name}.migrations has version {version} twice"),
            None => format!(
                "each entry of {name}.migrations must be a method without parameters, whose name is an integer literal of at least 2"
            ),
        };
        report.add_error(file, entry.span(), message, TABLE_HELP);
    }
    if let Some((version, last_version)) = find_static_member(declaration, "version").zip(versions.last()) {
        let message = format!(
            "{name} has a `static version`, but its version is the highest key of `migrations`, which is {last_version}"
        );
        let help = "Delete `static version`. If that was higher, add an empty method with its number to `migrations`.";
        report.add_error(file, version.span(), message, help);
    }
}

fn describe_rewrite(class: &PersistentClass) -> String {
    let member = class.lineage.iter().find_map(|(_, class)| find_static_member(class, "version"));
    let version = match member.and_then(get_value) {
        Some(Expression::NumericLiteral(literal)) if literal.value >= 2.0 => literal.value.to_string(),
        _ => "VERSION".into(),
    };
    format!(
        "Import the type Migrations from \"vatline\", and replace it and `static version` with:\n\
         static migrations: Migrations<{name}> = {{ {version}() {{ ... }} }};\n\
         The code under `if (fromVersion < N)` becomes the method `N() {{ ... }}`, and the highest \
         key must be the version that the class has now. Omit `super.migrate`: the functions of the base classes run first. If \
         `vatline migration status` shows `stable`, you can instead delete `migrate`, and keep `static version = {version}`.",
        name = class.name
    )
}

/// Makes a stack trace name one position of the source for all generated code.
struct SpanSetter(Span);

impl VisitMut<'_> for SpanSetter {
    fn visit_span(&mut self, span: &mut Span) {
        *span = self.0;
    }
}

/// Adds the `version` and the `migrate` of the `static migrations` of `class`, if it has any function.
pub(crate) fn add_generated_members<'a>(allocator: &'a Allocator, class: &mut Class<'a>) {
    let (name, versions) = (get_class_name(class), list_versions(class));
    let key = find_static_member(class, "migrations").and_then(ClassElement::property_key);
    let Some((last_version, key_span)) = versions.last().zip(key.map(GetSpan::span)) else { return };
    let mut source = format!(
        "class C extends B {{ static version = {last_version}; async migrate(__storedVersion) {{
           if (this[{BASE_MIGRATION_PROPERTY:?}]) await super.migrate?.(__storedVersion);"
    );
    for version in &versions {
        // Through `call`, the function would count as a concurrent one.
        write!(source, "if (__storedVersion < {version}) await {name}.migrations[{version}].bind(this)();")
            .expect("writing to a string cannot fail");
    }
    let mut template =
        Parser::new(allocator, allocator.alloc_str(&(source + "} }")), SourceType::mjs()).parse().program;
    SpanSetter(key_span).visit_program(&mut template);
    let Some(Statement::ClassDeclaration(generated)) = template.body.first_mut() else {
        unreachable!("the template is a class")
    };
    class.body.body.extend(generated.body.body.drain(..));
}
