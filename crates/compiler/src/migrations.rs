//! Finds the `migrate` of each class, and disables the calls of `super.migrate` that the engine makes itself.

use oxc::{
    allocator::{Allocator, CloneIn},
    ast::ast::*,
    ast_visit::{Visit, VisitMut, walk, walk_mut},
    span::{GetSpan, Span},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{BASE_MIGRATION_PROPERTY, UpgradeMembers, find_migration_owner};

use crate::{
    classes::PersistentClass,
    diagnostics::Report,
    graph::Graph,
    syntax::{instantiate_template, list_methods},
};

pub(crate) fn declares_version(class: &Class) -> bool {
    let mut static_keys =
        class.body.body.iter().filter(|element| element.r#static()).filter_map(ClassElement::property_key);
    static_keys.any(|key| key.is_specific_static_name("version"))
}

fn find_migrate<'a>(class: &'a Class<'a>) -> Option<&'a Function<'a>> {
    let mut methods = list_methods(class).filter(|method| !method.r#static && method.value.body.is_some());
    methods.find(|method| method.key.is_specific_static_name("migrate")).map(|method| &*method.value)
}

/// Returns whether a `migrate` runs when the version of `class` rises.
pub(crate) fn has_migration(class: &PersistentClass) -> bool {
    let members = class.lineage.iter().map(|(_, class)| UpgradeMembers {
        has_version: declares_version(class),
        has_migrate: find_migrate(class).is_some(),
    });
    find_migration_owner(&members.collect::<Vec<_>>()).is_some()
}

pub(crate) fn has_versioned_ancestor(class: &PersistentClass) -> bool {
    class.lineage[1..].iter().any(|(_, ancestor)| declares_version(ancestor))
}

/// Returns the calls of `super.migrate` in `class` that would repeat a migration that the engine has run.
pub(crate) fn find_repeated_migrations(class: &PersistentClass) -> Vec<Span> {
    let mut finder = SuperCallFinder::default();
    if has_versioned_ancestor(class) {
        finder.visit_class_body(&class.declaration.body);
    }
    finder.calls
}

/// Refuses a `migrate` that expects to use the object before the migration of a base class does.
pub(crate) fn check_migration_order(graph: &Graph, class: &PersistentClass, report: &mut Report) {
    let Some(function) = find_migrate(class.declaration).filter(|_| has_versioned_ancestor(class)) else { return };
    let mut finder = SuperCallFinder::default();
    finder.visit_function(function, ScopeFlags::Function);
    for call in finder.calls.iter().filter(|call| finder.first_this.is_some_and(|this| this.start < call.start)) {
        report.add_error(
            &graph.modules[class.module_index].file,
            *call,
            format!("{}.migrate uses `this` before `super.migrate`, but base classes migrate first", class.name),
            "Remove the call. The runtime calls the `migrate` of each class when the version of that class rises.",
        );
    }
}

#[derive(Default)]
struct SuperCallFinder {
    /// The calls of `super.migrate`, and its other uses, as in `super.migrate.apply(this, values)`.
    calls: Vec<Span>,
    first_this: Option<Span>,
}

impl<'a> Visit<'a> for SuperCallFinder {
    fn visit_class(&mut self, _: &Class<'a>) {}

    fn visit_this_expression(&mut self, this: &ThisExpression) {
        self.first_this.get_or_insert(this.span);
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        let call = match expression {
            Expression::CallExpression(call) => Some(call),
            Expression::ChainExpression(chain) => match &chain.expression {
                ChainElement::CallExpression(call) => Some(call),
                _ => None,
            },
            _ => None,
        };
        let member = call.map_or(expression, |call| call.callee.get_inner_expression()).as_member_expression();
        if member.is_some_and(|member| member.object().is_super() && member.static_property_name() == Some("migrate")) {
            self.calls.push(expression.span());
            call.into_iter().for_each(|call| self.visit_arguments(&call.arguments));
        } else {
            walk::walk_expression(self, expression);
        }
    }
}

/// Disables the uses of `super.migrate` at `spans`, except in a pending migration of format 1.
pub(crate) struct CallRemover<'a> {
    pub allocator: &'a Allocator,
    pub spans: Vec<Span>,
}

impl<'a> VisitMut<'a> for CallRemover<'a> {
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        if !self.spans.contains(&expression.span()) {
            return walk_mut::walk_expression(self, expression);
        }
        let replacement = if expression.is_member_expression() { "() => {}" } else { "void 0" };
        let template = self.allocator.alloc_str(&format!("this[{BASE_MIGRATION_PROPERTY:?}] ? $ : {replacement}"));
        *expression = instantiate_template(self.allocator, template, [expression.clone_in(self.allocator)]);
    }
}
