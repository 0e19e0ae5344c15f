//! Finds the statements of a `migrate` that cannot run for a value of `fromVersion`.

use oxc::ast::ast::*;

#[derive(Clone)]
pub(super) enum VersionCondition {
    /// It can be true or false for every version.
    Unknown,
    /// `fromVersion` is the left operand.
    Comparison(BinaryOperator, f64),
    /// A comparison with the class's own version, which has this result whenever that version rises by 1.
    Relative(bool),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

impl VersionCondition {
    /// Returns the condition under which `statement` runs a step. One that only returns or throws is no step.
    pub fn from_statement(statement: &Statement, parameter_name: &str) -> Self {
        let Statement::IfStatement(branch) = statement else { return Self::Unknown };
        match list_statements(&branch.consequent) {
            [Statement::ThrowStatement(_)] => return Self::Unknown,
            [Statement::ReturnStatement(exit)] if exit.argument.is_none() => return Self::Unknown,
            _ => {}
        }
        let alternate = branch.alternate.iter().map(|alternate| Self::from_statement(alternate, parameter_name));
        Self::Any(alternate.chain([Self::from_test(&branch.test, parameter_name, &|_| false)]).collect())
    }

    /// Returns the condition under which the case at `index` is entered, or one from which control can fall through to it.
    pub fn from_case(switch: &SwitchStatement, index: usize, parameter_name: &str) -> Self {
        let last_exit = switch.cases[..index].iter().rposition(|case| ends_with_exit(&case.consequent));
        let conditions =
            switch.cases[last_exit.map_or(0, |index| index + 1)..=index].iter().map(|case| match &case.test {
                Some(Expression::NumericLiteral(label)) if switch.discriminant.is_specific_id(parameter_name) => {
                    Self::Comparison(BinaryOperator::StrictEquality, label.value)
                }
                _ => Self::Unknown,
            });
        Self::Any(conditions.collect())
    }

    /// Returns the condition under which control passes `statement`, if that is `if (TEST) return;`.
    pub fn from_early_return(statement: &Statement, parameter_name: &str) -> Self {
        let Statement::IfStatement(branch) = statement else { return Self::Unknown };
        match list_statements(&branch.consequent).last() {
            Some(Statement::ReturnStatement(_)) => {
                Self::Not(Self::from_test(&branch.test, parameter_name, &|_| false).into())
            }
            _ => Self::Unknown,
        }
    }

    /// `is_version` identifies the expressions whose value is the class's own version.
    pub fn from_test(test: &Expression, parameter_name: &str, is_version: &dyn Fn(&Expression) -> bool) -> Self {
        let read_operand = |operand| Self::from_test(operand, parameter_name, is_version);
        match test.without_parentheses() {
            Expression::UnaryExpression(unary) if unary.operator.is_not() => {
                Self::Not(read_operand(&unary.argument).into())
            }
            Expression::LogicalExpression(logical) if !logical.operator.is_coalesce() => {
                let operands = vec![read_operand(&logical.left), read_operand(&logical.right)];
                if logical.operator.is_and() { Self::All(operands) } else { Self::Any(operands) }
            }
            Expression::BinaryExpression(binary) => {
                let (operator, bound) = if binary.left.is_specific_id(parameter_name) {
                    (binary.operator, &binary.right)
                } else if binary.right.is_specific_id(parameter_name) {
                    (binary.operator.compare_inverse_operator().unwrap_or(binary.operator), &binary.left)
                } else {
                    return Self::Unknown;
                };
                // The version rises from 0 to 1 here.
                let compare_with = |offset: f64| Self::Comparison(operator, 1.0 - offset).can_yield(true, 0);
                match bound.without_parentheses() {
                    Expression::NumericLiteral(number) => Self::Comparison(operator, number.value),
                    bound if is_version(bound) => Self::Relative(compare_with(0.0)),
                    Expression::BinaryExpression(difference)
                        if difference.operator == BinaryOperator::Subtraction
                            && is_version(&difference.left)
                            && let Expression::NumericLiteral(offset) = &difference.right =>
                    {
                        Self::Relative(compare_with(offset.value))
                    }
                    _ => Self::Unknown,
                }
            }
            _ => Self::Unknown,
        }
    }

    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (condition, Self::Unknown) | (Self::Unknown, condition) => condition,
            (left, right) => Self::All(vec![left, right]),
        }
    }

    pub fn count_comparisons(&self) -> usize {
        match self {
            Self::Unknown => 0,
            Self::Comparison(..) | Self::Relative(_) => 1,
            Self::Not(operand) => operand.count_comparisons(),
            Self::All(operands) | Self::Any(operands) => operands.iter().map(Self::count_comparisons).sum(),
        }
    }

    /// Returns the greatest number with which it compares `fromVersion`.
    pub fn find_max_bound(&self) -> Option<f64> {
        match self {
            Self::Unknown | Self::Relative(_) => None,
            &Self::Comparison(_, number) => Some(number),
            Self::Not(operand) => operand.find_max_bound(),
            Self::All(operands) | Self::Any(operands) => {
                operands.iter().filter_map(Self::find_max_bound).reduce(f64::max)
            }
        }
    }

    /// Returns whether it can have the value `result` for `from_version`.
    pub fn can_yield(&self, result: bool, from_version: u32) -> bool {
        let can_yield = |operand: &Self| operand.can_yield(result, from_version);
        match (self, result) {
            (Self::Unknown, _) => true,
            (&Self::Relative(value), _) => value == result,
            (Self::Not(operand), _) => operand.can_yield(!result, from_version),
            (Self::All(operands), true) | (Self::Any(operands), false) => operands.iter().all(can_yield),
            (Self::All(operands) | Self::Any(operands), _) => operands.iter().any(can_yield),
            (&Self::Comparison(operator, number), _) => {
                let version = f64::from(from_version);
                result
                    == match operator {
                        BinaryOperator::LessThan => version < number,
                        BinaryOperator::LessEqualThan => version <= number,
                        BinaryOperator::GreaterThan => version > number,
                        BinaryOperator::GreaterEqualThan => version >= number,
                        BinaryOperator::Equality | BinaryOperator::StrictEquality => version == number,
                        BinaryOperator::Inequality | BinaryOperator::StrictInequality => version != number,
                        _ => result,
                    }
            }
        }
    }
}

/// Returns whether control cannot pass the last of `statements`.
pub(super) fn ends_with_exit(statements: &[Statement]) -> bool {
    use Statement::*;
    let last = statements.last().and_then(|last| list_statements(last).last());
    matches!(last, Some(ReturnStatement(_) | ThrowStatement(_) | BreakStatement(_) | ContinueStatement(_)))
}

fn list_statements<'a, 'b>(body: &'b Statement<'a>) -> &'b [Statement<'a>] {
    match body {
        Statement::BlockStatement(block) => &block.body,
        _ => std::slice::from_ref(body),
    }
}
