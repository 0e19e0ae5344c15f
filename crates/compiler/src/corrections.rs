//! Corrects the output of oxc where its meaning differs from the source.

use oxc::{
    allocator::{Allocator, CloneIn, TakeIn},
    ast::ast::*,
    ast_visit::{Visit, VisitMut, walk, walk_mut},
    span::Span,
};

use crate::syntax::instantiate_template;

/// Stands for `</` in a tagged template. The code generator escapes `</script` for HTML, which changes the raw text.
const CLOSING_TAG_PLACEHOLDER: &str = "\u{fdd0}closing tag\u{fdd0}";

pub(crate) fn list_enum_members(program: &Program) -> Vec<Span> {
    struct Finder(Vec<Span>);
    impl<'a> Visit<'a> for Finder {
        fn visit_ts_enum_member(&mut self, member: &TSEnumMember<'a>) {
            self.0.push(member.span);
            walk::walk_ts_enum_member(self, member);
        }
    }

    let mut finder = Finder(Vec::new());
    finder.visit_program(program);
    finder.0
}

/// Runs between the transformer and the code generator.
pub(crate) fn correct_program<'a>(allocator: &'a Allocator, program: &mut Program<'a>, enum_members: Vec<Span>) {
    Corrector { allocator, enum_members }.visit_program(program);
}

pub(crate) fn correct_code(code: &str) -> String {
    code.replace(CLOSING_TAG_PLACEHOLDER, "</")
}

struct Corrector<'a> {
    allocator: &'a Allocator,
    /// In ascending order.
    enum_members: Vec<Span>,
}

impl<'a> VisitMut<'a> for Corrector<'a> {
    /// A string member of an enum has no reverse mapping, but the transformer emits `E[E["name"] = value] = "name"`
    /// for every value that it cannot compute.
    fn visit_expression_statement(&mut self, statement: &mut ExpressionStatement<'a>) {
        walk_mut::walk_expression_statement(self, statement);
        if self.enum_members.binary_search(&statement.span).is_ok()
            && let Expression::AssignmentExpression(reverse) = &statement.expression
            && let AssignmentTarget::ComputedMemberExpression(member) = &reverse.left
            && let Expression::AssignmentExpression(forward) = &member.expression
            && !forward.right.is_literal()
        {
            let (object, name) = (&member.object, &reverse.right);
            let operands =
                [&member.expression, object, object, name, name].map(|operand| operand.clone_in(self.allocator));
            statement.expression =
                instantiate_template(self.allocator, "typeof $ === 'string' || ($[$[$]] = $)", operands);
        }
    }

    /// `(variable) = function () {}` does not name the function, but the parser drops the parentheses.
    fn visit_assignment_expression(&mut self, assignment: &mut AssignmentExpression<'a>) {
        walk_mut::walk_assignment_expression(self, assignment);
        if let AssignmentTarget::AssignmentTargetIdentifier(variable) = &assignment.left
            && !assignment.span.is_empty()
            && assignment.span.start < variable.span.start
            && assignment.right.is_anonymous_function_definition()
        {
            assignment.right =
                instantiate_template(self.allocator, "0, $", [assignment.right.take_in(&self.allocator)]);
        }
    }

    fn visit_tagged_template_expression(&mut self, template: &mut TaggedTemplateExpression<'a>) {
        for element in &mut template.quasi.quasis {
            element.value.raw =
                self.allocator.alloc_str(&element.value.raw.replace("</", CLOSING_TAG_PLACEHOLDER)).into();
        }
        walk_mut::walk_tagged_template_expression(self, template);
    }
}
