//! Decides which module-level values may hold the state of a library.
//!
//! Libraries keep caches and settings at module level, so they are neither checked nor frozen. The engine instead resets
//! its heap after each execution. The application's own code keeps the rules of `module_state`, because state that is
//! silently reset would hide a mistake, but it may call libraries while it loads.

use std::collections::BTreeSet;

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    semantic::ScopeFlags,
    span::GetSpan,
};

use crate::graph::{Definition, Graph};

/// Returns whether evaluating `expression` at the top level of the module at `index` can involve a library.
pub(crate) fn uses_library<'a>(graph: &Graph<'a>, index: usize, expression: &Expression<'a>) -> bool {
    let mut finder = LibraryFinder::new(graph, index);
    finder.visit_expression(expression);
    finder.is_found
}

/// Returns whether a deep freeze of `definition` could reach an object of a library.
pub(crate) fn holds_library_value<'a>(graph: &Graph<'a>, definition: Option<Definition<'a>>) -> bool {
    let mut finder = LibraryFinder::new(graph, 0);
    finder.visit_definition(definition);
    finder.is_found
}

/// Returns an expression for each class and each literal in `definition`, whose value is in the variable `name`. These
/// belong to the application even if they have functions.
pub(crate) fn list_own_containers(name: &str, definition: Definition) -> Vec<String> {
    match definition {
        Definition::Class(_, class) => list_containers(
            name,
            class
                .body
                .body
                .iter()
                .filter_map(|element| match element {
                    ClassElement::PropertyDefinition(field) if field.r#static => {
                        Some((field.key.static_name()?.into(), field.value.as_ref()?))
                    }
                    _ => None,
                })
                .collect(),
        ),
        Definition::Constant(_, _, Some(value)) => list_literals(name, value),
        _ => Vec::new(),
    }
}

fn list_literals(path: &str, value: &Expression) -> Vec<String> {
    let members = match value.get_inner_expression() {
        Expression::ObjectExpression(object) => (object.properties.iter().filter_map(ObjectPropertyKind::as_property))
            .filter_map(|property| Some((property.key.static_name()?.into(), &property.value)))
            .collect(),
        Expression::ArrayExpression(array) => (array.elements.iter().enumerate())
            .map_while(|(index, element)| Some((index.to_string(), element.as_expression()?)))
            .collect(),
        _ => return Vec::new(),
    };
    list_containers(path, members)
}

fn list_containers(path: &str, members: Vec<(String, &Expression)>) -> Vec<String> {
    let nested = members.iter().flat_map(|(key, value)| list_literals(&format!("{path}?.[{key:?}]"), value));
    nested.chain([path.to_owned()]).collect()
}

struct LibraryFinder<'a, 'b> {
    graph: &'b Graph<'a>,
    index: usize,
    /// Whether the current node is part of a call, so that a function may run.
    is_in_call: bool,
    /// The module index, the offset and `is_in_call` of each visited name.
    visited: BTreeSet<(usize, u32, bool)>,
    is_found: bool,
}

impl<'a, 'b> LibraryFinder<'a, 'b> {
    fn new(graph: &'b Graph<'a>, index: usize) -> Self {
        Self { graph, index, is_in_call: false, visited: BTreeSet::new(), is_found: false }
    }

    fn visit_definition(&mut self, definition: Option<Definition<'a>>) {
        use Definition::*;
        let Some((definition, index)) = definition.zip(definition.and_then(Definition::get_module_index)) else {
            return;
        };
        self.is_found |= self.graph.modules[index].is_library;
        if self.is_found {
            return;
        }
        let outer_index = std::mem::replace(&mut self.index, index);
        match definition {
            Class(_, class) => self.visit_class(class),
            Function(_, function) => self.visit_function(function, ScopeFlags::Function),
            Constant(_, _, Some(initializer)) => self.visit_expression(initializer),
            // It is destructured, so it is a part of one of these values.
            Constant(..) => self.graph.modules[index]
                .destructurings
                .iter()
                .for_each(|declarator| self.visit_variable_declarator(declarator)),
            _ => {}
        }
        self.index = outer_index;
    }

    fn visit_call(&mut self, visit: impl FnOnce(&mut Self)) {
        let was_in_call = std::mem::replace(&mut self.is_in_call, true);
        visit(self);
        self.is_in_call = was_in_call;
    }
}

impl<'a> Visit<'a> for LibraryFinder<'a, '_> {
    fn visit_expression(&mut self, expression: &Expression<'a>) {
        match (self.graph.resolve_expression(self.index, expression), expression) {
            (definition @ Some(_), _) => {
                if self.visited.insert((self.index, expression.span().start, self.is_in_call)) {
                    self.visit_definition(definition);
                }
            }
            (
                _,
                Expression::CallExpression(_) | Expression::NewExpression(_) | Expression::TaggedTemplateExpression(_),
            ) => {
                self.visit_call(|finder| walk::walk_expression(finder, expression));
            }
            _ => walk::walk_expression(self, expression),
        }
    }

    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        if self.is_in_call {
            walk::walk_function(self, function, flags);
        }
    }

    fn visit_arrow_function_expression(&mut self, function: &ArrowFunctionExpression<'a>) {
        if self.is_in_call {
            walk::walk_arrow_function_expression(self, function);
        }
    }

    fn visit_property_definition(&mut self, field: &PropertyDefinition<'a>) {
        if self.is_in_call || field.r#static {
            walk::walk_property_definition(self, field);
        }
    }
}
