//! Refuses `total += await ...` on a variable that concurrent callbacks share.
//!
//! The engine detects races on persistent state. It does not watch local variables, in which libraries coordinate
//! concurrent code on purpose. This form is never such coordination: each callback overwrites the others' results.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    semantic::ScopeFlags,
    span::{GetSpan, Span},
};

use crate::{diagnostics::Report, graph::SourceModule};

/// The methods that call a callback again without awaiting it.
const ITERATION_METHODS: [&str; 5] = ["flatMap", "forEach", "from", "map", "mapValues"];
const HELP: &str = "Await the value in a statement of its own, and update the variable after that.";

pub(crate) fn check_module(module: &SourceModule, report: &mut Report) {
    if !module.file.is_in_package() {
        UpdateChecker { module, report, callback: None }.visit_program(module.program);
    }
}

struct UpdateChecker<'a, 'b> {
    module: &'b SourceModule<'a>,
    report: &'b mut Report,
    /// The arguments of the innermost call of an iteration method.
    callback: Option<Span>,
}

impl UpdateChecker<'_, '_> {
    /// `target` is the span of what is written, in the code that `visit` visits. `is_compound` says that it is also read.
    fn check_update(&mut self, target: Span, is_compound: bool, visit: impl FnOnce(&mut OperandFinder)) {
        let Some(callback) = self.callback else { return };
        let mut finder =
            OperandFinder { module: self.module, target, declaration: None, first_read: None, last_await: None };
        visit(&mut finder);
        let first_read = if is_compound { Some(target) } else { finder.first_read };
        if finder.declaration.is_some_and(|declaration| !callback.contains_inclusive(declaration))
            && first_read.zip(finder.last_await).is_some_and(|(read, awaiting)| read.end <= awaiting.start)
        {
            let name = target.source_text(self.module.file.text);
            let message =
                format!("concurrent callbacks lose updates of `{name}`, because each reads it before `await`");
            self.report.add_error(&self.module.file, target, message, HELP);
        }
    }
}

impl<'a> Visit<'a> for UpdateChecker<'a, '_> {
    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        if !assignment.operator.is_logical() {
            let is_compound = assignment.operator != AssignmentOperator::Assign;
            self.check_update(assignment.left.span(), is_compound, |finder| {
                finder.visit_assignment_expression(assignment)
            });
        }
        walk::walk_assignment_expression(self, assignment);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        let outer_callback = self.callback;
        self.visit_expression(&call.callee);
        if let Expression::StaticMemberExpression(member) = call.callee.get_inner_expression() {
            if ITERATION_METHODS.contains(&member.property.name.as_str()) {
                self.callback = Some(Span::new(member.span.end, call.span.end));
            } else if member.property.name == "set" {
                self.check_update(member.object.span(), false, |finder| finder.visit_call_expression(call));
            }
        }
        self.visit_arguments(&call.arguments);
        self.callback = outer_callback;
    }
}

struct OperandFinder<'a, 'b> {
    module: &'b SourceModule<'a>,
    target: Span,
    /// Of the variable with which `target` starts.
    declaration: Option<Span>,
    /// The first later expression with the text of `target`, outside the operands of `await`.
    first_read: Option<Span>,
    last_await: Option<Span>,
}

impl<'a> Visit<'a> for OperandFinder<'_, '_> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        if identifier.span.start == self.target.start {
            let scoping = &self.module.scoping;
            let symbol = identifier.reference_id.get().and_then(|id| scoping.get_reference(id).symbol_id());
            self.declaration = symbol.map(|symbol| scoping.symbol_span(symbol));
        }
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        let (span, text) = (expression.span(), self.module.file.text);
        if span.start >= self.target.end && span.source_text(text) == self.target.source_text(text) {
            self.first_read.get_or_insert(span);
        }
        walk::walk_expression(self, expression);
    }

    fn visit_await_expression(&mut self, awaiting: &AwaitExpression<'a>) {
        self.last_await = Some(awaiting.span);
    }

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_arrow_function_expression(&mut self, _: &ArrowFunctionExpression<'a>) {}
}

#[cfg(test)]
mod tests {
    use crate::compile_sources;

    #[test]
    fn only_an_update_of_a_shared_variable_across_await_is_refused() {
        for (statement, is_refused) in [
            ("total += await item.getPrice();", true),
            ("total = total + 2 * (await item.getPrice());", true),
            ("sums[key] = (sums[key] ?? 0) + (await item.getPrice());", true),
            ("map.set(key, (map.get(key) ?? 0) + (await item.getPrice()));", true),
            ("total = (await item.getPrice()) + total;", false),
            ("const price = await item.getPrice(); total += price;", false),
            ("let sum = 0; sum += await item.getPrice();", false),
            ("sums[key] = await item.getPrice(); total ??= await item.getPrice();", false),
            ("map.set(key, (await map.get(key)) + 1);", false),
        ] {
            let source = format!(
                "import {{ Persistent }} from 'vatline';
                 export default class Root extends Persistent {{
                   async run(items: any[], total: number, sums: any, map: any, key: string) {{
                     for (const item of items) total += await item.getPrice();
                     await Promise.all(items.map(async (item) => {{ {statement} }}));
                   }}
                 }}"
            );
            let error = compile_sources(&[("app.ts", &source)]).err().map(|error| error.to_string());
            assert_eq!(error.map(|error| error.contains("lose updates")), is_refused.then_some(true), "{statement}");
        }
    }
}
