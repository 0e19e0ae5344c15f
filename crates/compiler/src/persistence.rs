//! Refuses fields that visibly cannot persist, and uses of `Persistent` that the engine cannot support.
//!
//! The engine checks every value when it stores it. This pass moves the common mistakes to deploy time.

use std::{collections::BTreeSet, ptr};

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::{GetSpan, Span},
};

use crate::{
    classes::{get_class_name, is_stored_field},
    diagnostics::Report,
    graph::{Definition, Graph, Meaning, SourceModule},
    syntax::{get_annotation, list_fields, list_parameter_properties},
};

const VALUE_HELP: &str = "A field can hold undefined, null, booleans, numbers, bigint, strings, Uint8Array, Date, \
    arrays, plain objects, Map, Set and references, or one Counter, PersistentMap or PersistentList.";
const COLLECTION_CLASSES: &[&str] = &["Counter", "PersistentList", "PersistentMap"];
/// Standard classes whose instances are not values.
const TRANSIENT_CLASSES: &[&str] = &[
    "ArrayBuffer",
    "BigInt64Array",
    "BigUint64Array",
    "DataView",
    "Error",
    "Float32Array",
    "Float64Array",
    "Function",
    "Int16Array",
    "Int32Array",
    "Int8Array",
    "Promise",
    "RegExp",
    "Uint16Array",
    "Uint32Array",
    "WeakMap",
    "WeakRef",
    "WeakSet",
];
/// Standard generic types whose values contain values of their type arguments.
const CONTAINER_TYPES: &[&str] =
    &["Array", "Map", "Partial", "Readonly", "ReadonlyArray", "ReadonlyMap", "ReadonlySet", "Record", "Set"];

pub(crate) fn check_module<'a>(graph: &Graph<'a>, module: &SourceModule<'a>, report: &mut Report) {
    PersistenceChecker { graph, module, report, class_name: None }.visit_program(module.program);
}

struct PersistenceChecker<'a, 'b> {
    graph: &'b Graph<'a>,
    module: &'b SourceModule<'a>,
    report: &'b mut Report,
    /// The persistent class of which `this` is an instance.
    class_name: Option<&'a str>,
}

impl<'a> PersistenceChecker<'a, '_> {
    fn check_field(&mut self, name_span: Span, annotation: Option<&'a TSType<'a>>, value: Option<&'a Expression<'a>>) {
        let content = value
            .and_then(|value| self.find_transient_value(value, false))
            .or_else(|| self.find_transient_type(self.module.index, annotation?, false, &mut BTreeSet::new()));
        if let (Some(content), Some(class_name)) = (content, self.class_name) {
            let name = name_span.source_text(self.module.file.text);
            let message = format!("field {class_name}.{name} cannot persist, because it holds {content}");
            self.report.add_error(&self.module.file, name_span, message, VALUE_HELP);
        }
    }

    /// Describes an instance of the class `definition` if it cannot persist.
    fn describe_transient_instance(&self, definition: Definition<'a>, is_nested: bool) -> Option<String> {
        match definition {
            Definition::Class(index, class) if self.graph.is_persistent(index, class) => {
                Some(format!("an object of class {0} instead of a Ref<{0}>", get_class_name(class)))
            }
            Definition::Class(_, class) => Some(format!("an instance of class {}", get_class_name(class))),
            Definition::Runtime(name) if is_nested && COLLECTION_CLASSES.contains(&name) => {
                Some(format!("a {name} inside another value"))
            }
            Definition::Global(name) if TRANSIENT_CLASSES.contains(&name) => Some(format!("an instance of {name}")),
            _ => None,
        }
    }

    fn find_transient_value(&self, value: &'a Expression<'a>, is_nested: bool) -> Option<String> {
        let index = self.module.index;
        match value.get_inner_expression() {
            Expression::ArrowFunctionExpression(_) | Expression::FunctionExpression(_) => Some("a function".into()),
            Expression::ClassExpression(_) => Some("a class".into()),
            Expression::RegExpLiteral(_) => Some("a regular expression".into()),
            Expression::CallExpression(call) if call.callee.is_specific_id("Symbol") => Some("a symbol".into()),
            Expression::CallExpression(call) => match self.graph.resolve_expression(index, &call.callee)? {
                Definition::Runtime(name @ ("create" | "facet")) => {
                    Some(format!("the promise from `{name}`, without `await`"))
                }
                _ => None,
            },
            Expression::NewExpression(new) => {
                let definition = self.graph.resolve_expression(index, &new.callee)?;
                let mut contents = new.type_arguments.iter().flat_map(|arguments| &arguments.params);
                self.describe_transient_instance(definition, is_nested).or_else(|| {
                    contents.find_map(|content| self.find_transient_type(index, content, true, &mut BTreeSet::new()))
                })
            }
            Expression::ArrayExpression(array) => {
                array.elements.iter().find_map(|element| self.find_transient_value(element.as_expression()?, true))
            }
            Expression::ObjectExpression(object) => object
                .properties
                .iter()
                .find_map(|property| self.find_transient_value(&property.as_property()?.value, true)),
            _ => None,
        }
    }

    /// `visited` has the module index and the offset of each named type that has been searched.
    fn find_transient_type(
        &self,
        index: usize,
        annotation: &'a TSType<'a>,
        is_nested: bool,
        visited: &mut BTreeSet<(usize, u32)>,
    ) -> Option<String> {
        match annotation {
            TSType::TSFunctionType(_) | TSType::TSConstructorType(_) => Some("a function".into()),
            TSType::TSSymbolKeyword(_) => Some("a symbol".into()),
            TSType::TSArrayType(array) => self.find_transient_type(index, &array.element_type, true, visited),
            TSType::TSUnionType(union) => {
                union.types.iter().find_map(|member| self.find_transient_type(index, member, is_nested, visited))
            }
            TSType::TSTupleType(tuple) => (tuple.element_types.iter())
                .find_map(|element| self.find_transient_type(index, element.as_ts_type()?, true, visited)),
            TSType::TSTypeLiteral(literal) => self.find_transient_property(index, &literal.members, visited),
            TSType::TSTypeReference(reference) => {
                let definition = self.graph.resolve_type_name(index, &reference.type_name, Meaning::Type)?;
                let mut contents = reference.type_arguments.iter().flat_map(|arguments| &arguments.params);
                self.describe_transient_instance(definition, is_nested).or_else(|| match definition {
                    Definition::Alias(index, alias) if visited.insert((index, alias.span.start)) => {
                        self.find_transient_type(index, &alias.type_annotation, is_nested, visited)
                    }
                    Definition::Interface(index, interface) if visited.insert((index, interface.span.start)) => {
                        self.find_transient_property(index, &interface.body.body, visited)
                    }
                    Definition::Global(name) | Definition::Runtime(name)
                        if CONTAINER_TYPES.contains(&name) || COLLECTION_CLASSES.contains(&name) =>
                    {
                        contents.find_map(|content| self.find_transient_type(index, content, true, visited))
                    }
                    _ => None,
                })
            }
            _ => None,
        }
    }

    fn find_transient_property(
        &self,
        index: usize,
        signatures: &'a [TSSignature<'a>],
        visited: &mut BTreeSet<(usize, u32)>,
    ) -> Option<String> {
        signatures.iter().find_map(|signature| match signature {
            TSSignature::TSPropertySignature(property) if !property.optional => {
                self.find_transient_type(index, get_annotation(&property.type_annotation)?, true, visited)
            }
            TSSignature::TSMethodSignature(method) if !method.optional => Some("a function".into()),
            _ => None,
        })
    }

    fn check_persistent_class(&mut self, class: &'a Class<'a>) {
        let mut definitions = self.module.list_definitions();
        if !definitions
            .any(|(_, definition)| matches!(definition, Definition::Class(_, other) if ptr::eq(other, class)))
        {
            self.report.add_error(
                &self.module.file,
                Span::new(class.span.start, class.body.span.start),
                "a class that extends Persistent must be a named declaration at the top level of a module",
                "Stored objects identify their class by its name.",
            );
        }
        for field in list_fields(class).filter(|field| is_stored_field(field)) {
            if !field.key.is_private_identifier() && field.key.static_name().is_none() {
                let message = "a field with a computed name cannot persist";
                self.report.add_error(&self.module.file, field.key.span(), message, "Write the name in the source.");
            }
            self.check_field(field.key.span(), get_annotation(&field.type_annotation), field.value.as_ref());
        }
        for parameter in list_parameter_properties(class) {
            let annotation = get_annotation(&parameter.type_annotation);
            self.check_field(parameter.pattern.span(), annotation, parameter.initializer.as_deref());
        }
    }
}

impl<'a> Visit<'a> for PersistenceChecker<'a, '_> {
    fn visit_class(&mut self, class: &Class<'a>) {
        let class = self.alloc(class);
        let is_persistent = self.graph.is_persistent(self.module.index, class);
        let outer_class_name = std::mem::replace(&mut self.class_name, is_persistent.then(|| get_class_name(class)));
        if is_persistent {
            self.check_persistent_class(class);
        }
        walk::walk_class(self, class);
        self.class_name = outer_class_name;
    }

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        let assignment = self.alloc(assignment);
        let name_span = match &assignment.left {
            AssignmentTarget::StaticMemberExpression(member)
                if matches!(member.object, Expression::ThisExpression(_)) =>
            {
                Some(member.property.span)
            }
            AssignmentTarget::PrivateFieldExpression(member) => Some(member.field.span),
            _ => None,
        };
        if let Some(name_span) = name_span {
            self.check_field(name_span, None, Some(&assignment.right));
        }
        walk::walk_assignment_expression(self, assignment);
    }

    fn visit_new_expression(&mut self, new: &NewExpression<'a>) {
        if let Some(Definition::Class(index, class)) = self.graph.resolve_expression(self.module.index, &new.callee)
            && self.graph.is_persistent(index, class)
        {
            let name = get_class_name(class);
            let message = format!("class {name} extends Persistent, so `new` cannot create its objects");
            self.report.add_error(
                &self.module.file,
                new.span,
                message,
                format!("Write `await create({name}, [...])`."),
            );
        }
        walk::walk_new_expression(self, new);
    }
}
