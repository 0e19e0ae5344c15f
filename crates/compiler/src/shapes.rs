//! Describes what the objects of a class store, so that a deploy can compare it with what earlier code stored.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{Bound, Content, Declaration, FieldOrigin, FieldShape, ValueType};

use crate::{
    classes::{
        ClassTable, PersistentClass, get_class_name, get_literal_default, get_member_name, get_property_name,
        is_stored_field,
    },
    graph::{Definition, Graph, MAX_CHAIN_LENGTH, Meaning},
    guards::{TypeSource, describe_stored_type},
    migrations::{declares_version, describe_migration},
    syntax::{get_annotation, list_fields, list_methods, list_parameter_properties},
};

/// The nesting of arithmetic below which a bound counts as computed.
const MAX_BOUND_DEPTH: usize = 12;

pub(crate) fn describe_class<'a>(
    graph: &Graph<'a>,
    table: &ClassTable<'a>,
    class: &PersistentClass<'a>,
) -> Declaration {
    let mut fields: Vec<FieldShape> = Vec::new();
    let has_setter = |name: &str| {
        class.lineage.iter().any(|(_, owner)| {
            let mut setters = list_methods(owner).filter(|method| method.kind == MethodDefinitionKind::Set);
            setters.any(|setter| get_member_name(get_class_name(owner), &setter.key).as_deref() == Some(name))
        })
    };
    for &(module_index, owner) in class.lineage.iter().rev() {
        let describer =
            FieldDescriber { graph, table, module_index, owner, assignments: list_constructor_assignments(owner) };
        for field in describer.describe_declared_fields() {
            fields.retain(|inherited| inherited.name != field.name);
            fields.push(field);
        }
        for (name, _) in &describer.assignments {
            if !has_setter(name) && fields.iter().all(|field| field.name != *name) {
                fields.push(describer.describe_field(name.clone(), FieldSyntax::default()));
            }
        }
    }
    Declaration {
        fields,
        declares_version: declares_version(class.declaration),
        migration: describe_migration(graph, class),
    }
}

/// Returns the name and the value of each assignment to a property of `this` in the constructor of `class`.
fn list_constructor_assignments<'a>(class: &'a Class<'a>) -> Vec<(String, &'a Expression<'a>)> {
    let mut collector = AssignmentCollector { class_name: get_class_name(class), assignments: Vec::new() };
    let constructors = list_methods(class).filter(|method| method.kind == MethodDefinitionKind::Constructor);
    constructors
        .filter_map(|constructor| constructor.value.body.as_ref())
        .for_each(|body| collector.visit_function_body(body));
    collector.assignments
}

struct AssignmentCollector<'a> {
    class_name: &'a str,
    assignments: Vec<(String, &'a Expression<'a>)>,
}

impl<'a> Visit<'a> for AssignmentCollector<'a> {
    fn visit_class(&mut self, _: &Class<'a>) {}

    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        let assignment = self.alloc(assignment);
        if let Some(member) = assignment.left.as_member_expression()
            && matches!(member.object().get_inner_expression(), Expression::ThisExpression(_))
        {
            self.assignments.extend(get_property_name(self.class_name, member).map(|name| (name, &assignment.right)));
        }
        walk::walk_assignment_expression(self, assignment);
    }
}

#[derive(Clone, Copy, Default)]
struct FieldSyntax<'a> {
    annotation: Option<&'a TSType<'a>>,
    /// The initializer, or the default of a parameter.
    value: Option<&'a Expression<'a>>,
    /// Whether an upgrade gives `value` to an object that lacks the field.
    has_initializer: bool,
    is_optional: bool,
    /// Whether it has a `!`, which says that a method sets it before its use.
    is_definite: bool,
}

/// Describes the fields that one class of a lineage declares.
struct FieldDescriber<'a, 'b> {
    graph: &'b Graph<'a>,
    table: &'b ClassTable<'a>,
    module_index: usize,
    owner: &'a Class<'a>,
    assignments: Vec<(String, &'a Expression<'a>)>,
}

/// The name of a class of the runtime, with its type arguments and the index of their module.
type RuntimeType<'a> = (&'a str, usize, Option<&'a TSTypeParameterInstantiation<'a>>);

impl<'a> FieldDescriber<'a, '_> {
    fn describe_declared_fields(&self) -> Vec<FieldShape> {
        let parameters = list_parameter_properties(self.owner).filter_map(|parameter| {
            let syntax = FieldSyntax {
                annotation: get_annotation(&parameter.type_annotation),
                value: parameter.initializer.as_deref(),
                has_initializer: get_literal_default(parameter).is_some(),
                is_optional: parameter.optional,
                is_definite: false,
            };
            Some(self.describe_field(parameter.pattern.get_identifier_name()?.to_string(), syntax))
        });
        let properties = list_fields(self.owner).filter(|field| is_stored_field(field)).filter_map(|field| {
            let syntax = FieldSyntax {
                annotation: get_annotation(&field.type_annotation),
                value: field.value.as_ref(),
                has_initializer: field.value.is_some(),
                is_optional: field.optional,
                is_definite: field.definite,
            };
            Some(self.describe_field(get_member_name(get_class_name(self.owner), &field.key)?, syntax))
        });
        parameters.chain(properties).collect()
    }

    fn describe_field(&self, name: String, syntax: FieldSyntax<'a>) -> FieldShape {
        let assigned_value =
            self.assignments.iter().rfind(|assignment| assignment.0 == name).map(|assignment| assignment.1);
        let content =
            self.describe_attachment(syntax.annotation, [assigned_value, syntax.value]).unwrap_or_else(|| {
                let source = TypeSource {
                    module_index: self.module_index,
                    annotation: syntax.annotation,
                    value: syntax.value.or(assigned_value),
                    is_optional: syntax.is_optional,
                };
                Content::Value(describe_stored_type(self.graph, self.table, self.owner, source))
            });
        let expects_undefined = syntax.is_optional
            || (syntax.is_definite && assigned_value.is_none())
            || match &content {
                Content::Value(value) if *value == ValueType::new_unknown() => {
                    assigned_value.is_none()
                        && list_parameter_properties(self.owner).all(|parameter| {
                            parameter.pattern.get_identifier_name().is_none_or(|other| other.as_str() != name)
                        })
                }
                Content::Value(value) => value.accepts_undefined(ValueType::ROOT),
                _ => assigned_value.is_none(),
            };
        let origin = match (syntax.has_initializer, expects_undefined) {
            (true, _) => FieldOrigin::Initializer,
            (false, true) => FieldOrigin::None,
            (false, false) => FieldOrigin::Constructor,
        };
        FieldShape { name, origin, content }
    }

    /// Describes a field if its annotation or the first `new` among its `values` is a `Counter` or a collection.
    fn describe_attachment(
        &self,
        annotation: Option<&'a TSType<'a>>,
        values: [Option<&'a Expression<'a>>; 2],
    ) -> Option<Content> {
        let creation = values.into_iter().flatten().find_map(|value| self.find_creation(value));
        let created_type =
            creation.and_then(|(index, new)| match self.graph.resolve_expression(index, &new.callee)? {
                Definition::Runtime(name) => Some((name, index, new.type_arguments.as_deref())),
                _ => None,
            });
        let annotated_type = annotation.and_then(|annotation| self.find_runtime_type(annotation));
        let (class_name, module_index, arguments) = annotated_type.or(created_type)?;
        let describe_argument = |index: usize| {
            let annotation = arguments.and_then(|arguments| arguments.params.get(index));
            let source = TypeSource { module_index, annotation, value: None, is_optional: false };
            describe_stored_type(self.graph, self.table, self.owner, source)
        };
        let describe_bound =
            |name| creation.map_or(Bound::Unknown, |(index, new)| self.describe_bound(index, new, name));
        match class_name {
            "Counter" => Some(Content::Counter { min: describe_bound("min"), max: describe_bound("max") }),
            "PersistentMap" => Some(Content::Map { key: describe_argument(0), value: describe_argument(1) }),
            "PersistentList" => Some(Content::List(describe_argument(0))),
            _ => None,
        }
    }

    /// Returns the `new` that `value` is, or that the module-level function that it calls consists of, with its module.
    fn find_creation(&self, value: &'a Expression<'a>) -> Option<(usize, &'a NewExpression<'a>)> {
        let (index, value) = match value.get_inner_expression() {
            Expression::CallExpression(call) => match self.graph.resolve_expression(self.module_index, &call.callee)? {
                Definition::Function(index, function) => (index, get_only_result(function.body.as_ref()?)?),
                Definition::Constant(index, _, Some(Expression::ArrowFunctionExpression(arrow))) => {
                    (index, arrow.get_expression().or_else(|| get_only_result(arrow.get_function_body()?))?)
                }
                _ => return None,
            },
            value => (self.module_index, value),
        };
        match value.get_inner_expression() {
            Expression::NewExpression(new) => Some((index, new)),
            _ => None,
        }
    }

    /// Follows aliases, and unions with `undefined` or `null`, to a type of the runtime.
    fn find_runtime_type(&self, mut annotation: &'a TSType<'a>) -> Option<RuntimeType<'a>> {
        let mut index = self.module_index;
        let is_nullish = |member: &TSType| matches!(member, TSType::TSUndefinedKeyword(_) | TSType::TSNullKeyword(_));
        for _ in 0..MAX_CHAIN_LENGTH {
            (index, annotation) = match annotation {
                TSType::TSUnionType(union) => (index, union.types.iter().find(|member| !is_nullish(member))?),
                TSType::TSTypeReference(reference) => {
                    match self.graph.resolve_type_name(index, &reference.type_name, Meaning::Type)? {
                        Definition::Runtime(name) => return Some((name, index, reference.type_arguments.as_deref())),
                        Definition::Alias(index, alias) => (index, &alias.type_annotation),
                        _ => return None,
                    }
                }
                _ => return None,
            };
        }
        None
    }

    fn describe_bound(&self, index: usize, creation: &'a NewExpression<'a>, name: &str) -> Bound {
        if creation.arguments.iter().any(Argument::is_spread) {
            return Bound::Unknown;
        }
        let Some(options) = creation.arguments.get(1) else { return Bound::Absent };
        let (index, Expression::ObjectExpression(options)) =
            self.graph.find_initializer(index, options.to_expression())
        else {
            return Bound::Unknown;
        };
        for property in options.properties.iter().rev() {
            let Some(property) = property.as_property().filter(|property| !property.computed) else {
                return Bound::Unknown;
            };
            if property.key.is_specific_static_name(name) {
                return self.evaluate_number(index, &property.value, 0).map_or(Bound::Computed, Bound::from_number);
            }
        }
        Bound::Absent
    }

    /// Evaluates arithmetic on constants. `undefined` is NaN.
    fn evaluate_number(&self, index: usize, value: &'a Expression<'a>, depth: usize) -> Option<f64> {
        let (index, value) = self.graph.find_initializer(index, value);
        let evaluate = |operand| self.evaluate_number(index, operand, depth + 1);
        match value {
            _ if depth > MAX_BOUND_DEPTH => None,
            _ if value.is_specific_id("Infinity") => Some(f64::INFINITY),
            _ if value.is_undefined() => Some(f64::NAN),
            Expression::NumericLiteral(literal) => Some(literal.value),
            Expression::UnaryExpression(unary) if unary.operator == UnaryOperator::UnaryNegation => {
                Some(-evaluate(&unary.argument)?)
            }
            Expression::BinaryExpression(binary) => {
                let (left, right) = (evaluate(&binary.left)?, evaluate(&binary.right)?);
                match binary.operator {
                    BinaryOperator::Addition => Some(left + right),
                    BinaryOperator::Subtraction => Some(left - right),
                    BinaryOperator::Multiplication => Some(left * right),
                    BinaryOperator::Division => Some(left / right),
                    BinaryOperator::Exponential => Some(left.powf(right)),
                    _ => None,
                }
            }
            _ => None,
        }
    }
}

/// Returns the expression of a body that consists of one `return`.
fn get_only_result<'a>(body: &'a FunctionBody<'a>) -> Option<&'a Expression<'a>> {
    match &body.statements[..] {
        [Statement::ReturnStatement(statement)] => statement.argument.as_ref(),
        _ => None,
    }
}
