//! Follows the values that the statements of a `migrate` pass to each other in local variables.

use std::collections::BTreeMap;

use oxc::{ast::ast::*, ast_visit::Visit, semantic::Scoping, span::Span, syntax::symbol::SymbolId};
use vatline_bundle::NameUse;

use crate::name_uses::{Names, is_container};

/// The variables of a `migrate`, except those of its nested functions and those that hold `this` or a function.
pub(crate) struct Variables<'b> {
    scoping: &'b Scoping,
    /// For each, the weakest use that can change a value which no field holds.
    min_writes: BTreeMap<SymbolId, NameUse>,
    /// Those that hold `this` or a part of it.
    aliases: Vec<SymbolId>,
}

/// The statements that have written each variable so far, for one value of `fromVersion`.
pub(crate) type VariableWriters = BTreeMap<SymbolId, Vec<Span>>;

impl<'b> Variables<'b> {
    pub fn collect(scoping: &'b Scoping, body: &FunctionBody) -> Self {
        let mut variables = Self { scoping, min_writes: BTreeMap::new(), aliases: Vec::new() };
        variables.visit_statements(&body.statements);
        variables
    }

    /// Adds the statement at `span`, which has `names`, to `writers`. Returns the earlier writers of its variables.
    pub fn add_statement(&self, span: Span, names: &Names, writers: &mut VariableWriters) -> Vec<Span> {
        let mut input_spans = Vec::new();
        for (symbol, name_use) in &names.variable_uses {
            let Some(min_write) = self.min_writes.get(symbol) else { continue };
            let spans = writers.entry(*symbol).or_default();
            input_spans.extend_from_slice(spans);
            spans.extend((name_use >= min_write).then_some(span));
        }
        input_spans
    }

    /// Returns whether code with `names` may change an object that a variable holds.
    pub fn has_mutation(&self, names: &Names) -> bool {
        names.variable_uses.iter().any(|(symbol, name_use)| {
            self.min_writes.contains_key(symbol) && matches!(name_use, NameUse::Mutation | NameUse::NestedWrite)
        })
    }

    /// Returns whether code with `names` uses `this` or a part of it.
    pub fn uses_this(&self, names: &Names) -> bool {
        names.has_this || self.aliases.iter().any(|symbol| names.variable_uses.contains_key(symbol))
    }

    fn is_part_of_this(&self, value: &Expression) -> bool {
        match value.get_inner_expression() {
            Expression::ThisExpression(_) => true,
            Expression::Identifier(identifier) => {
                let symbol = self.scoping.get_reference(identifier.reference_id()).symbol_id();
                symbol.is_some_and(|symbol| self.aliases.contains(&symbol))
            }
            value => value.as_member_expression().is_some_and(|member| self.is_part_of_this(member.object())),
        }
    }
}

impl<'a> Visit<'a> for Variables<'_> {
    fn visit_function_body(&mut self, _: &FunctionBody<'a>) {}

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let value = declarator.init.as_ref().map(Expression::get_inner_expression);
        for symbol in declarator.id.get_binding_identifiers().iter().map(|identifier| identifier.symbol_id()) {
            let constant = value.filter(|_| !self.scoping.symbol_is_mutated(symbol));
            let is_alias = constant.is_some_and(|value| self.is_part_of_this(value));
            self.aliases.extend(is_alias.then_some(symbol));
            let is_fixed = |value: &Expression| value.is_function() || matches!(value, Expression::ThisExpression(_));
            let min_write = match value {
                _ if declarator.id.is_binding_identifier() && constant.is_some_and(is_fixed) => continue,
                _ if is_alias => NameUse::Assignment,
                Some(value) if is_container(value) => NameUse::Mutation,
                _ => NameUse::NestedWrite,
            };
            self.min_writes.insert(symbol, min_write);
        }
    }
}
