//! Identifies a type that cannot be evaluated by its source, and by that of the application's declarations that it uses.

use std::collections::BTreeSet;

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    codegen::{Codegen, CodegenOptions, Context, Gen},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{Guard, GuardId};

use super::{GuardBuilder, Slot, Syntax};
use crate::{
    classes::{get_class_name, get_member_name, get_property_name},
    graph::{Definition, Graph, Meaning},
    syntax::{get_annotation, list_fields, list_methods, list_parameter_properties},
};

/// A persistent class with the index of its module.
type ClassLocation<'a> = (usize, &'a Class<'a>);

impl<'a, 'b> GuardBuilder<'a, 'b> {
    /// Returns the [`Guard::Opaque`] of the slot `id`. Comments and formatting do not affect it.
    pub(super) fn make_opaque_guard(&self, id: GuardId) -> Guard {
        Guard::new_opaque(&Vec::from_iter(self.collect_sources(id).sources.into_iter().map(|(_, source)| source)))
    }

    /// Returns whether the type in the slot `id` depends on a declaration of a library.
    pub(super) fn uses_library(&self, id: GuardId) -> bool {
        self.collect_sources(id).uses_library
    }

    fn collect_sources(&self, id: GuardId) -> SourceCollector<'a, 'b> {
        let mut collector = SourceCollector {
            graph: self.graph,
            module_index: 0,
            sources: Vec::new(),
            uses_library: false,
            includes_members: self.is_exact,
            class: None,
        };
        let (mut pending, mut visited) = (vec![id], BTreeSet::new());
        while let Some(id) = pending.pop() {
            match (self.slot_sources.get(&id), &self.slots[id.0 as usize]) {
                _ if !visited.insert(id) => {}
                (Some((syntax, scope)), _) => {
                    collector.add_syntax(scope.module_index, *syntax);
                    pending.extend(scope.type_arguments.iter().map(|argument| argument.1));
                }
                (None, Slot::Evaluated(guard)) if guard.list_children().is_empty() => {
                    collector.sources.push((0, format!("{guard:?}")));
                }
                (None, Slot::Evaluated(guard)) => pending.extend(guard.list_children()),
                (None, _) => {}
            }
        }
        collector
    }
}

struct SourceCollector<'a, 'b> {
    graph: &'b Graph<'a>,
    /// The module of the node that is being visited.
    module_index: usize,
    /// Each with the index of its module.
    sources: Vec<(usize, String)>,
    uses_library: bool,
    /// Whether the types of the used members of a persistent class count, and not only its name.
    includes_members: bool,
    /// The class whose member is being visited.
    class: Option<ClassLocation<'a>>,
}

impl<'a> SourceCollector<'a, '_> {
    /// Returns the persistent class that `annotation` or a `Ref` of it denotes.
    fn find_persistent_class(&self, annotation: &TSType<'a>) -> Option<ClassLocation<'a>> {
        let TSType::TSTypeReference(reference) = annotation else { return None };
        match self.graph.resolve_type_name(self.module_index, &reference.type_name, Meaning::Type)? {
            Definition::Class(index, class) => self.graph.is_persistent(index, class).then_some((index, class)),
            Definition::Runtime("Ref") => {
                self.find_persistent_class(reference.type_arguments.as_ref()?.params.first()?)
            }
            _ => None,
        }
    }

    /// Returns the persistent class whose members `annotation` uses, with their names if it does not use all.
    fn find_used_members(&self, annotation: &TSType<'a>) -> Option<(ClassLocation<'a>, Option<Vec<String>>)> {
        let resolve = |name, meaning| self.graph.resolve_type_name(self.module_index, name, meaning);
        match annotation {
            TSType::TSIndexedAccessType(access) => {
                Some((self.find_persistent_class(&access.object_type)?, list_keys(&access.index_type)))
            }
            TSType::TSTypeReference(reference) => {
                let arguments = reference.type_arguments.as_ref().map_or(&[][..], |arguments| &arguments.params);
                match (resolve(&reference.type_name, Meaning::Type)?, arguments) {
                    (Definition::Global("Pick"), [object, keys]) => {
                        Some((self.find_persistent_class(object)?, list_keys(keys)))
                    }
                    (Definition::Runtime("Ref"), _) => {
                        Some((self.find_persistent_class(annotation)?, Some(Vec::new())))
                    }
                    _ => Some((self.find_persistent_class(annotation)?, None)),
                }
            }
            TSType::TSTypeQuery(query) => {
                let (mut name, mut member_names) = (query.expr_name.as_ts_type_name()?, Vec::new());
                loop {
                    match (resolve(name, Meaning::Value), name) {
                        (Some(Definition::Class(index, class)), _) if self.graph.is_persistent(index, class) => {
                            member_names.retain(|name| name != "prototype");
                            return Some(((index, class), (!member_names.is_empty()).then_some(member_names)));
                        }
                        (None, TSTypeName::QualifiedName(qualified)) => {
                            member_names.push(qualified.right.name.to_string());
                            name = &qualified.left;
                        }
                        _ => return None,
                    }
                }
            }
            _ => None,
        }
    }

    /// Adds the types of the members of `class` that have one of `names`, or else of its public instance members.
    fn add_members(&mut self, class: ClassLocation<'a>, names: Option<&[String]>) {
        let outer_class = self.class.replace(class);
        for (index, owner) in self.graph.find_persistent_lineage(class.0, class.1).unwrap_or_default() {
            let mut add_member = |name: Option<String>, is_listed: bool, add_type: &dyn Fn(&mut Self)| {
                let is_used =
                    |name: &String| names.map_or(is_listed && !name.starts_with('#'), |all| all.contains(name));
                if let Some(name) = name.filter(is_used) {
                    let print =
                        |generator: &mut Codegen| generator.print_str(&format!("{}.{name}", get_class_name(owner)));
                    self.add_source(index, print, add_type);
                }
            };
            let is_public = |accessibility| matches!(accessibility, None | Some(TSAccessibility::Public));
            for field in list_fields(owner) {
                let name = get_member_name(get_class_name(owner), &field.key);
                add_member(name, !field.r#static && is_public(field.accessibility), &|collector| {
                    collector.add_variable(index, super::Variable::from_field(field))
                });
            }
            for parameter in list_parameter_properties(owner) {
                let name = parameter.pattern.get_identifier_name().map(|name| name.to_string());
                add_member(name, is_public(parameter.accessibility), &|collector| {
                    collector.add_variable(index, super::Variable::from_parameter(parameter))
                });
            }
            for method in list_methods(owner) {
                let (name, function) = (get_member_name(get_class_name(owner), &method.key), &*method.value);
                add_member(name, !method.r#static && is_public(method.accessibility), &|collector| {
                    collector.add_function(index, function)
                });
            }
        }
        self.class = outer_class;
    }

    /// Adds the type of a member. It follows the member's name even if another has the same source.
    fn add_variable(&mut self, index: usize, variable: super::Variable<'a>) {
        let mut generator = Codegen::new().with_options(CodegenOptions::minify());
        generator.print_str(if variable.is_optional { "?" } else { "" });
        let syntax = match (variable.annotation, variable.value) {
            (Some(annotation), _) => {
                annotation.print(&mut generator, Context::default().with_typescript());
                Some(Syntax::Type(annotation))
            }
            (None, value) => value.map(|value| {
                generator.print_expression(value);
                Syntax::Value(value, super::Literals::Widened)
            }),
        };
        self.sources.push((index, format!(":{}", generator.into_source_text())));
        syntax.into_iter().for_each(|syntax| self.add_syntax(index, syntax));
    }

    /// The body of a method counts only if its result has no annotation.
    fn add_function(&mut self, index: usize, function: &'a Function<'a>) {
        for parameter in &function.params.items {
            self.add_variable(index, super::Variable::from_parameter(parameter));
        }
        match (get_annotation(&function.return_type), &function.body) {
            (None, Some(body)) => self.add_node(index, &**body, Self::visit_function_body),
            (annotation, _) => self.add_variable(index, super::Variable { annotation, ..Default::default() }),
        }
    }
    fn add_source(&mut self, module_index: usize, print: impl FnOnce(&mut Codegen), visit: impl FnOnce(&mut Self)) {
        let mut generator = Codegen::new().with_options(CodegenOptions::minify());
        print(&mut generator);
        let source = (module_index, generator.into_source_text());
        if !self.sources.contains(&source) {
            self.sources.push(source);
            let outer_index = std::mem::replace(&mut self.module_index, module_index);
            visit(self);
            self.module_index = outer_index;
        }
    }

    fn add_node<Node: Gen>(&mut self, module_index: usize, node: &Node, visit: impl FnOnce(&mut Self, &Node)) {
        let print = |generator: &mut Codegen| node.print(generator, Context::default().with_typescript());
        self.add_source(module_index, print, |collector| visit(collector, node));
    }

    fn add_syntax(&mut self, index: usize, syntax: Syntax<'a>) {
        match syntax {
            Syntax::Type(annotation) => self.add_node(index, annotation, Self::visit_ts_type),
            Syntax::Interface(interface) => self.add_node(index, interface, Self::visit_ts_interface_declaration),
            Syntax::Value(value, _) => {
                self.add_source(
                    index,
                    |generator| generator.print_expression(value),
                    |collector| collector.visit_expression(value),
                );
            }
        }
    }

    /// Returns false if `definition` is `None`. A library and a persistent class are identified by their names.
    fn add_definition(&mut self, definition: Option<Definition<'a>>) -> bool {
        let Some(definition) = definition else { return false };
        match definition {
            _ if definition.get_module_index().is_some_and(|index| self.graph.modules[index].is_library) => {
                self.uses_library = true
            }
            Definition::Class(index, class) if !self.graph.is_persistent(index, class) => {
                self.add_node(index, class, Self::visit_class);
            }
            Definition::Function(index, function) => {
                self.add_node(index, function, |collector, _| collector.visit_function(function, ScopeFlags::Function));
            }
            Definition::Constant(index, Some(annotation), _) => self.add_syntax(index, Syntax::Type(annotation)),
            Definition::Constant(index, None, Some(value)) => {
                self.add_syntax(index, Syntax::Value(value, super::Literals::Outermost))
            }
            Definition::Constant(index, None, None) => {
                for declarator in &self.graph.modules[index].destructurings {
                    self.add_node(index, *declarator, Self::visit_variable_declarator);
                }
            }
            Definition::Enum(index, declaration) => {
                for part in self.graph.modules[index].iter_merged_enums(declaration) {
                    self.add_node(index, part, Self::visit_ts_enum_declaration);
                }
            }
            Definition::Alias(index, alias) => self.add_node(index, alias, Self::visit_ts_type_alias_declaration),
            Definition::Interface(index, interface) => self.add_syntax(index, Syntax::Interface(interface)),
            Definition::Namespace(Some(index)) => {
                for statement in &self.graph.modules[index].program.body {
                    self.add_node(index, statement, Self::visit_statement);
                }
            }
            _ => {}
        }
        true
    }
}

/// Returns the members of `annotation` if it is a union of string literals.
fn list_keys(annotation: &TSType) -> Option<Vec<String>> {
    match annotation {
        TSType::TSLiteralType(literal) if let TSLiteral::StringLiteral(key) = &literal.literal => {
            Some(vec![key.value.to_string()])
        }
        TSType::TSUnionType(union) => Some(union.types.iter().map(list_keys).collect::<Option<Vec<_>>>()?.concat()),
        _ => None,
    }
}

impl<'a> Visit<'a> for SourceCollector<'a, '_> {
    fn visit_ts_type(&mut self, annotation: &TSType<'a>) {
        match self.includes_members.then(|| self.find_used_members(annotation)).flatten() {
            Some((class, Some(names))) => self.add_members(class, Some(&names)),
            Some((class, None)) => {
                self.add_members(class, None);
                walk::walk_ts_type(self, annotation);
            }
            None => walk::walk_ts_type(self, annotation),
        }
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        if let (Some(class), Expression::ThisExpression(_)) = (self.class, member.object()) {
            let name = get_property_name(get_class_name(class.1), member);
            self.add_members(class, name.as_ref().map(std::slice::from_ref));
        }
        walk::walk_member_expression(self, member);
    }
    fn visit_expression(&mut self, expression: &Expression<'a>) {
        if expression.is_typescript_syntax()
            || !self.add_definition(self.graph.resolve_expression(self.module_index, expression))
        {
            walk::walk_expression(self, expression);
        }
    }

    fn visit_ts_type_name(&mut self, name: &TSTypeName<'a>) {
        let resolve = |meaning| self.graph.resolve_type_name(self.module_index, name, meaning);
        if [Meaning::Type, Meaning::Value].map(resolve).map(|definition| self.add_definition(definition)) == [false; 2]
        {
            walk::walk_ts_type_name(self, name);
        }
    }
}
