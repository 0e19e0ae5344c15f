//! Removes the differences between the JavaScript that the compilers of all releases generate from one source.

use std::collections::BTreeSet;

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::Parser,
    span::{GetSpan, SourceType},
};

use crate::BASE_MIGRATION_PROPERTY;

/// A conditional `super.migrate` of format 3 becomes the call if `keeps_base_calls`, as in format 1, or else `void 0`.
pub(super) fn undo_rewrites(code: &str, keeps_base_calls: bool) -> String {
    let allocator = Allocator::default();
    let mut finder = RewriteFinder { code, keeps_base_calls, edits: Vec::new(), class_names: BTreeSet::new() };
    finder.visit_program(&Parser::new(&allocator, code, SourceType::mjs()).parse().program);
    finder.edits.sort_unstable_by_key(|(span, _)| (span.start, span.end));
    let (mut edited, mut offset) = (String::new(), 0);
    for (span, text) in &finder.edits {
        edited.extend([&code[offset..span.start as usize], text]);
        offset = span.end as usize;
    }
    edited += &code[offset..];
    finder.class_names.iter().fold(edited, |code, class_name| restore_private_names(&code, class_name))
}

struct RewriteFinder<'a> {
    code: &'a str,
    keeps_base_calls: bool,
    /// Disjoint spans with their replacements.
    edits: Vec<(Span, String)>,
    class_names: BTreeSet<&'a str>,
}

impl<'a> RewriteFinder<'a> {
    /// Replaces the code of `outer` before and after `inner`.
    fn replace_surroundings(&mut self, outer: &Expression, inner: &Expression<'a>, [prefix, suffix]: [String; 2]) {
        self.edits.push((Span::new(outer.span().start, inner.span().start), prefix));
        self.edits.push((Span::new(inner.span().end, outer.span().end), suffix));
        self.visit_expression(inner);
    }
}

impl<'a> Visit<'a> for RewriteFinder<'a> {
    fn visit_class(&mut self, class: &Class<'a>) {
        self.class_names.insert(class.id.as_ref().map_or("anonymous", |id| id.name.as_str()));
        walk::walk_class(self, class);
    }

    /// Format 1 escapes `</script` in tagged templates too.
    fn visit_template_element(&mut self, element: &TemplateElement<'a>) {
        self.edits.push((element.span, element.span.source_text(self.code).replace(r"<\/", "</")));
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        let code = self.code;
        let get_text = |expression: &Expression| expression.span().source_text(code);
        match expression.without_parentheses() {
            Expression::ConditionalExpression(conditional)
                if get_text(&conditional.test) == format!("this[{BASE_MIGRATION_PROPERTY:?}]") =>
            {
                let branch = if self.keeps_base_calls { &conditional.consequent } else { &conditional.alternate };
                self.replace_surroundings(expression, branch, Default::default());
            }
            inner if get_text(inner) == "void 0" => self.edits.push((expression.span(), "undefined".into())),
            // Format 1 has `E[E["name"] = value] = "name"` for `typeof (E["name"] = value) === "string" || (E[E["name"]] = "name")`.
            Expression::LogicalExpression(logical)
                if let Expression::BinaryExpression(test) = &logical.left
                    && let Expression::UnaryExpression(unary) = &test.left
                    && let Expression::AssignmentExpression(reverse) = logical.right.without_parentheses()
                    && let AssignmentTarget::ComputedMemberExpression(member) = &reverse.left
                    && let (object, name) = (get_text(&member.object), get_text(&reverse.right))
                    && get_text(&member.expression) == format!("{object}[{name}]") =>
            {
                let surroundings = [format!("{object}["), format!("] = {name}")];
                self.replace_surroundings(expression, unary.argument.without_parentheses(), surroundings);
            }
            // Format 3 assigns `(0, function)` to a variable in parentheses.
            Expression::SequenceExpression(sequence)
                if let [first, function] = &sequence.expressions[..]
                    && first.is_number_0()
                    && function.is_anonymous_function_definition() =>
            {
                self.replace_surroundings(expression, function, Default::default());
            }
            _ => walk::walk_expression(self, expression),
        }
    }
}

/// Format 1 has `this["#C.x"]` for `this.#x`, and `"#C.x"` for `#x`.
fn restore_private_names(code: &str, class_name: &str) -> String {
    let (prefix, mut restored, mut rest) = (format!("\"#{class_name}."), String::new(), code);
    while let Some((before, suffix)) = rest.split_once(&prefix)
        && let Some((name, after)) = suffix.split_once('"')
    {
        let access = before.strip_suffix('[').zip(after.strip_prefix(']'));
        restored += &access.map_or_else(
            || format!("{before}#{name}"),
            |(object, _)| format!("{}.#{name}", object.trim_end_matches('.')),
        );
        rest = access.map_or(after, |(_, after)| after);
    }
    restored + rest
}
