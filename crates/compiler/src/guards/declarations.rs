//! The parts of the declarations of variables and functions that determine their types.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    syntax::{scope::ScopeFlags, symbol::SymbolId},
};

use crate::{
    graph::{Definition, SourceModule},
    syntax::get_annotation,
};

/// The syntax that determines the type of a variable, a parameter or a field: the annotation, or else the value.
#[derive(Clone, Copy, Default)]
pub(crate) struct Variable<'a> {
    pub annotation: Option<&'a TSType<'a>>,
    pub value: Option<&'a Expression<'a>>,
    pub is_optional: bool,
}

impl<'a> Variable<'a> {
    pub fn from_field(field: &'a PropertyDefinition<'a>) -> Self {
        Self {
            annotation: get_annotation(&field.type_annotation),
            value: field.value.as_ref(),
            is_optional: field.optional,
        }
    }

    pub fn from_parameter(parameter: &'a FormalParameter<'a>) -> Self {
        let annotation = get_annotation(&parameter.type_annotation);
        Self { annotation, value: parameter.initializer.as_deref(), is_optional: parameter.optional }
    }
}

/// Returns `None` if a pattern declares `symbol`, or if only later assignments show its type.
pub(super) fn find_local_variable<'a>(module: &SourceModule<'a>, symbol: SymbolId) -> Option<Variable<'a>> {
    let mut finder = VariableFinder { symbol, variable: None };
    finder.visit_program(module.program);
    finder.variable
}

struct VariableFinder<'a> {
    symbol: SymbolId,
    variable: Option<Variable<'a>>,
}

impl VariableFinder<'_> {
    fn is_declared_by(&self, pattern: &BindingPattern) -> bool {
        matches!(pattern, BindingPattern::BindingIdentifier(identifier) if identifier.symbol_id.get() == Some(self.symbol))
    }
}

impl<'a> Visit<'a> for VariableFinder<'a> {
    fn visit_formal_parameter(&mut self, parameter: &FormalParameter<'a>) {
        if self.is_declared_by(&parameter.pattern) {
            self.variable = Some(Variable::from_parameter(self.alloc(parameter)));
        }
        walk::walk_formal_parameter(self, parameter);
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let declarator = self.alloc(declarator);
        let annotation = get_annotation(&declarator.type_annotation);
        let value = declarator.init.as_ref().filter(|value| !is_empty_value(value));
        if self.is_declared_by(&declarator.id) && (annotation.is_some() || value.is_some()) {
            self.variable = Some(Variable { annotation, value, is_optional: false });
        }
        walk::walk_variable_declarator(self, declarator);
    }
}

/// Returns whether `value` is `null`, `undefined` or `[]`.
pub(super) fn is_empty_value(value: &Expression) -> bool {
    value.is_null_or_undefined() || matches!(value, Expression::ArrayExpression(array) if array.elements.is_empty())
}

/// A function that is neither `async`, a generator nor overloaded.
pub(super) struct FunctionSyntax<'a> {
    pub type_parameters: Option<&'a TSTypeParameterDeclaration<'a>>,
    pub parameters: &'a FormalParameters<'a>,
    pub return_type: Option<&'a TSType<'a>>,
    /// The operand of each `return`.
    pub results: Vec<Option<&'a Expression<'a>>>,
}

impl<'a> FunctionSyntax<'a> {
    /// Also returns the index of the function's module.
    pub fn from_definition(definition: Definition<'a>) -> Option<(usize, Self)> {
        match definition {
            Definition::Function(index, function) => Some((index, Self::from_function(function)?)),
            Definition::Constant(index, None, Some(value)) => Some((index, Self::from_expression(value)?)),
            _ => None,
        }
    }

    pub fn from_function(function: &'a Function<'a>) -> Option<Self> {
        let body = function.body.as_ref().filter(|_| !function.r#async && !function.generator)?;
        Some(Self {
            type_parameters: function.type_parameters.as_deref(),
            parameters: &function.params,
            return_type: get_annotation(&function.return_type),
            results: list_results(body),
        })
    }

    pub fn from_expression(value: &'a Expression<'a>) -> Option<Self> {
        match value {
            Expression::FunctionExpression(function) => Self::from_function(function),
            Expression::ArrowFunctionExpression(arrow) if !arrow.r#async => Some(Self {
                type_parameters: arrow.type_parameters.as_deref(),
                parameters: &arrow.params,
                return_type: get_annotation(&arrow.return_type),
                results: arrow.get_function_body().map_or_else(|| vec![arrow.get_expression()], list_results),
            }),
            _ => None,
        }
    }
}

fn list_results<'a>(body: &'a FunctionBody<'a>) -> Vec<Option<&'a Expression<'a>>> {
    struct Collector<'a>(Vec<Option<&'a Expression<'a>>>);
    impl<'a> Visit<'a> for Collector<'a> {
        fn visit_expression(&mut self, _: &Expression<'a>) {}

        fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

        fn visit_return_statement(&mut self, statement: &ReturnStatement<'a>) {
            self.0.push(self.alloc(statement).argument.as_ref());
        }
    }
    let mut collector = Collector(Vec::new());
    collector.visit_function_body(body);
    collector.0
}
