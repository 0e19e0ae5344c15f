//! Reads the statements of each `migrate` from the JavaScript of a bundle, which the bundles of every release have.
//!
//! A plan compares their text, and evaluates comparisons of `fromVersion` with numbers. The compiler has removed the types,
//! the comments and the formatting.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::Parser,
    span::{GetSpan, SourceType, Span},
    syntax::{identifier::is_identifier_part, scope::ScopeFlags},
};

use super::version_conditions::VersionCondition;
use crate::{BASE_MIGRATION_PROPERTY, Bundle};

/// By the name of the class that declares the method.
pub(super) type MigrateMethods = BTreeMap<String, MigrateMethod>;

pub(super) struct MigrateMethod {
    /// Those at the top level, except calls of `super.migrate`. Each case of a `switch` counts as one. They include
    /// those of the functions and methods of its module to which it passes `fromVersion`.
    pub statements: Vec<MigrateStatement>,
    pub calls_super: bool,
}

pub(super) struct MigrateStatement {
    /// Without the whitespace outside literals and the name of the first parameter, and with all optional braces.
    text: String,
    /// Whether it uses the first parameter of the method, or a variable that is computed from it.
    pub uses_from_version: bool,
    /// Whether it has no such use, is no declaration, and follows no `return` that depends on that parameter.
    pub is_unconditional: bool,
    /// It runs only if that holds.
    pub condition: VersionCondition,
}

impl PartialEq for MigrateStatement {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl MigrateMethod {
    /// Returns whether `successor` lacks all statements, or one that uses `fromVersion`, and has none that replaces it.
    pub fn loses_step(&self, successor: Option<&Self>) -> bool {
        let count_steps =
            |statements: &[MigrateStatement]| statements.iter().filter(|statement| statement.uses_from_version).count();
        let statements = successor.map_or(&[][..], |successor| &successor.statements);
        statements.len() < self.statements.len()
            && (statements.is_empty() || count_steps(statements) < count_steps(&self.statements))
    }
}

pub(super) fn read_migrate_methods(bundle: &Bundle) -> MigrateMethods {
    let mut methods = MigrateMethods::new();
    for (index, module) in bundle.modules.iter().enumerate() {
        let classes = bundle.classes.iter().filter(|class| class.module_index as usize == index);
        let class_names = Vec::from_iter(classes.map(|class| &*class.name));
        if !class_names.is_empty() && module.code.contains("migrate") {
            let allocator = Allocator::default();
            let program = Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program;
            let mut collector = FunctionCollector { class_name: "", functions: Vec::new() };
            collector.visit_program(&program);
            for function in &collector.functions {
                if function.name == "migrate" && class_names.contains(&function.class_name) {
                    let method = read_method(&module.code, function, &collector.functions);
                    methods.insert(function.class_name.into(), method);
                }
            }
        }
    }
    methods
}

/// A top-level function, or a method. Its `class_name` is empty unless it is an instance method.
struct NamedFunction<'a> {
    class_name: &'a str,
    name: String,
    parameters: &'a FormalParameters<'a>,
    statements: &'a [Statement<'a>],
}

struct FunctionCollector<'a> {
    class_name: &'a str,
    functions: Vec<NamedFunction<'a>>,
}

impl<'a> FunctionCollector<'a> {
    fn add_function(
        &mut self,
        name: Option<String>,
        parameters: &FormalParameters<'a>,
        body: Option<&FunctionBody<'a>>,
    ) {
        let Some((name, body)) = name.zip(body) else { return };
        let (parameters, statements) = (self.alloc(parameters), &self.alloc(body).statements[..]);
        self.functions.push(NamedFunction { class_name: self.class_name, name, parameters, statements });
    }
}

impl<'a> Visit<'a> for FunctionCollector<'a> {
    fn visit_function_body(&mut self, _: &FunctionBody<'a>) {}

    fn visit_function(&mut self, function: &Function<'a>, _: ScopeFlags) {
        self.add_function(function.name().map(|name| name.to_string()), &function.params, function.body.as_deref());
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let name = declarator.id.get_identifier_name().map(|name| name.to_string());
        match &declarator.init {
            Some(Expression::ArrowFunctionExpression(arrow)) => {
                self.add_function(name, &arrow.params, arrow.get_function_body())
            }
            _ => walk::walk_variable_declarator(self, declarator),
        }
    }

    fn visit_class(&mut self, class: &Class<'a>) {
        let Some(id) = &class.id else { return };
        for element in &class.body.body {
            let ClassElement::MethodDefinition(method) = element else { continue };
            self.class_name = if method.r#static { "" } else { id.name.as_str() };
            self.add_function(method.key.name().map(Into::into), &method.value.params, method.value.body.as_deref());
        }
        self.class_name = "";
    }
}

fn read_method(code: &str, migrate: &NamedFunction, functions: &[NamedFunction]) -> MigrateMethod {
    let (mut method, mut calls) = read_function(code, migrate, 0);
    let mut visited_calls = BTreeSet::new();
    while let Some((name, parameter_index)) = calls.pop() {
        if name == "migrate" || !visited_calls.insert((name.clone(), parameter_index)) {
            continue;
        }
        let mut callees = Vec::from_iter(functions.iter().filter(|function| function.name == name));
        if callees.iter().any(|callee| callee.class_name == migrate.class_name) {
            callees.retain(|callee| callee.class_name == migrate.class_name);
        }
        for callee in callees {
            let (MigrateMethod { statements, .. }, further_calls) = read_function(code, callee, parameter_index);
            // The others are ordinary code, such as a log line or a function that other methods call too.
            method.statements.extend(statements.into_iter().filter(|statement| statement.condition.has_comparison()));
            calls.extend(further_calls);
        }
    }
    method
}

/// Reads a function whose parameter at `parameter_index` is `fromVersion`. Also returns [`BodyScanner::calls`].
fn read_function(
    code: &str,
    function: &NamedFunction,
    parameter_index: usize,
) -> (MigrateMethod, Vec<(String, usize)>) {
    let parameter = function.parameters.items.get(parameter_index).and_then(|item| item.pattern.get_identifier_name());
    let parameter_name = parameter.map_or("", |name| name.as_str());
    let mut scanner = BodyScanner { parameter_name, ..Default::default() };
    // `reachability` is the condition under which no earlier statement has returned.
    let (mut statements, mut reachability, mut follows_return) = (Vec::new(), VersionCondition::Unknown, false);
    for statement in function.statements {
        scanner.has_return = false;
        scanner.visit_statement(statement);
        let parts = match statement {
            Statement::SwitchStatement(switch) => {
                Vec::from_iter(switch.cases.iter().enumerate().map(|(index, case)| {
                    (
                        vec![switch.discriminant.span(), case.span],
                        VersionCondition::from_case(switch, index, parameter_name),
                    )
                }))
            }
            _ => vec![(vec![statement.span()], VersionCondition::from_statement(statement, parameter_name))],
        };
        for (spans, condition) in parts {
            let uses_from_version = spans.iter().any(|&span| scanner.uses_parameter(span));
            statements.push(MigrateStatement {
                text: scanner.read_text(code, &spans),
                uses_from_version,
                is_unconditional: !uses_from_version && !follows_return && !statement.is_declaration(),
                condition: reachability.clone().and(condition),
            });
        }
        reachability = reachability.and(VersionCondition::from_early_return(statement, parameter_name));
        follows_return |= scanner.has_return && scanner.uses_parameter(statement.span());
    }
    statements.retain(|statement| {
        let suffix = statement.text.trim_start_matches("await").strip_prefix("super.migrate");
        suffix.is_none_or(|suffix| suffix.starts_with(is_identifier_part))
    });
    (MigrateMethod { statements, calls_super: scanner.calls_super }, scanner.calls)
}

#[derive(Default)]
struct BodyScanner<'b> {
    parameter_name: &'b str,
    parameter_uses: Vec<Span>,
    /// The variables whose initializers use the parameter.
    derived_names: Vec<String>,
    /// What replaces each span in the text, in ascending order. It omits the code that disables a `super.migrate`, which
    /// depends on the base classes and on the release.
    replacements: Vec<(Span, &'static str)>,
    has_return: bool,
    /// The name of each function that gets the parameter, with the index of that argument.
    calls: Vec<(String, usize)>,
    /// Strings, regular expressions and the text of templates, in ascending order.
    literal_spans: Vec<Span>,
    calls_super: bool,
}

impl BodyScanner<'_> {
    /// Joins the visited code at `spans`.
    fn read_text(&self, code: &str, spans: &[Span]) -> String {
        let mut parts = Vec::new();
        for span in spans {
            let mut start = span.start;
            // An inserted brace follows its condition, so it is never at the start of a statement.
            let is_within = |other: Span| span.contains_inclusive(other) && other.end > span.start;
            for &(replaced, replacement) in self.replacements.iter().filter(|(other, _)| is_within(*other)) {
                parts.push((Span::new(std::mem::replace(&mut start, replaced.end), replaced.start), replacement));
            }
            parts.push((Span::new(start, span.end), ""));
        }
        let mut text = String::new();
        for (part, suffix) in parts {
            let characters = part.source_text(code).char_indices().filter(|&(offset, character)| {
                !character.is_whitespace() || (character != '\r' && self.is_in_literal(part.start + offset as u32))
            });
            text.extend(characters.map(|(_, character)| character).chain(suffix.chars()));
        }
        text
    }

    fn uses_parameter(&self, span: Span) -> bool {
        self.parameter_uses.iter().any(|&other| span.contains_inclusive(other))
    }

    fn is_in_literal(&self, position: u32) -> bool {
        let index = self.literal_spans.partition_point(|span| span.end <= position);
        self.literal_spans.get(index).is_some_and(|span| span.start <= position)
    }
}

impl<'a> Visit<'a> for BodyScanner<'_> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let is_parameter = identifier.name == self.parameter_name;
        if is_parameter || self.derived_names.iter().any(|name| identifier.name == name.as_str()) {
            self.parameter_uses.push(identifier.span);
        }
        self.replacements.extend(is_parameter.then_some((identifier.span, "@fromVersion")));
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        walk::walk_variable_declarator(self, declarator);
        if self.uses_parameter(declarator.span) {
            self.derived_names.extend(declarator.id.get_binding_identifiers().iter().map(|id| id.name.to_string()));
        }
    }

    fn visit_statement(&mut self, statement: &Statement<'a>) {
        self.has_return |= matches!(statement, Statement::ReturnStatement(_));
        let bodies = match statement {
            Statement::IfStatement(branch) => [Some(&branch.consequent), branch.alternate.as_ref()],
            Statement::ForStatement(repetition) => [Some(&repetition.body), None],
            Statement::ForInStatement(repetition) => [Some(&repetition.body), None],
            Statement::ForOfStatement(repetition) => [Some(&repetition.body), None],
            Statement::WhileStatement(repetition) => [Some(&repetition.body), None],
            _ => [None, None],
        };
        for body in bodies.into_iter().flatten().filter(|body| !matches!(body, Statement::BlockStatement(_))) {
            self.replacements.extend([(Span::empty(body.span().start), "{"), (Span::empty(body.span().end), "}")]);
        }
        walk::walk_statement(self, statement);
        self.replacements.sort_by_key(|(span, _)| (span.start, span.end));
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        let name = match &call.callee {
            Expression::PrivateFieldExpression(access) => Some(access.field.name.as_str()),
            _ => call.callee_name(),
        };
        let mut values = call.arguments.iter().map(Argument::as_expression);
        let index = values.position(|value| value.is_some_and(|value| value.is_specific_id(self.parameter_name)));
        self.calls.extend(name.map(String::from).zip(index));
        walk::walk_call_expression(self, call);
    }

    fn visit_string_literal(&mut self, literal: &StringLiteral<'a>) {
        self.literal_spans.push(literal.span);
    }

    fn visit_reg_exp_literal(&mut self, literal: &RegExpLiteral<'a>) {
        self.literal_spans.push(literal.span);
    }

    fn visit_template_literal(&mut self, literal: &TemplateLiteral<'a>) {
        for (index, text) in literal.quasis.iter().enumerate() {
            self.literal_spans.push(text.span);
            literal.expressions.get(index).into_iter().for_each(|expression| self.visit_expression(expression));
        }
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        self.calls_super |= member.object().is_super() && member.static_property_name() == Some("migrate");
        walk::walk_member_expression(self, member);
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        if let Expression::ConditionalExpression(conditional) = expression.without_parentheses()
            && let Some(test) = conditional.test.as_member_expression()
            && test.static_property_name() == Some(BASE_MIGRATION_PROPERTY)
        {
            let (outer, original) = (expression.span(), conditional.consequent.span());
            self.replacements.push((Span::new(outer.start, original.start), ""));
            self.visit_expression(&conditional.consequent);
            self.replacements.push((Span::new(original.end, outer.end), ""));
        } else {
            walk::walk_expression(self, expression);
        }
    }
}
