//! Describes what the objects of a class store, so that a deploy can compare it with what earlier code stored.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{
    Content, Declaration, EnumMemberOrigin, FieldOrigin, FieldShape, Guard, MemberDetails, NameUse, Schema, ValueType,
};

use crate::{
    classes::{
        ClassTable, PersistentClass, get_class_name, get_literal_default, get_member_name, get_property_name,
        is_stored_field,
    },
    counter_bounds::BoundDescriber,
    diagnostics::Report,
    graph::{Definition, Graph},
    guards::{GuardBuilder, Variable},
    initializers::{describe_initializers, list_initializers},
    migrations::{declares_version, describe_migration},
    name_uses::{Code, NameCollector, Names},
    syntax::{list_fields, list_methods, list_parameter_properties},
};

/// The nesting of arithmetic below which a bound counts as computed.
const MAX_BOUND_DEPTH: usize = 12;

pub(crate) fn describe_schema<'a>(graph: &Graph<'a>, table: &ClassTable<'a>, report: &mut Report) -> Schema {
    let mut schema = Schema::default();
    for class in &table.classes {
        let mut details = BTreeMap::new();
        for (name, (owner, function)) in class.find_callable_methods() {
            let mut builder = GuardBuilder::new(graph, table, report);
            builder.enter_class(class);
            builder.describe_method(name.clone(), owner, function);
            builder.finish();
            details.insert(
                name,
                MemberDetails {
                    is_refined: builder.is_refined,
                    enum_members: builder.enum_members,
                    ..MemberDetails::default()
                },
            );
        }
        let declaration = describe_class(graph, table, class, &mut details, report);
        schema.initializers.insert(class.name.to_owned(), describe_initializers(graph, class, &declaration.fields));
        schema.declarations.push(declaration);
        details.retain(|_, details| *details != MemberDetails::default());
        schema.members.extend(details.into_iter().map(|(name, details)| ((class.name.to_owned(), name), details)));
    }
    schema.enum_member_origins = describe_enum_origins(graph, &schema);
    schema
}

/// Returns [`Schema::enum_member_origins`] for the members that the fields and methods of `schema` use.
fn describe_enum_origins(graph: &Graph, schema: &Schema) -> BTreeMap<String, EnumMemberOrigin> {
    let fields = schema.declarations.iter().flat_map(|declaration| &declaration.fields);
    let used_names: BTreeSet<_> = (fields.flat_map(|field| field.content.list_types()))
        .flat_map(|value_type| value_type.enum_members.keys())
        .chain(schema.members.values().flat_map(|details| details.enum_members.keys()))
        .collect();
    let mut origins = BTreeMap::new();
    for module in &graph.modules {
        for (_, definition) in module.list_definitions() {
            let Definition::Enum(_, declaration) = definition else { continue };
            let origin = EnumMemberOrigin {
                is_merged: module.iter_merged_enums(declaration).any(|part| part.span.start < declaration.span.start),
                is_ambient: declaration.declare || module.file.source_type.is_typescript_definition(),
                is_type_only: !module.has_code,
            };
            for member in &declaration.body.members {
                let name = format!("{}.{}", declaration.id.name, member.id.static_name());
                if (origin.is_merged || origin.is_ambient) && used_names.contains(&name) {
                    origins.insert(name, origin);
                }
            }
        }
    }
    origins
}

fn describe_class<'a>(
    graph: &Graph<'a>,
    table: &ClassTable<'a>,
    class: &PersistentClass<'a>,
    details: &mut BTreeMap<String, MemberDetails>,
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
            details,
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
                describer.details.entry(name.clone()).or_default().is_refined |= ambient.is_some();
            }
        }
    }
    let is_method = |name: &str| {
        let mut methods = class.lineage.iter().flat_map(|(_, owner)| list_methods(owner));
        name == "constructor" || methods.any(|method| !method.r#static && method.key.is_specific_static_name(name))
    };
    for &(module_index, owner) in &class.lineage {
        let mut describer = FieldDescriber {
            graph,
            table,
            class,
            module_index,
            owner,
            assignments: &[],
            construction,
            details,
            report,
        };
        for (name, content) in describer.describe_ambient_fields() {
            if !is_method(&name) && fields.iter().all(|field| field.name != name) {
                let is_required = construction.may_set_field(&name)
                    && matches!(&content, Content::Value(value) if !value.accepts_undefined(ValueType::ROOT));
                details.insert(
                    name.clone(),
                    MemberDetails { is_ambient: true, is_asserted: is_required, ..MemberDetails::default() },
                );
                let origin = if is_required { FieldOrigin::Constructor } else { FieldOrigin::None };
                fields.push(FieldShape { name, origin, content });
            }
        }
    }
    Declaration {
        fields,
        declares_version: declares_version(class.declaration),
        migration: describe_migration(graph, class),
    }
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
        // A write to a computed name turns each use into a deletion, and can set any field.
        self.0.iter().any(|names| {
            names.uses.get(name) >= Some(&NameUse::Assignment) || names.uses.values().min() == Some(&NameUse::Deletion)
        })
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
    /// Of the members of `class`, by name.
    details: &'b mut BTreeMap<String, MemberDetails>,
    report: &'b mut Report,
}

impl<'a> FieldDescriber<'a, '_> {
    fn describe_declared_fields(&mut self) -> Vec<FieldShape> {
        let owner = self.owner;
        let parameters = list_parameter_properties(owner).filter_map(|parameter| {
            let syntax = FieldSyntax {
                variable: Variable::from_parameter(parameter),
                has_initializer: get_literal_default(parameter).is_some(),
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
    fn describe_ambient_fields(&mut self) -> Vec<(String, Content)> {
        let owner = self.owner;
        let fields = list_fields(owner).filter(|field| field.declare && !field.r#static).filter_map(|field| {
            let name = get_member_name(get_class_name(owner), &field.key)?;
            Some((name, self.describe_content(Variable::from_field(field), &[]).0))
        });
        let mut fields: Vec<_> = fields.collect();
        let mut builder = GuardBuilder::new(self.graph, self.table, self.report);
        builder.enter_class(self.class);
        fields.extend(builder.describe_merged_properties(owner));
        fields
    }

    /// Gives the inherited `field` the type with which a `declare` repeats it.
    fn narrow_field(&mut self, field: &mut FieldShape, variable: Variable<'a>) {
        if variable.annotation.is_some() && !matches!(field.content, Content::Counter { .. }) {
            (field.content, _) = self.describe_content(variable, &[]);
            self.details.entry(field.name.clone()).or_default().is_refined = true;
        }
    }

    fn describe_field(&mut self, name: String, syntax: FieldSyntax<'a>) -> FieldShape {
        let assignments = self.assignments.iter().filter(|assignment| assignment.0 == name);
        let assigned_values: Vec<_> = assignments.map(|assignment| assignment.1).collect();
        let assigned_value = assigned_values.last().copied();
        let (content, is_refined) = self.describe_content(syntax.variable, &assigned_values);
        let is_constructed = assigned_value.is_some() || self.construction.may_set_field(&name);
        let is_set_later = syntax.is_definite && !is_constructed;
        let is_asserted = match [syntax.variable.value, assigned_value] {
            [None, None] => !syntax.is_parameter && !is_set_later && !syntax.variable.is_optional,
            values => values.into_iter().flatten().any(asserts_missing_value),
        };
        self.details.insert(name.clone(), MemberDetails { is_refined, is_asserted, ..MemberDetails::default() });
        let expects_undefined = syntax.variable.is_optional
            || is_set_later
            || match &content {
                Content::Value(value) if value.is_unchecked() || matches!(value.guards[0], Guard::Opaque(_)) => {
                    !is_constructed && !syntax.is_parameter
                }
                Content::Value(value) => value.accepts_undefined(ValueType::ROOT),
                _ => !is_constructed,
            };
        let origin = match (syntax.has_initializer, expects_undefined) {
            (true, _) => FieldOrigin::Initializer,
            (false, true) => FieldOrigin::None,
            (false, false) => FieldOrigin::Constructor,
        };
        FieldShape { name, origin, content }
    }

    /// Also returns [`MemberDetails::is_refined`].
    fn describe_content(&mut self, variable: Variable<'a>, assigned_values: &[&'a Expression<'a>]) -> (Content, bool) {
        let assigned_value = assigned_values.last().copied();
        let values = [assigned_value, variable.value].into_iter().flatten();
        let bounds =
            BoundDescriber { graph: self.graph, class: self.class, module_index: self.module_index, owner: self.owner };
        let creation = values.clone().find(|value| bounds.find_creation(value).is_some());
        let mut builder = GuardBuilder::new(self.graph, self.table, self.report);
        builder.enter_class(self.class);
        let annotated_type =
            variable.annotation.and_then(|annotation| builder.find_annotated_class(self.owner, annotation));
        let is_evident = annotated_type.is_some() || creation.is_some();
        let runtime_type =
            annotated_type.or_else(|| values.clone().find_map(|value| builder.find_created_class(self.owner, value)));
        let content = match runtime_type.and_then(|runtime_type| builder.describe_attachment(&runtime_type)) {
            Some(Content::Counter { .. }) if let Some(value) = creation.or(values.clone().next()) => {
                Content::Counter { min: bounds.describe_bound(value, "min"), max: bounds.describe_bound(value, "max") }
            }
            Some(content) => content,
            _ if assigned_values.len() > 1 && variable.annotation.is_none() && variable.value.is_none() => {
                Content::Value(builder.describe_assigned_values(self.owner, assigned_values, variable.is_optional))
            }
            _ => {
                let variable = Variable { value: variable.value.or(assigned_value), ..variable };
                return (Content::Value(builder.describe_stored_value(self.owner, variable)), builder.is_refined);
            }
        };
        (content, builder.is_refined || !is_evident)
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
