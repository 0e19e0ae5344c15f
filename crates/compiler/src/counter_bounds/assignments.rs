//! Finds every `Counter` that the construction of an object can give to a field, so that a deploy compares all their bounds.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::Span,
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{Bound, Content};

use crate::{
    classes::{PersistentClass, get_class_name, get_member_name, get_property_name},
    counter_bounds::BoundDescriber,
    graph::{Definition, Graph},
    name_uses::hash_sources,
    syntax::{list_fields, list_methods},
};

/// Returns a content for each distinct pair of bounds that the initializer of `field_name`, the constructors of `class` and
/// its ancestors, and the methods and functions to which those pass `this` give to that field.
pub(crate) fn list_counters<'a>(graph: &Graph<'a>, class: &PersistentClass<'a>, field_name: &str) -> Vec<Content> {
    let (module_index, owner) = class.lineage[0];
    let mut finder = CounterFinder {
        describer: BoundDescriber { graph, class, module_index, owner },
        field_name,
        alias: None,
        calls: Vec::new(),
        argument_hashes: Vec::new(),
        counters: Vec::new(),
    };
    let initializer = class.lineage.iter().find_map(|&(module_index, owner)| {
        let mut fields = list_fields(owner).filter(|field| !field.r#static && !field.declare);
        let field =
            fields.find(|field| get_member_name(get_class_name(owner), &field.key).as_deref() == Some(field_name))?;
        Some((module_index, owner, field.value.as_ref()))
    });
    if let Some((module_index, owner, Some(value))) = initializer {
        finder.describer = BoundDescriber { graph, class, module_index, owner };
        finder.add_value(value);
    }
    for &(module_index, owner) in class.lineage.iter().rev() {
        finder.describer = BoundDescriber { graph, class, module_index, owner };
        let constructors = list_methods(owner).filter(|method| method.kind == MethodDefinitionKind::Constructor);
        constructors.flat_map(|method| &method.value.body).for_each(|body| finder.visit_function_body(body));
    }
    finder.counters
}

struct CounterFinder<'a, 'b> {
    /// Has the location of the visited code.
    describer: BoundDescriber<'a, 'b>,
    field_name: &'b str,
    /// The parameter by which the visited function has the object.
    alias: Option<&'a str>,
    /// The calls that have been followed, with the indexes of their modules.
    calls: Vec<(usize, Span)>,
    /// Of the arguments of the calls that lead to the visited code.
    argument_hashes: Vec<String>,
    counters: Vec<Content>,
}

impl<'a> CounterFinder<'a, '_> {
    fn add_value(&mut self, value: &'a Expression<'a>) {
        let inner = value.get_inner_expression();
        if let Expression::ConditionalExpression(conditional) = inner {
            self.add_value(&conditional.consequent);
            return self.add_value(&conditional.alternate);
        }
        if inner.is_literal() || inner.is_undefined() {
            return;
        }
        // In a function, a computed bound can depend on the arguments.
        let [min, max] = ["min", "max"].map(|name| match self.describer.describe_bound(value, name) {
            Bound::Source(hash) if !self.argument_hashes.is_empty() => {
                let hashes = self.argument_hashes.iter().map(String::as_str);
                Bound::Source(hash_sources(hashes.chain([&*format!("{hash:?}")])))
            }
            bound => bound,
        });
        let counter = Content::Counter { min, max };
        if !self.counters.contains(&counter) {
            self.counters.push(counter);
        }
    }

    fn is_object(&self, value: &Expression<'a>) -> bool {
        match value.get_inner_expression() {
            Expression::Identifier(identifier) => self.alias == Some(identifier.name.as_str()),
            value => matches!(value, Expression::ThisExpression(_) | Expression::Super(_)),
        }
    }

    /// Visits the methods of the object that `call` can denote, or the function to which it passes the object.
    fn follow_call(&mut self, call: &'a CallExpression<'a>) {
        let BoundDescriber { graph, class, module_index, owner } = self.describer;
        let mut callees = Vec::new();
        if let Some(member) = call.callee.get_member_expr().filter(|member| self.is_object(member.object())) {
            let name = get_property_name(get_class_name(owner), member);
            for &(module_index, owner) in &class.lineage {
                let methods = list_methods(owner).filter(|method| {
                    !method.r#static && name.is_some() && get_member_name(get_class_name(owner), &method.key) == name
                });
                callees.extend(methods.map(|method| (module_index, owner, method.value.body.as_deref(), None)));
            }
        } else if let Some(index) = (call.arguments.iter())
            .position(|argument| argument.as_expression().is_some_and(|value| self.is_object(value)))
        {
            let get_alias = |parameters: &'a FormalParameters<'a>| {
                Some(parameters.items.get(index)?.pattern.get_identifier_name()?.as_str())
            };
            callees.extend(match graph.resolve_expression(module_index, &call.callee) {
                Some(Definition::Function(index, function)) => {
                    Some((index, owner, function.body.as_deref(), get_alias(&function.params)))
                }
                Some(Definition::Constant(index, _, Some(Expression::ArrowFunctionExpression(arrow)))) => {
                    Some((index, owner, arrow.get_function_body(), get_alias(&arrow.params)))
                }
                _ => None,
            });
        }
        if callees.is_empty() || self.calls.contains(&(module_index, call.span)) {
            return;
        }
        self.calls.push((module_index, call.span));
        let (outer_alias, outer_hash_count) = (self.alias, self.argument_hashes.len());
        for value in call.arguments.iter().filter_map(Argument::as_expression) {
            self.argument_hashes.push(format!("{:?}", self.describer.hash_bound(module_index, value)));
        }
        for (module_index, owner, body, alias) in callees {
            (self.describer, self.alias) = (BoundDescriber { graph, class, module_index, owner }, alias);
            body.into_iter().for_each(|body| self.visit_function_body(body));
        }
        (self.describer, self.alias) = (BoundDescriber { graph, class, module_index, owner }, outer_alias);
        self.argument_hashes.truncate(outer_hash_count);
    }
}

impl<'a> Visit<'a> for CounterFinder<'a, '_> {
    fn visit_class(&mut self, _: &Class<'a>) {}

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        let assignment = self.alloc(assignment);
        if let Some(member) = assignment.left.as_member_expression()
            && self.is_object(member.object())
            && get_property_name(get_class_name(self.describer.owner), member).as_deref() == Some(self.field_name)
        {
            self.add_value(&assignment.right);
        }
        walk::walk_assignment_expression(self, assignment);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        walk::walk_call_expression(self, call);
        self.follow_call(self.alloc(call));
    }
}
