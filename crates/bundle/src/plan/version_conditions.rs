//! Finds the statements of a `migrate` that cannot run for a value of `fromVersion`.

use oxc::ast::ast::*;

#[derive(Clone)]
pub(super) enum VersionCondition {
    /// It can be true or false for every version.
    Unknown,
    /// `fromVersion` is the left operand.
    Comparison(BinaryOperator, f64),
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
        Self::Any(alternate.chain([Self::from_test(&branch.test, parameter_name)]).collect())
    }

    /// Returns the condition under which the case at `index` is entered, or one from which control can fall through to it.
    pub fn from_case(switch: &SwitchStatement, index: usize, parameter_name: &str) -> Self {
        let conditions = switch.cases[..=index].iter().map(|case| match &case.test {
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
            Some(Statement::ReturnStatement(_)) => Self::Not(Self::from_test(&branch.test, parameter_name).into()),
            _ => Self::Unknown,
        }
    }

    fn from_test(test: &Expression, parameter_name: &str) -> Self {
        let read_operand = |operand| Self::from_test(operand, parameter_name);
        match test.without_parentheses() {
            Expression::UnaryExpression(unary) if unary.operator.is_not() => {
                Self::Not(read_operand(&unary.argument).into())
            }
            Expression::LogicalExpression(logical) if !logical.operator.is_coalesce() => {
                let operands = vec![read_operand(&logical.left), read_operand(&logical.right)];
                if logical.operator.is_and() { Self::All(operands) } else { Self::Any(operands) }
            }
            Expression::BinaryExpression(binary) => match (&binary.left, &binary.right) {
                (name, Expression::NumericLiteral(number)) if name.is_specific_id(parameter_name) => {
                    Self::Comparison(binary.operator, number.value)
                }
                (Expression::NumericLiteral(number), name) if name.is_specific_id(parameter_name) => Self::Comparison(
                    binary.operator.compare_inverse_operator().unwrap_or(binary.operator),
                    number.value,
                ),
                _ => Self::Unknown,
            },
            _ => Self::Unknown,
        }
    }

    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (condition, Self::Unknown) | (Self::Unknown, condition) => condition,
            (left, right) => Self::All(vec![left, right]),
        }
    }

    pub fn has_comparison(&self) -> bool {
        match self {
            Self::Unknown => false,
            Self::Comparison(..) => true,
            Self::Not(operand) => operand.has_comparison(),
            Self::All(operands) | Self::Any(operands) => operands.iter().any(Self::has_comparison),
        }
    }

    /// Returns whether it can have the value `result` for `from_version`.
    pub fn can_yield(&self, result: bool, from_version: u32) -> bool {
        let can_yield = |operand: &Self| operand.can_yield(result, from_version);
        match (self, result) {
            (Self::Unknown, _) => true,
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

fn list_statements<'a, 'b>(body: &'b Statement<'a>) -> &'b [Statement<'a>] {
    match body {
        Statement::BlockStatement(block) => &block.body,
        _ => std::slice::from_ref(body),
    }
}
