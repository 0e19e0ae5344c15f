//! Reads the statements of each `migrate` from the JavaScript of a bundle, which the bundles of every release have.
//!
//! A plan compares their text, and evaluates comparisons of `fromVersion` with numbers. The compiler has removed the types,
//! the comments and the formatting.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use oxc::{
    allocator::{Allocator, Vec as ArenaVec},
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::{GetSpan, Span},
    syntax::identifier::is_identifier_part,
};

use super::{
    migrate_functions::{FunctionTable, NamedFunction, VersionCall},
    step_parts::{PartCollector, StepPart, get_loop_body},
    version_conditions::VersionCondition,
};
use crate::{BASE_MIGRATION_PROPERTY, Bundle};

/// The methods of a bundle, as they run on the objects of `class_name`, whose overrides they can call.
#[derive(Clone, Default)]
pub(super) struct MigrateMethods {
    /// By the name of the object's class, and then by that of the class that declares the method.
    table: Rc<BTreeMap<String, BTreeMap<String, MigrateMethod>>>,
    pub class_name: String,
}

impl MigrateMethods {
    pub fn get(&self, declaring_class: &str) -> Option<&MigrateMethod> {
        [&self.class_name, declaring_class].into_iter().find_map(|name| self.table.get(name)?.get(declaring_class))
    }
}

pub(super) struct MigrateMethod {
    /// Those at the top level, except calls of `super.migrate`. Each case of a `switch` counts as one. They include
    /// those of the functions and methods to which it passes `fromVersion`.
    pub statements: Vec<MigrateStatement>,
    /// The same code, split at each test of `fromVersion`.
    pub parts: Vec<StepPart>,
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
    if !bundle.modules.iter().any(|module| module.code.contains("migrate")) {
        return MigrateMethods::default();
    }
    let allocator = Allocator::default();
    let functions = FunctionTable::parse_bundle(&allocator, bundle);
    let table = bundle.classes.iter().map(|class| {
        let ancestry = std::iter::successors(Some(class), |class| bundle.get_class(class.parent?));
        let lineage = Vec::from_iter(ancestry.map(|class| &*class.name));
        let methods = (0..lineage.len())
            .filter_map(|index| Some((lineage[index].to_owned(), read_method(&functions, &lineage, index)?)));
        (class.name.clone(), methods.collect())
    });
    MigrateMethods { table: Rc::new(table.collect()), class_name: String::new() }
}

/// Reads the `migrate` of the class at `owner_index` in `lineage`, which is the class of an object and then its ancestors.
fn read_method(table: &FunctionTable, lineage: &[&str], owner_index: usize) -> Option<MigrateMethod> {
    let migrate = table.find_migrate(lineage[owner_index])?;
    let version_initializer = table.find_version_initializer(&lineage[owner_index..]);
    let (mut method, calls) = read_function(migrate, 0, lineage, version_initializer);
    let (mut callers, mut visited_calls) = (vec![(migrate, calls)], BTreeSet::new());
    while let Some((caller, calls)) = callers.pop() {
        for call in calls.iter().filter(|call| call.name != "migrate") {
            let indexes = table.list_callees(caller, call, lineage).into_iter();
            for index in indexes.filter(|&index| visited_calls.insert((index, call.argument_index))) {
                let callee = &table.functions[index];
                let (MigrateMethod { mut statements, parts, .. }, further_calls) =
                    read_function(callee, call.argument_index, lineage, version_initializer);
                // The others are ordinary code, such as a log line or a function that other methods call too.
                statements.retain(|statement| statement.condition.count_comparisons() > 0);
                method.statements.extend(statements);
                method.parts.extend(parts);
                callers.push((callee, further_calls));
            }
        }
    }
    Some(method)
}

/// Reads a function whose parameter at `parameter_index` is `fromVersion`. Also returns [`BodyScanner::calls`].
fn read_function(
    function: &NamedFunction,
    parameter_index: usize,
    lineage: &[&str],
    version_initializer: Option<&str>,
) -> (MigrateMethod, Vec<VersionCall>) {
    let parameter = function.parameters.items.get(parameter_index).and_then(|item| item.pattern.get_identifier_name());
    let (code, parameter_name) = (&*function.module.code, parameter.map_or("", |name| name.as_str()));
    let mut scanner = BodyScanner { parameter_name, ..Default::default() };
    scanner.add_declarations(function.statements);
    // `reachability` is the condition under which no earlier statement has returned.
    let (mut statements, mut reachability, mut follows_return) = (Vec::new(), VersionCondition::Unknown, false);
    for statement in function.statements {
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
        follows_return |= scanner.has_return(statement.span()) && scanner.uses_parameter(statement.span());
    }
    statements.retain(|statement| !is_super_call(&statement.text));
    scanner.read_inputs(code);
    let collector = PartCollector { code, scanner: &scanner, lineage, version_initializer };
    let parts = collector.list_parts(function.statements, function.name == "migrate");
    (MigrateMethod { statements, parts, calls_super: scanner.calls_super }, scanner.calls)
}

fn is_super_call(text: &str) -> bool {
    let suffix = text.trim_start_matches("await").strip_prefix("super.migrate");
    suffix.is_some_and(|suffix| !suffix.starts_with(is_identifier_part))
}

/// Code that decides whether an effect runs, or with which values.
struct EffectInput {
    span: Span,
    /// The code that it can affect.
    scope: Span,
    /// The variables that it declares. If there are any, it affects only the code that names one.
    names: Vec<String>,
}

#[derive(Default)]
pub(super) struct BodyScanner<'b> {
    pub parameter_name: &'b str,
    parameter_uses: Vec<Span>,
    /// The variables whose initializers use the parameter.
    derived_names: Vec<String>,
    /// What replaces each span in the text, in ascending order. It omits the code that disables a `super.migrate`, which
    /// depends on the base classes and on the release.
    replacements: Vec<(Span, &'static str)>,
    return_spans: Vec<Span>,
    /// The expressions of the expression statements that contain no other.
    effect_spans: Vec<Span>,
    inputs: Vec<EffectInput>,
    /// The result of [`Self::read_inputs`], in descending order, so that a declaration follows its uses.
    input_texts: Vec<(EffectInput, String)>,
    calls: Vec<VersionCall>,
    /// Strings, regular expressions and the text of templates, in ascending order.
    literal_spans: Vec<Span>,
    calls_super: bool,
}

impl BodyScanner<'_> {
    /// Joins the visited code at `spans`.
    pub fn read_text(&self, code: &str, spans: &[Span]) -> String {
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

    /// Returns the text of the innermost expression statements in `statement`, or else of the call that it returns.
    pub fn list_effects(&self, code: &str, statement: &Statement) -> Vec<String> {
        let spans = self.effect_spans.iter().copied().filter(|&span| statement.span().contains_inclusive(span));
        let mut spans = Vec::from_iter(spans);
        if let (Statement::ReturnStatement(exit), []) = (statement, &spans[..]) {
            let value = exit.argument.as_ref();
            let call =
                value.filter(|value| matches!(value, Expression::CallExpression(_) | Expression::AwaitExpression(_)));
            spans.extend(call.map(GetSpan::span));
        }
        spans.into_iter().map(|span| self.read_text(code, &[span])).filter(|text| !is_super_call(text)).collect()
    }

    /// Takes the `inputs` that do not use the parameter, and reads their text. Call it after visiting the whole function.
    fn read_inputs(&mut self, code: &str) {
        for input in std::mem::take(&mut self.inputs) {
            if !self.uses_parameter(input.span) {
                let text = self.read_text(code, &[input.span]);
                self.input_texts.push((input, text));
            }
        }
        self.input_texts.sort_by_key(|(input, _)| Reverse(input.span.start));
    }

    /// Returns the text of the tests, the collections of loops and the declarations that can affect the statement at `span`,
    /// except those that use the parameter.
    pub fn list_inputs(&self, code: &str, span: Span) -> Vec<String> {
        let is_related =
            |input: &EffectInput| span.contains_inclusive(input.span) || input.scope.contains_inclusive(span);
        let list_words = |span: Span| span.source_text(code).split(|character| !is_identifier_part(character));
        let (mut words, mut texts) = (BTreeSet::from_iter(list_words(span)), Vec::new());
        for (input, text) in self.input_texts.iter().filter(|(input, _)| is_related(input)) {
            if input.names.is_empty() || input.names.iter().any(|name| words.contains(&**name)) {
                words.extend(list_words(input.span));
                texts.push(text.clone());
            }
        }
        texts
    }

    fn add_declarations(&mut self, block: &[Statement]) {
        for statement in block {
            let Statement::VariableDeclaration(declaration) = statement else { continue };
            let scope = statement.span().merge(block[block.len() - 1].span());
            self.inputs.extend(declaration.declarations.iter().map(|declarator| {
                let names = declarator.id.get_binding_identifiers().iter().map(|id| id.name.to_string()).collect();
                EffectInput { span: declarator.span, scope, names }
            }));
        }
    }

    /// Adds each operand of a conjunction separately, because another one can compare the parameter.
    fn add_input(&mut self, mut value: &Expression, scope: Span) {
        while let Expression::LogicalExpression(logical) = value
            && logical.operator.is_and()
        {
            self.inputs.push(EffectInput { span: logical.right.span(), scope, names: Vec::new() });
            value = &logical.left;
        }
        self.inputs.push(EffectInput { span: value.span(), scope, names: Vec::new() });
    }

    pub fn count_parameter_uses(&self, span: Span) -> usize {
        self.parameter_uses.iter().filter(|&&other| span.contains_inclusive(other)).count()
    }

    pub fn uses_parameter(&self, span: Span) -> bool {
        self.count_parameter_uses(span) > 0
    }

    pub fn has_return(&self, span: Span) -> bool {
        self.return_spans.iter().any(|&other| span.contains_inclusive(other))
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

    fn visit_statements(&mut self, statements: &ArenaVec<'a, Statement<'a>>) {
        self.add_declarations(statements);
        walk::walk_statements(self, statements);
    }

    fn visit_statement(&mut self, statement: &Statement<'a>) {
        let input = match statement {
            Statement::IfStatement(branch) => Some(&branch.test),
            Statement::ForStatement(repetition) => repetition.test.as_ref(),
            Statement::ForInStatement(repetition) => Some(&repetition.right),
            Statement::ForOfStatement(repetition) => Some(&repetition.right),
            Statement::WhileStatement(repetition) => Some(&repetition.test),
            _ => None,
        };
        input.into_iter().for_each(|input| self.add_input(input, statement.span()));
        self.return_spans.extend(matches!(statement, Statement::ReturnStatement(_)).then(|| statement.span()));
        let bodies = match statement {
            Statement::IfStatement(branch) => [Some(&branch.consequent), branch.alternate.as_ref()],
            _ => [get_loop_body(statement), None],
        };
        for body in bodies.into_iter().flatten().filter(|body| !matches!(body, Statement::BlockStatement(_))) {
            self.replacements.extend([(Span::empty(body.span().start), "{"), (Span::empty(body.span().end), "}")]);
        }
        walk::walk_statement(self, statement);
        self.replacements.sort_by_key(|(span, _)| (span.start, span.end));
    }

    fn visit_expression_statement(&mut self, statement: &ExpressionStatement<'a>) {
        let effect_count = self.effect_spans.len();
        walk::walk_expression_statement(self, statement);
        if self.effect_spans.len() == effect_count {
            self.effect_spans.push(statement.expression.span());
        } else if let Expression::CallExpression(call) = &statement.expression
            && let Some(callee) = call.callee.as_member_expression()
        {
            // The collection of a `forEach`.
            self.add_input(callee.object(), statement.span);
        }
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        self.calls.extend(VersionCall::new(call, self.parameter_name));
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
