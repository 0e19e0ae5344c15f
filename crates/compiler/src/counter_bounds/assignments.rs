//! Finds every `Counter` that the construction of an object can give to a field, so that a deploy compares all their bounds.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::Span,
    syntax::{scope::ScopeFlags, symbol::SymbolId},
};
use vatline_bundle::{Bound, Content};

use crate::{
    classes::{PersistentClass, get_class_name, get_member_name, get_property_name},
    counter_bounds::BoundDescriber,
    graph::{Definition, Graph, SourceModule},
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
        arguments: Vec::new(),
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
    /// For each argument of the visited function, its parameter unless that is a pattern, and a hash of its sources.
    arguments: Vec<(Option<SymbolId>, String)>,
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
        let argument_hashes = self.list_argument_hashes(value);
        let [min, max] = ["min", "max"].map(|name| match self.describer.describe_bound(value, name) {
            Bound::Source(hash) if !argument_hashes.is_empty() => {
                let hashes = argument_hashes.iter().map(String::as_str);
                Bound::Source(hash_sources(hashes.chain([&*format!("{hash:?}")])))
            }
            bound => bound,
        });
        let counter = Content::Counter { min, max };
        if !self.counters.contains(&counter) {
            self.counters.push(counter);
        }
    }

    /// Returns the hashes of the arguments that `value` uses. Any other local variable can depend on all of them.
    fn list_argument_hashes(&self, value: &Expression<'a>) -> Vec<String> {
        let module = &self.describer.graph.modules[self.describer.module_index];
        let mut finder = LocalVariableFinder { module, symbols: Vec::new() };
        finder.visit_expression(value);
        let is_parameter = |&symbol: &SymbolId| {
            self.arguments.iter().any(|argument| argument.0 == Some(symbol))
                && !module.scoping.symbol_is_mutated(symbol)
        };
        let uses_all = !finder.symbols.iter().all(is_parameter);
        let is_used =
            |parameter: Option<SymbolId>| uses_all || parameter.is_some_and(|id| finder.symbols.contains(&id));
        self.arguments.iter().filter(|argument| is_used(argument.0)).map(|argument| argument.1.clone()).collect()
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
                callees
                    .extend(methods.map(|method| {
                        (module_index, owner, &*method.value.params, method.value.body.as_deref(), None)
                    }));
            }
        } else if let Some(index) = (call.arguments.iter())
            .position(|argument| argument.as_expression().is_some_and(|value| self.is_object(value)))
        {
            let get_alias = |parameters: &'a FormalParameters<'a>| {
                Some(parameters.items.get(index)?.pattern.get_identifier_name()?.as_str())
            };
            callees.extend(match graph.resolve_expression(module_index, &call.callee) {
                Some(Definition::Function(index, function)) => {
                    Some((index, owner, &*function.params, function.body.as_deref(), get_alias(&function.params)))
                }
                Some(Definition::Constant(index, _, Some(Expression::ArrowFunctionExpression(arrow)))) => {
                    Some((index, owner, &*arrow.params, arrow.get_function_body(), get_alias(&arrow.params)))
                }
                _ => None,
            });
        }
        if callees.is_empty() || self.calls.contains(&(module_index, call.span)) {
            return;
        }
        self.calls.push((module_index, call.span));
        let hashes = Vec::from_iter(call.arguments.iter().map(|argument| {
            let value = match argument {
                Argument::SpreadElement(spread) => &spread.argument,
                _ => argument.to_expression(),
            };
            format!("{:?}{}", self.describer.hash_bound(module_index, value), self.list_argument_hashes(value).concat())
        }));
        let has_spread = call.arguments.iter().any(Argument::is_spread);
        let (outer_alias, outer_arguments) = (self.alias, std::mem::take(&mut self.arguments));
        for (module_index, owner, parameters, body, alias) in callees {
            let find_parameter = |index: usize| {
                let parameter = parameters.items.get(index).filter(|item| !has_spread && item.initializer.is_none())?;
                let BindingPattern::BindingIdentifier(identifier) = &parameter.pattern else { return None };
                identifier.symbol_id.get()
            };
            self.arguments =
                hashes.iter().enumerate().map(|(index, hash)| (find_parameter(index), hash.clone())).collect();
            (self.describer, self.alias) = (BoundDescriber { graph, class, module_index, owner }, alias);
            body.into_iter().for_each(|body| self.visit_function_body(body));
        }
        (self.describer, self.alias) = (BoundDescriber { graph, class, module_index, owner }, outer_alias);
        self.arguments = outer_arguments;
    }
}

struct LocalVariableFinder<'a, 'b> {
    module: &'b SourceModule<'a>,
    symbols: Vec<SymbolId>,
}

impl<'a> Visit<'a> for LocalVariableFinder<'a, '_> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        if !self.module.is_module_level(identifier) {
            self.symbols.extend(self.module.scoping.get_reference(identifier.reference_id()).symbol_id());
        }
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
