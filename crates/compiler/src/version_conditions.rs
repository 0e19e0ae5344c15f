//! Evaluates the conditions on `fromVersion` in a `migrate`, to find the code that one version can reach.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::{GetSpan, Span},
};

use crate::name_uses::Code;

/// A condition or a simple statement. A loop or a `try` is one.
pub(crate) struct ReachableCode<'a> {
    pub code: Code<'a>,
    /// Whether it runs whatever the data.
    pub is_unconditional: bool,
    /// The conditions on the data and the jumps that can skip it, or a part of it.
    pub control_spans: Vec<Span>,
}

/// The control flow of a `migrate` for the versions up to `last_version`.
#[derive(Default)]
pub(crate) struct VersionFlow<'a> {
    pub last_version: u32,
    pub reachable_code: Vec<ReachableCode<'a>>,
    pub unreachable_spans: Vec<Span>,
    /// Whether the parameter has an effect that was not evaluated, so that `unreachable_spans` is unreliable.
    pub has_unevaluated_condition: bool,
}

/// Follows `body` with `parameter` set to `version`. The calls at `ignored_calls` do not run.
pub(crate) fn evaluate_flow<'a>(
    body: &FunctionBody<'a>,
    parameter: &str,
    version: u32,
    ignored_calls: &[Span],
) -> VersionFlow<'a> {
    let flow = VersionFlow { last_version: u32::MAX, ..VersionFlow::default() };
    let mut evaluator = Evaluator {
        parameter,
        version,
        ignored_calls,
        flow,
        is_reachable: true,
        condition_spans: Vec::new(),
        return_spans: Vec::new(),
        break_spans: Vec::new(),
        branch_spans: Vec::new(),
        has_conditional_jump: false,
        has_break: false,
        jumps: Jumps::Followed,
    };
    evaluator.visit_statements(&body.statements);
    evaluator.flow
}

/// How a `return`, `break` or `continue` is treated.
#[derive(Clone, Copy, PartialEq)]
enum Jumps {
    Followed,
    /// Within a loop, a `try` or a function.
    Ignored,
    /// Within one of those, and under a condition on the version.
    Unevaluated,
}

struct Evaluator<'a, 'b> {
    parameter: &'b str,
    version: u32,
    ignored_calls: &'b [Span],
    flow: VersionFlow<'a>,
    is_reachable: bool,
    /// The conditions on the data that enclose the current statement.
    condition_spans: Vec<Span>,
    /// The preceding statements that may return.
    return_spans: Vec<Span>,
    /// The preceding `break` statements of each enclosing `switch` on the version.
    break_spans: Vec<Span>,
    /// The preceding `if` statements of which the version reaches a branch.
    branch_spans: Vec<Span>,
    /// Whether a condition on the data may have skipped the remaining statements.
    has_conditional_jump: bool,
    /// Whether a `break` of the innermost `switch` is reachable.
    has_break: bool,
    jumps: Jumps,
}

fn get_number(expression: &Expression) -> Option<f64> {
    if let Expression::NumericLiteral(literal) = expression.get_inner_expression() { Some(literal.value) } else { None }
}

impl<'a> Evaluator<'a, '_> {
    fn add_code(&mut self, code: Code<'a>) {
        if self.jumps == Jumps::Followed {
            self.flow.reachable_code.push(ReachableCode {
                code,
                is_unconditional: !self.is_conditional() && !self.has_conditional_jump,
                control_spans: [&*self.condition_spans, &self.return_spans, &self.break_spans].concat(),
            });
        }
    }

    fn is_conditional(&self) -> bool {
        !self.condition_spans.is_empty()
    }

    /// Records `jump` for the code that it can skip.
    fn add_jump(&mut self, jump: &Statement) {
        let skips_nested_step = self.jumps == Jumps::Unevaluated && self.is_conditional();
        let container = self.flow.reachable_code.last_mut();
        let Some(container) = container.filter(|last| last.code.span().contains_inclusive(jump.span())) else { return };
        container.control_spans.extend(skips_nested_step.then(|| jump.span()));
        match jump {
            Statement::ReturnStatement(_) => self.return_spans.push(container.code.span()),
            _ if self.jumps == Jumps::Followed => self.break_spans.push(jump.span()),
            _ => {}
        }
    }

    /// Returns the version minus `limit`, and ends the range of versions where the sign of that changes.
    fn subtract_limit(&mut self, limit: f64) -> f64 {
        let difference = f64::from(self.version) - limit;
        if difference <= 0.0 {
            self.flow.last_version = self.flow.last_version.min(self.version.max((limit.ceil() - 1.0) as u32));
        }
        difference
    }

    fn evaluate_comparison(&mut self, comparison: &BinaryExpression) -> Option<bool> {
        let difference = match (&comparison.left, &comparison.right) {
            (left, right) if left.is_specific_id(self.parameter) => self.subtract_limit(get_number(right)?),
            (left, right) if right.is_specific_id(self.parameter) => -self.subtract_limit(get_number(left)?),
            _ => return None,
        };
        match comparison.operator.as_str() {
            "<" => Some(difference < 0.0),
            "<=" => Some(difference <= 0.0),
            ">" => Some(difference > 0.0),
            ">=" => Some(difference >= 0.0),
            "==" | "===" => Some(difference == 0.0),
            "!=" | "!==" => Some(difference != 0.0),
            _ => None,
        }
    }

    /// Returns `None` if the version alone does not decide `condition`.
    fn evaluate_condition(&mut self, condition: &Expression<'a>) -> Option<bool> {
        let result = match condition.get_inner_expression() {
            Expression::BinaryExpression(comparison) => self.evaluate_comparison(comparison),
            Expression::UnaryExpression(unary) if unary.operator.is_not() => {
                return self.evaluate_condition(&unary.argument).map(|result| !result);
            }
            Expression::LogicalExpression(logical) if !logical.operator.is_coalesce() => {
                let (decisive, left) = (Some(logical.operator.is_or()), self.evaluate_condition(&logical.left));
                if left == decisive {
                    self.flow.unreachable_spans.push(logical.right.span());
                    return left;
                }
                let right = self.evaluate_condition(&logical.right);
                return right.filter(|_| left.is_some() || right == decisive);
            }
            _ => None,
        };
        if result.is_none() {
            self.visit_expression(condition);
        }
        result
    }

    fn follow_if(&mut self, statement: &IfStatement<'a>) {
        self.add_code(Code::Expression(self.alloc(&statement.test)));
        let (result, outer_jumps) = (self.evaluate_condition(&statement.test), self.jumps);
        if result.is_some() && outer_jumps == Jumps::Ignored {
            self.jumps = Jumps::Unevaluated;
        }
        self.branch_spans.extend((result != Some(false) || statement.alternate.is_some()).then_some(statement.span));
        let condition_count = self.condition_spans.len();
        self.condition_spans.extend(result.is_none().then(|| statement.test.span()));
        self.is_reachable = result != Some(false);
        self.visit_statement(&statement.consequent);
        let completes = std::mem::replace(&mut self.is_reachable, result != Some(true));
        statement.alternate.iter().for_each(|alternate| self.visit_statement(alternate));
        self.is_reachable |= completes;
        self.jumps = outer_jumps;
        self.condition_spans.truncate(condition_count);
    }

    fn is_version_switch(&self, statement: &SwitchStatement) -> bool {
        statement.discriminant.is_specific_id(self.parameter)
            && statement.cases.iter().flat_map(|case| &case.test).all(|test| get_number(test).is_some())
    }

    fn follow_switch(&mut self, cases: &[SwitchCase<'a>]) {
        let limits: Vec<_> = cases.iter().map(|case| case.test.as_ref().and_then(get_number)).collect();
        let first_index =
            (limits.iter().position(|limit| limit.is_some_and(|limit| self.subtract_limit(limit) == 0.0)))
                .or_else(|| limits.iter().position(Option::is_none));
        let (had_break, break_count) = (std::mem::take(&mut self.has_break), self.break_spans.len());
        self.is_reachable = false;
        for (index, case) in cases.iter().enumerate() {
            self.is_reachable |= first_index == Some(index);
            self.visit_statements(&case.consequent);
        }
        self.is_reachable |= std::mem::replace(&mut self.has_break, had_break) || first_index.is_none();
        self.break_spans.truncate(break_count);
    }

    fn ignore_jumps(&mut self, visit: impl FnOnce(&mut Self)) {
        let outer_jumps = self.jumps;
        if outer_jumps == Jumps::Followed {
            self.jumps = Jumps::Ignored;
        }
        visit(self);
        self.jumps = outer_jumps;
    }
}

impl<'a> Visit<'a> for Evaluator<'a, '_> {
    fn visit_statement(&mut self, statement: &Statement<'a>) {
        match statement {
            // It is hoisted.
            Statement::FunctionDeclaration(_) => walk::walk_statement(self, statement),
            _ if !self.is_reachable => self.flow.unreachable_spans.push(statement.span()),
            Statement::BlockStatement(block) => self.visit_statements(&block.body),
            Statement::IfStatement(statement) => self.follow_if(statement),
            Statement::SwitchStatement(switch) if self.jumps == Jumps::Followed && self.is_version_switch(switch) => {
                self.follow_switch(&switch.cases)
            }
            Statement::ReturnStatement(_) | Statement::BreakStatement(_) | Statement::ContinueStatement(_) => {
                self.add_code(Code::Statement(self.alloc(statement)));
                walk::walk_statement(self, statement);
                self.add_jump(statement);
                self.has_conditional_jump |= match self.jumps {
                    Jumps::Followed => self.is_conditional(),
                    _ => matches!(statement, Statement::ReturnStatement(_)),
                };
                self.flow.has_unevaluated_condition |= self.jumps == Jumps::Unevaluated;
                if self.jumps == Jumps::Followed {
                    self.has_break |= matches!(statement, Statement::BreakStatement(_));
                    self.is_reachable = false;
                }
            }
            _ => {
                self.add_code(Code::Statement(self.alloc(statement)));
                self.ignore_jumps(|evaluator| walk::walk_statement(evaluator, statement))
            }
        }
    }

    fn visit_function_body(&mut self, body: &FunctionBody<'a>) {
        let outer = (std::mem::replace(&mut self.is_reachable, true), self.has_conditional_jump);
        let return_count = self.return_spans.len();
        self.ignore_jumps(|evaluator| walk::walk_function_body(evaluator, body));
        self.return_spans.truncate(return_count);
        (self.is_reachable, self.has_conditional_jump) = outer;
    }

    fn visit_try_statement(&mut self, statement: &TryStatement<'a>) {
        walk::walk_try_statement(self, statement);
        let container = self.flow.reachable_code.last_mut().filter(|_| statement.handler.is_some());
        let Some(container) = container.filter(|last| last.code.span().contains_inclusive(statement.span)) else {
            return;
        };
        // A caught exception in one branch skips those that follow it in the block.
        let branches = self.branch_spans.iter().filter(|span| statement.block.span.contains_inclusive(**span));
        let has_successor = |span: &&Span| branches.clone().any(|other| other.start >= span.end);
        container.control_spans.extend(branches.clone().filter(has_successor));
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if !self.ignored_calls.contains(&call.span) {
            walk::walk_call_expression(self, call);
        }
    }

    fn visit_binding_identifier(&mut self, identifier: &BindingIdentifier<'a>) {
        self.flow.has_unevaluated_condition |= identifier.name.as_str() == self.parameter;
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.flow.has_unevaluated_condition |= [self.parameter, "arguments"].contains(&identifier.name.as_str());
    }
}
