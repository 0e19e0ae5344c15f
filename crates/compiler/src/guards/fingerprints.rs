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
use crate::graph::{Definition, Graph, Meaning};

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
        let mut collector =
            SourceCollector { graph: self.graph, module_index: 0, sources: Vec::new(), uses_library: false };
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
}

impl<'a> SourceCollector<'a, '_> {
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

impl<'a> Visit<'a> for SourceCollector<'a, '_> {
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
