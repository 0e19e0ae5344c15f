//! Reads the statements of each `migrate` from the JavaScript of a bundle, which the bundles of every release have.
//!
//! A plan only compares their text. The compiler has removed the types, the comments and the formatting.

use std::collections::BTreeMap;

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::Parser,
    span::{GetSpan, SourceType, Span},
    syntax::identifier::is_identifier_part,
};

use crate::{BASE_MIGRATION_PROPERTY, Bundle};

/// By the name of the class that declares the method.
pub(super) type MigrateMethods = BTreeMap<String, MigrateMethod>;

pub(super) struct MigrateMethod {
    /// Those at the top level, except calls of `super.migrate`. Each case of a `switch` counts as one.
    pub statements: Vec<MigrateStatement>,
    pub calls_super: bool,
}

#[derive(PartialEq)]
pub(super) struct MigrateStatement {
    /// Without the whitespace outside literals.
    text: String,
    /// Whether it uses the first parameter of the method.
    pub uses_from_version: bool,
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
            MethodCollector { code: &module.code, class_names, methods: &mut methods }.visit_program(&program);
        }
    }
    methods
}

struct MethodCollector<'b> {
    code: &'b str,
    /// The persistent classes of the module.
    class_names: Vec<&'b str>,
    methods: &'b mut MigrateMethods,
}

impl<'a> Visit<'a> for MethodCollector<'_> {
    fn visit_function_body(&mut self, _: &FunctionBody<'a>) {}

    fn visit_class(&mut self, class: &Class<'a>) {
        let Some(id) = class.id.as_ref().filter(|id| self.class_names.contains(&id.name.as_str())) else { return };
        for element in &class.body.body {
            if let ClassElement::MethodDefinition(method) = element
                && !method.r#static
                && method.key.is_specific_static_name("migrate")
            {
                self.methods.insert(id.name.to_string(), read_method(self.code, &method.value));
            }
        }
    }
}

fn read_method(code: &str, function: &Function) -> MigrateMethod {
    let parameter = function.params.items.first().and_then(|parameter| parameter.pattern.get_identifier_name());
    let mut scanner = BodyScanner { parameter_name: parameter.map_or("", |name| name.as_str()), ..Default::default() };
    let mut statements = Vec::new();
    for statement in function.body.iter().flat_map(|body| &body.statements) {
        scanner.visit_statement(statement);
        if let Statement::SwitchStatement(switch) = statement {
            let cases = switch.cases.iter();
            statements.extend(cases.map(|case| scanner.read_statement(code, &[switch.discriminant.span(), case.span])));
        } else {
            statements.push(scanner.read_statement(code, &[statement.span()]));
        }
    }
    statements.retain(|statement| {
        let suffix = statement.text.trim_start_matches("await").strip_prefix("super.migrate");
        suffix.is_none_or(|suffix| suffix.starts_with(is_identifier_part))
    });
    MigrateMethod { statements, calls_super: scanner.calls_super }
}

#[derive(Default)]
struct BodyScanner<'b> {
    parameter_name: &'b str,
    parameter_uses: Vec<Span>,
    /// The code that disables a `super.migrate`, in ascending order. It depends on the base classes and on the release.
    generated_spans: Vec<Span>,
    /// Strings, regular expressions and the text of templates, in ascending order.
    literal_spans: Vec<Span>,
    calls_super: bool,
}

impl BodyScanner<'_> {
    /// Joins the visited code at `spans`.
    fn read_statement(&self, code: &str, spans: &[Span]) -> MigrateStatement {
        let mut parts = Vec::new();
        for span in spans {
            let mut start = span.start;
            for generated in self.generated_spans.iter().filter(|&&generated| span.contains_inclusive(generated)) {
                parts.push(Span::new(std::mem::replace(&mut start, generated.end), generated.start));
            }
            parts.push(Span::new(start, span.end));
        }
        let mut text = String::new();
        for part in parts {
            let characters = part.source_text(code).char_indices().filter(|&(offset, character)| {
                !character.is_whitespace() || (character != '\r' && self.is_in_literal(part.start + offset as u32))
            });
            text.extend(characters.map(|(_, character)| character));
        }
        let contains_use = |span: &Span| self.parameter_uses.iter().any(|&other| span.contains_inclusive(other));
        MigrateStatement { text, uses_from_version: spans.iter().any(contains_use) }
    }

    fn is_in_literal(&self, position: u32) -> bool {
        let index = self.literal_spans.partition_point(|span| span.end <= position);
        self.literal_spans.get(index).is_some_and(|span| span.start <= position)
    }
}

impl<'a> Visit<'a> for BodyScanner<'_> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.parameter_uses.extend((identifier.name == self.parameter_name).then_some(identifier.span));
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
            self.generated_spans.push(Span::new(outer.start, original.start));
            self.visit_expression(&conditional.consequent);
            self.generated_spans.push(Span::new(original.end, outer.end));
        } else {
            walk::walk_expression(self, expression);
        }
    }
}
