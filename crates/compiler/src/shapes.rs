//! Describes what the objects of a class store, so that a deploy can compare it with what earlier code stored.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{Content, Declaration, EnumMembers, FieldOrigin, FieldShape, Guard, Schema, ValueType};

use crate::{
    classes::{
        ClassTable, PersistentClass, get_class_name, get_member_name, get_property_name, is_stored_field,
        list_initializers,
    },
    counter_bounds::{BoundDescriber, list_counters},
    diagnostics::Report,
    graph::Graph,
    guards::{GuardBuilder, Variable},
    migrations::{declares_version, list_versions},
    name_uses::{Code, NameCollector, Names},
    syntax::{list_fields, list_methods, list_parameter_properties},
};

/// The nesting of arithmetic below which a bound counts as computed.
const MAX_BOUND_DEPTH: usize = 12;

pub(crate) fn describe_schema<'a>(graph: &Graph<'a>, table: &ClassTable<'a>, report: &mut Report) -> Schema {
    Schema {
        declarations: table.classes.iter().map(|class| describe_class(graph, table, class, report)).collect(),
        enumerations: GuardBuilder::new(graph, table, report).describe_enumerations(),
        ..Schema::default()
    }
}

/// Returns [`Declaration::parameter_enum_members`].
fn describe_parameter_enums<'a>(
    graph: &Graph<'a>,
    table: &ClassTable<'a>,
    class: &PersistentClass<'a>,
    report: &mut Report,
) -> BTreeMap<String, EnumMembers> {
    let methods = class.find_callable_methods().into_iter().map(|(name, (owner, function))| {
        let mut builder = GuardBuilder::new(graph, table, report);
        builder.enter_class(class);
        builder.describe_method(name.clone(), owner, function);
        builder.finish();
        (name, builder.enum_members)
    });
    methods.filter(|(_, members)| !members.is_empty()).collect()
}

fn describe_class<'a>(
    graph: &Graph<'a>,
    table: &ClassTable<'a>,
    class: &PersistentClass<'a>,
    report: &mut Report,
) -> Declaration {
    let mut fields: Vec<FieldShape> = Vec::new();
    let construction = &Construction::new(graph, class);
    let has_setter = |name: &str| {
        class.lineage.iter().any(|(_, owner)| {
            let mut setters = list_methods(owner).filter(|method| method.kind == MethodDefinitionKind::Set);
            setters.any(|setter| get_member_name(get_class_name(owner), &setter.key).as_deref() == Some(name))
        })
    };
    for &(module_index, owner) in class.lineage.iter().rev() {
        let assignments = list_constructor_assignments(owner);
        let mut describer = FieldDescriber {
            graph,
            table,
            class,
            module_index,
            owner,
            assignments: &assignments,
            construction,
            report,
        };
        for redeclared in list_fields(owner).filter(|field| field.declare && !field.r#static) {
            let name = get_member_name(get_class_name(owner), &redeclared.key);
            if let Some(field) = fields.iter_mut().find(|field| Some(&field.name) == name.as_ref()) {
                describer.narrow_field(field, Variable::from_field(redeclared));
            }
        }
        for field in describer.describe_declared_fields() {
            fields.retain(|inherited| inherited.name != field.name);
            fields.push(field);
        }
        for (name, _) in &assignments {
            if !has_setter(name) && fields.iter().all(|field| field.name != *name) {
                let mut ambient_fields = list_fields(owner).filter(|field| !field.r#static);
                let ambient = ambient_fields.find(|field| field.key.is_specific_static_name(name));
                let syntax = FieldSyntax {
                    variable: ambient.map(Variable::from_field).unwrap_or_default(),
                    ..FieldSyntax::default()
                };
                fields.push(describer.describe_field(name.clone(), syntax));
            }
        }
    }
    let is_method = |name: &str| {
        let mut methods = class.lineage.iter().flat_map(|(_, owner)| list_methods(owner));
        name == "constructor" || methods.any(|method| !method.r#static && method.key.is_specific_static_name(name))
    };
    for &(module_index, owner) in &class.lineage {
        let mut describer =
            FieldDescriber { graph, table, class, module_index, owner, assignments: &[], construction, report };
        let is_built_in = describer.is_built_in();
        for (name, content, alternatives) in describer.describe_ambient_fields() {
            if !is_method(&name) && fields.iter().all(|field| field.name != name) {
                let is_required = construction.may_set_field(&name)
                    && matches!(&content, Content::Value(value) if !value.accepts_undefined(ValueType::ROOT));
                let origin = if is_required { FieldOrigin::Constructor } else { FieldOrigin::None };
                let alternatives = Some(alternatives);
                fields.push(FieldShape {
                    name,
                    origin,
                    content,
                    is_asserted: is_required,
                    alternatives,
                    is_built_in,
                    instantiations: Vec::new(),
                });
            }
        }
    }
    fields.iter_mut().for_each(|field| complete_alternatives(graph, class, field));
    let migration_versions = list_versions(class.declaration);
    Declaration {
        fields,
        member_names: Some(list_member_names(class)),
        declares_version: declares_version(class.declaration),
        has_migration: !migration_versions.is_empty(),
        migration_versions: Some(migration_versions),
        parameter_enum_members: describe_parameter_enums(graph, table, class, report),
    }
}

/// Gives the alternatives of `field` the bounds of its counters, and omits them if they only repeat its content.
fn complete_alternatives<'a>(graph: &Graph<'a>, class: &PersistentClass<'a>, field: &mut FieldShape) {
    let Some(alternatives) = &mut field.alternatives else { return };
    // The value shows the content of a field whose type is `any`.
    if !alternatives.iter().any(|other| other.has_same_kind(&field.content)) && !field.content.is_plain() {
        alternatives.push(field.content.clone());
    }
    if let Some(index) = alternatives.iter().position(Content::is_counter) {
        let counters = list_counters(graph, class, &field.name);
        if !counters.is_empty() {
            alternatives.retain(|other| !other.is_counter());
            alternatives.splice(index..index, counters);
        }
    }
    if *alternatives == std::slice::from_ref(&field.content) {
        alternatives.clear();
    }
}

/// Returns [`Declaration::member_names`].
fn list_member_names(class: &PersistentClass) -> BTreeSet<String> {
    let methods = class.lineage.iter().flat_map(|(_, owner)| list_methods(owner));
    let methods = methods.filter(|method| !method.r#static && method.kind != MethodDefinitionKind::Constructor);
    methods.filter_map(|method| Some(method.key.static_name()?.into())).collect()
}

/// The names in each constructor and initializer of a class and its ancestors, and in the code that those reach.
struct Construction<'a>(Vec<Names<'a>>);

impl<'a> Construction<'a> {
    fn new(graph: &Graph<'a>, class: &PersistentClass<'a>) -> Self {
        let collect_names = |&owner: &(usize, &'a Class<'a>)| {
            let constructors = list_methods(owner.1).filter(|method| method.kind == MethodDefinitionKind::Constructor);
            (constructors.map(|constructor| Code::Function(&constructor.value)))
                .chain(list_initializers(owner.1).map(|(_, value)| Code::Expression(value)))
                .map(move |code| NameCollector::new(graph, class, owner).collect_names(code))
        };
        Self(class.lineage.iter().flat_map(collect_names).filter(|names| names.has_this).collect())
    }

    fn may_set_field(&self, name: &str) -> bool {
        self.0.iter().any(|names| names.has_computed_write || names.assigned_names.contains(name))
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
    /// Its value is the initializer, or the default of a parameter.
    variable: Variable<'a>,
    /// Whether an upgrade gives that value to an object that lacks the field.
    has_initializer: bool,
    is_parameter: bool,
    /// Whether it has a `!`, which says that a method sets it before its use.
    is_definite: bool,
}

/// Describes the fields that one class of a lineage declares.
struct FieldDescriber<'a, 'b> {
    graph: &'b Graph<'a>,
    table: &'b ClassTable<'a>,
    class: &'b PersistentClass<'a>,
    module_index: usize,
    owner: &'a Class<'a>,
    assignments: &'b [(String, &'a Expression<'a>)],
    construction: &'b Construction<'a>,
    report: &'b mut Report,
}

impl<'a> FieldDescriber<'a, '_> {
    fn describe_declared_fields(&mut self) -> Vec<FieldShape> {
        let owner = self.owner;
        let parameters = list_parameter_properties(owner).filter_map(|parameter| {
            let syntax = FieldSyntax {
                variable: Variable::from_parameter(parameter),
                has_initializer: false,
                is_parameter: true,
                is_definite: false,
            };
            Some((parameter.pattern.get_identifier_name()?.to_string(), syntax))
        });
        let properties = list_fields(owner).filter(|field| is_stored_field(field)).filter_map(|field| {
            let syntax = FieldSyntax {
                variable: Variable::from_field(field),
                has_initializer: field.value.is_some(),
                is_parameter: false,
                is_definite: field.definite,
            };
            Some((get_member_name(get_class_name(owner), &field.key)?, syntax))
        });
        parameters.chain(properties).map(|(name, syntax)| self.describe_field(name, syntax)).collect()
    }

    /// Describes the fields that have `declare`, and the properties of the interfaces that merge with the class.
    /// Each has its name, its content and its alternatives.
    fn describe_ambient_fields(&mut self) -> Vec<(String, Content, Vec<Content>)> {
        let owner = self.owner;
        let fields = list_fields(owner).filter(|field| field.declare && !field.r#static).filter_map(|field| {
            let name = get_member_name(get_class_name(owner), &field.key)?;
            let variable = Variable::from_field(field);
            Some((name, self.describe_content(variable, &[]), self.describe_alternatives(variable, &[])))
        });
        let mut fields: Vec<_> = fields.collect();
        let mut builder = GuardBuilder::new(self.graph, self.table, self.report);
        builder.enter_class(self.class);
        let properties = builder.describe_merged_properties(owner);
        let mut exact_properties = self.evaluate_exactly(|builder| builder.describe_merged_properties(owner));
        for (name, mut contents) in properties {
            let alternatives = exact_properties.extract_if(.., |(other, _)| *other == name).next();
            let content = contents.remove(0);
            let alternatives = alternatives.map_or_else(|| vec![content.clone()], |(_, contents)| contents);
            fields.push((name, content, alternatives));
        }
        fields
    }

    fn is_built_in(&self) -> bool {
        self.graph.modules[self.module_index].file.name.starts_with("vatline:")
    }

    fn describe_alternatives(&self, variable: Variable<'a>, assigned_values: &[&'a Expression<'a>]) -> Vec<Content> {
        self.evaluate_exactly(|builder| builder.describe_field_alternatives(self.owner, variable, assigned_values))
    }

    /// Discards errors, because the evaluation of the field's content reports them.
    fn evaluate_exactly<T>(&self, evaluate: impl FnOnce(&mut GuardBuilder<'a, '_>) -> T) -> T {
        let mut report = Report::default();
        let mut builder = GuardBuilder::new(self.graph, self.table, &mut report);
        builder.is_exact = true;
        builder.enter_class(self.class);
        evaluate(&mut builder)
    }

    /// Gives the inherited `field` the type with which a `declare` repeats it.
    fn narrow_field(&mut self, field: &mut FieldShape, variable: Variable<'a>) {
        if variable.annotation.is_some() && !matches!(field.content, Content::Counter { .. }) {
            field.content = self.describe_content(variable, &[]);
            field.alternatives = Some(self.describe_alternatives(variable, &[]));
        }
    }

    fn describe_field(&mut self, name: String, syntax: FieldSyntax<'a>) -> FieldShape {
        let assignments = self.assignments.iter().filter(|assignment| assignment.0 == name);
        let assigned_values: Vec<_> = assignments.map(|assignment| assignment.1).collect();
        let assigned_value = assigned_values.last().copied();
        let content = self.describe_content(syntax.variable, &assigned_values);
        let is_constructed = assigned_value.is_some() || self.construction.may_set_field(&name);
        let is_set_later = syntax.is_definite && !is_constructed;
        let is_asserted = match [syntax.variable.value, assigned_value] {
            [None, None] => !syntax.is_parameter && !is_set_later && !syntax.variable.is_optional,
            values => values.into_iter().flatten().any(asserts_missing_value),
        };
        let expects_undefined = syntax.variable.is_optional
            || is_set_later
            || match &content {
                Content::Value(value) if value.is_unchecked() || matches!(value.guards[0], Guard::Opaque(_)) => {
                    !is_constructed && !syntax.is_parameter
                }
                Content::Value(value) => value.accepts_undefined(ValueType::ROOT),
                _ => !is_constructed,
            };
        let has_default = syntax.is_parameter && syntax.variable.value.is_some();
        let origin = match (syntax.has_initializer, expects_undefined && !has_default) {
            (true, _) => FieldOrigin::Initializer,
            (false, true) => FieldOrigin::None,
            (false, false) => FieldOrigin::Constructor,
        };
        let alternatives = Some(self.describe_alternatives(syntax.variable, &assigned_values));
        let is_built_in = self.is_built_in();
        let instantiations = match is_built_in && content.is_collection() {
            true => self.describe_instantiations(syntax.variable),
            false => Vec::new(),
        };
        FieldShape { name, origin, content, is_asserted, alternatives, is_built_in, instantiations }
    }

    /// Returns [`FieldShape::instantiations`].
    fn describe_instantiations(&self, variable: Variable<'a>) -> Vec<Content> {
        let use_count = self.evaluate_exactly(|builder| builder.list_uses(self.class).len());
        if use_count < 2 || self.class.declaration.type_parameters.is_none() {
            return Vec::new();
        }
        let describe_use = |index| {
            self.evaluate_exactly(|builder| {
                builder.enter_instantiation(self.class, Some(index));
                builder.describe_field_alternatives(self.owner, variable, &[])
            })
        };
        (0..use_count).flat_map(describe_use).filter(Content::is_collection).collect()
    }

    fn describe_content(&mut self, variable: Variable<'a>, assigned_values: &[&'a Expression<'a>]) -> Content {
        let assigned_value = assigned_values.last().copied();
        let values = [assigned_value, variable.value].into_iter().flatten();
        let bounds =
            BoundDescriber { graph: self.graph, class: self.class, module_index: self.module_index, owner: self.owner };
        let creation = values.clone().find(|value| bounds.find_creation(value).is_some());
        let mut builder = GuardBuilder::new(self.graph, self.table, self.report);
        builder.enter_class(self.class);
        let annotated_type =
            variable.annotation.and_then(|annotation| builder.find_annotated_class(self.owner, annotation));
        let runtime_type =
            annotated_type.or_else(|| values.clone().find_map(|value| builder.find_created_class(self.owner, value)));
        match runtime_type.and_then(|runtime_type| builder.describe_attachment(&runtime_type)) {
            Some(Content::Counter { .. }) if let Some(value) = creation.or(values.clone().next()) => {
                Content::Counter { min: bounds.describe_bound(value, "min"), max: bounds.describe_bound(value, "max") }
            }
            Some(content) => content,
            _ if assigned_values.len() > 1 && variable.annotation.is_none() && variable.value.is_none() => {
                Content::Value(builder.describe_assigned_values(self.owner, assigned_values, variable.is_optional))
            }
            _ => {
                let variable = Variable { value: variable.value.or(assigned_value), ..variable };
                Content::Value(builder.describe_stored_value(self.owner, variable))
            }
        }
    }
}

/// Evaluates arithmetic on constants. `undefined` is NaN.
pub(crate) fn evaluate_number<'a>(
    graph: &Graph<'a>,
    index: usize,
    value: &'a Expression<'a>,
    depth: usize,
) -> Option<f64> {
    let (index, value) = graph.find_initializer(index, value);
    let evaluate = |operand| evaluate_number(graph, index, operand, depth + 1);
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

/// Returns whether `value` asserts the type of an object literal, of `null` or of `undefined`.
fn asserts_missing_value(value: &Expression) -> bool {
    struct Finder(bool);
    impl<'a> Visit<'a> for Finder {
        fn visit_expression(&mut self, expression: &Expression<'a>) {
            let is_assertion = match expression {
                Expression::TSAsExpression(cast) => !cast.type_annotation.is_const_type_reference(),
                _ => matches!(expression, Expression::TSTypeAssertion(_) | Expression::TSNonNullExpression(_)),
            };
            let operand = expression.get_inner_expression();
            self.0 |=
                is_assertion && (operand.is_null_or_undefined() || matches!(operand, Expression::ObjectExpression(_)));
            walk::walk_expression(self, expression);
        }
    }
    let mut finder = Finder(false);
    finder.visit_expression(value);
    finder.0
}
