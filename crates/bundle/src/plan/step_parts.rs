//! Finds a statement of a finished step that a `migrate` would run again, although its condition or its step was edited.

use oxc::{
    ast::ast::*,
    span::{GetSpan, Span},
};

use super::{
    migrate_methods::BodyScanner,
    version_conditions::{VersionCondition, ends_with_exit},
};

/// A statement of a function that receives `fromVersion`. One with a test of `fromVersion` is split into those within it.
pub(super) struct StepPart {
    /// The text of its innermost expression statements. It is not empty.
    effects: Vec<String>,
    /// See [`BodyScanner::list_inputs`].
    inputs: Vec<String>,
    /// Whether it is one call of a function, or of a method of `this` or of a variable. Different steps can share that.
    is_helper_call: bool,
    uses_from_version: bool,
    context: PartContext,
}

#[derive(Clone)]
struct PartContext {
    /// The text of the tests of `fromVersion` that control has passed.
    tests: String,
    condition: VersionCondition,
    /// Whether `condition` covers each use of `fromVersion` in those tests.
    is_exact: bool,
}

impl StepPart {
    fn can_run(&self, from_version: u32) -> bool {
        self.context.condition.can_yield(true, from_version)
    }

    /// Returns its effects without the calls of `console`, and their inputs. It is empty if it has no other effect.
    fn list_signature(&self) -> Vec<&String> {
        let effects = Vec::from_iter(self.effects.iter().filter(|effect| !effect.starts_with("console.")));
        if effects.is_empty() { effects } else { effects.into_iter().chain(&self.inputs).collect() }
    }
}

/// Returns whether `parts` would run, for `from_version`, all effects of a part that those objects have already run, with
/// the same inputs. A call of a helper counts only if the rest of its step would run again too.
///
/// `active_parts` are those of the active deploy. If `is_hotfix`, the objects have yet to run that deploy's step. Otherwise
/// a higher version without a new effect or `changes_fields` can only ask for the same statements again.
pub(super) fn repeats_step(
    active_parts: &[StepPart],
    parts: &[StepPart],
    from_version: u32,
    is_hotfix: bool,
    changes_fields: bool,
) -> bool {
    let Some(previous_version) = from_version.checked_sub(1).filter(|&version| version > 0) else { return false };
    // An unchanged test that cannot be evaluated, such as one with a named constant, stays that of its finished step.
    let (running_parts, idle_parts): (Vec<_>, Vec<_>) = parts.iter().partition(|part| {
        let is_unchanged =
            |other: &StepPart| other.context.tests == part.context.tests && other.effects == part.effects;
        part.can_run(from_version) && ((part.context.is_exact && !is_hotfix) || !active_parts.iter().any(is_unchanged))
    });
    let effects = Vec::from_iter(running_parts.iter().flat_map(|part| &part.effects));
    let is_new = |effect: &&String| active_parts.iter().all(|part| !part.effects.contains(effect));
    let running_texts = Vec::from_iter(running_parts.iter().flat_map(|part| part.list_signature()));
    let is_repeated = |part: &StepPart| {
        let is_previous_step = !is_hotfix && part.can_run(previous_version);
        // The running copy of a part that stays under its own condition is a new step. That of an older copy is not enough.
        let is_kept = idle_parts.iter().any(|other| {
            other.effects == part.effects
                && other.context.condition.find_max_bound() >= part.context.condition.find_max_bound()
                && (other.can_run(previous_version) || !part.can_run(previous_version))
        });
        (is_previous_step || !part.can_run(from_version))
            && !part.uses_from_version
            && !is_kept
            && part.list_signature().iter().all(|text| running_texts.contains(text))
    };
    let writing_parts = Vec::from_iter(active_parts.iter().filter(|part| !part.list_signature().is_empty()));
    let is_step_repeated = |part: &StepPart| {
        let mut step = writing_parts.iter().filter(|other| other.context.tests.starts_with(&part.context.tests));
        step.all(|other| is_repeated(other))
    };
    (is_hotfix || changes_fields || effects.iter().any(is_new))
        && writing_parts.iter().any(|part| is_repeated(part) && (!part.is_helper_call || is_step_repeated(part)))
}

pub(super) struct PartCollector<'b> {
    pub code: &'b str,
    /// It has visited the whole function.
    pub scanner: &'b BodyScanner<'b>,
    /// The class of the object, and its ancestors.
    pub lineage: &'b [&'b str],
    /// The code of the initializer of the class's `static version`.
    pub version_initializer: Option<&'b str>,
}

impl PartCollector<'_> {
    /// Unless `is_migrate`, it omits the parts without a test of `fromVersion`, which are ordinary code.
    pub fn list_parts(&self, statements: &[Statement], is_migrate: bool) -> Vec<StepPart> {
        let context = PartContext { tests: String::new(), condition: VersionCondition::Unknown, is_exact: true };
        let mut parts = self.read_statements(statements, context);
        parts.retain(|part| is_migrate || part.context.condition.count_comparisons() > 0);
        parts
    }

    fn read_statements(&self, statements: &[Statement], mut context: PartContext) -> Vec<StepPart> {
        let mut parts = Vec::new();
        for statement in statements.iter().filter(|statement| !statement.is_declaration()) {
            parts.extend(self.read_statement(statement, &mut context));
        }
        parts
    }

    /// Changes `context` to that of the next statement.
    fn read_statement(&self, statement: &Statement, context: &mut PartContext) -> Vec<StepPart> {
        let read_body = |body, context: &PartContext| self.read_statements(std::slice::from_ref(body), context.clone());
        let uses_from_version = self.scanner.uses_parameter(statement.span());
        let parts = match statement {
            Statement::BlockStatement(block) => self.read_statements(&block.body, context.clone()),
            Statement::IfStatement(branch) if uses_from_version => {
                let [when_true, when_false] = [true, false].map(|result| self.add_test(context, &branch.test, result));
                let mut parts = read_body(&branch.consequent, &when_true);
                parts.extend(branch.alternate.iter().flat_map(|body| read_body(body, &when_false)));
                if ends_with_exit(std::slice::from_ref(&branch.consequent)) {
                    *context = when_false;
                } else if ends_with_exit(branch.alternate.as_slice()) {
                    *context = when_true;
                }
                return parts;
            }
            Statement::SwitchStatement(switch) if uses_from_version => {
                let read_case = |(index, case): (usize, &SwitchCase)| {
                    self.read_statements(&case.consequent, self.add_case(context, switch, index))
                };
                switch.cases.iter().enumerate().flat_map(read_case).collect()
            }
            Statement::TryStatement(attempt) if uses_from_version => {
                self.read_statements(&attempt.block.body, context.clone())
            }
            _ if uses_from_version && let Some(body) = get_loop_body(statement) => {
                // The other statements serve every step, such as the one that stores an entry.
                let mut parts = read_body(body, context);
                parts.retain(|part| part.context.tests != context.tests);
                parts
            }
            _ => {
                let effects = self.scanner.list_effects(self.code, statement);
                let inputs = self.scanner.list_inputs(self.code, statement.span());
                let is_helper_call = is_helper_call(statement);
                let part = StepPart { effects, inputs, is_helper_call, uses_from_version, context: context.clone() };
                Vec::from_iter(Some(part).filter(|part| !part.effects.is_empty()))
            }
        };
        context.is_exact &= !(uses_from_version && self.scanner.has_return(statement.span()));
        parts
    }

    /// Returns the context in which `test` has had the value `result`.
    fn add_test(&self, context: &PartContext, test: &Expression, result: bool) -> PartContext {
        let use_count = self.scanner.count_parameter_uses(test.span());
        if use_count == 0 {
            return context.clone();
        }
        let is_version = |operand: &Expression| self.is_class_version(operand);
        let condition = VersionCondition::from_test(test, self.scanner.parameter_name, &is_version);
        let is_exact = condition.count_comparisons() == use_count;
        let condition = if result { condition } else { VersionCondition::Not(condition.into()) };
        self.extend_context(context, (&[test.span()], result), condition, is_exact)
    }

    fn add_case(&self, context: &PartContext, switch: &SwitchStatement, index: usize) -> PartContext {
        if !self.scanner.uses_parameter(switch.discriminant.span()) {
            return context.clone();
        }
        let condition = VersionCondition::from_case(switch, index, self.scanner.parameter_name);
        let is_exact = !condition.can_yield(true, u32::MAX);
        let label = switch.cases[index].test.as_ref().map(GetSpan::span);
        let spans = Vec::from_iter([switch.discriminant.span()].into_iter().chain(label));
        self.extend_context(context, (&spans, true), condition, is_exact)
    }

    fn extend_context(
        &self,
        context: &PartContext,
        (spans, result): (&[Span], bool),
        condition: VersionCondition,
        is_exact: bool,
    ) -> PartContext {
        PartContext {
            tests: format!("{}{}={result};", context.tests, self.scanner.read_text(self.code, spans)),
            condition: context.condition.clone().and(condition),
            is_exact: context.is_exact && is_exact,
        }
    }

    /// Returns whether `operand` rises with the version of the class.
    fn is_class_version(&self, operand: &Expression) -> bool {
        let text = operand.span().source_text(self.code);
        let owner = text.strip_suffix(".version");
        Some(text) == self.version_initializer
            || owner.is_some_and(|owner| owner == "this.constructor" || self.lineage.contains(&owner))
    }
}

fn is_helper_call(statement: &Statement) -> bool {
    let value = match statement {
        Statement::ExpressionStatement(statement) => Some(&statement.expression),
        Statement::ReturnStatement(exit) => exit.argument.as_ref(),
        _ => None,
    };
    let value = if let Some(Expression::AwaitExpression(wait)) = value { Some(&wait.argument) } else { value };
    let Some(Expression::CallExpression(call)) = value else { return false };
    let receiver = call.callee.as_member_expression().map_or(&call.callee, MemberExpression::object);
    let has_callback = call.arguments.iter().filter_map(Argument::as_expression).any(Expression::is_function);
    matches!(receiver, Expression::ThisExpression(_) | Expression::Identifier(_)) && !has_callback
}

pub(super) fn get_loop_body<'a, 'b>(statement: &'b Statement<'a>) -> Option<&'b Statement<'a>> {
    match statement {
        Statement::ForStatement(repetition) => Some(&repetition.body),
        Statement::ForInStatement(repetition) => Some(&repetition.body),
        Statement::ForOfStatement(repetition) => Some(&repetition.body),
        Statement::WhileStatement(repetition) => Some(&repetition.body),
        _ => None,
    }
}
