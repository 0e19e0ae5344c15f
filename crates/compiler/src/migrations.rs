//! Describes each class's `migrate`, and disables the calls of `super.migrate` that the engine makes itself.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    allocator::{Allocator, CloneIn},
    ast::ast::*,
    ast_visit::{Visit, VisitMut, walk, walk_mut},
    span::{GetSpan, Span},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{BASE_MIGRATION_PROPERTY, Migration, UpgradeMembers, find_migration_owner};

use crate::{
    classes::{PersistentClass, format_private_name, get_class_name, get_member_name, get_property_name},
    diagnostics::Report,
    graph::{Definition, Graph},
    syntax::{instantiate_template, list_methods},
    version_conditions::evaluate_flow,
};

pub(crate) fn declares_version(class: &Class) -> bool {
    let mut static_keys =
        class.body.body.iter().filter(|element| element.r#static()).filter_map(ClassElement::property_key);
    static_keys.any(|key| key.is_specific_static_name("version"))
}

fn find_migrate<'a>(class: &'a Class<'a>) -> Option<&'a Function<'a>> {
    let mut methods = list_methods(class).filter(|method| !method.r#static && method.value.body.is_some());
    methods.find(|method| method.key.is_specific_static_name("migrate")).map(|method| &*method.value)
}

/// Describes the `migrate` that runs when the version of `class` rises.
pub(crate) fn describe_migration<'a>(graph: &Graph<'a>, class: &PersistentClass<'a>) -> Option<Migration> {
    let members = class.lineage.iter().map(|(_, class)| UpgradeMembers {
        has_version: declares_version(class),
        has_migrate: find_migrate(class).is_some(),
    });
    let (module_index, owner) = class.lineage[find_migration_owner(&members.collect::<Vec<_>>())?];
    let function = find_migrate(owner)?;
    let version_parameter = function.params.items.first().and_then(|parameter| parameter.pattern.get_identifier_name());
    let location = Location { module_index, class_name: get_class_name(owner), max_from_version: u32::MAX };
    let version_parameter = version_parameter.map_or("", |name| name.as_str());
    let collect_names = |unreachable_spans: Vec<Span>| {
        let mut collector = NameCollector {
            graph,
            class,
            location,
            pending_code: vec![(location, Code::Function(function))],
            version_parameter,
            unreachable_code: unreachable_spans.into_iter().map(|span| (module_index, span)).collect(),
            used_names: BTreeMap::new(),
            assigned_names: BTreeSet::new(),
        };
        collector.visit_pending_code();
        collector
    };
    let (mut collector, ignored_calls) = (collect_names(Vec::new()), find_repeated_migrations(class));
    let (mut markers, mut next_version) = (Vec::new(), Some(1));
    while let Some(version) = next_version {
        let flow = evaluate_flow(function.body.as_ref()?, version_parameter, version, &ignored_calls);
        if flow.has_unevaluated_condition || function.params.rest.is_some() {
            markers = vec![Migration::UNEVALUATED_CONDITION.into()];
            break;
        }
        let reachable_names = collect_names(flow.unreachable_spans).used_names;
        for (name, &max_version) in &collector.used_names {
            if version <= max_version && !reachable_names.contains_key(name) {
                markers.push(Migration::format_skipped_name(name, version..=flow.last_version));
            }
        }
        next_version = flow.last_version.checked_add(1);
    }
    collector.assigned_names.extend(markers);
    let source = function.span.source_text(graph.modules[module_index].file.text);
    Some(Migration::new(source, collector.used_names, collector.assigned_names))
}

#[derive(Clone, Copy)]
struct Location<'a> {
    module_index: usize,
    /// The class that declares the private names.
    class_name: &'a str,
    /// The highest `fromVersion` with which the migration can get here.
    max_from_version: u32,
}

#[derive(Clone, Copy)]
enum Code<'a> {
    Function(&'a Function<'a>),
    Expression(&'a Expression<'a>),
}

/// Collects the names in a method, and in the methods and module-level definitions that it can reach.
struct NameCollector<'a, 'b> {
    graph: &'b Graph<'a>,
    class: &'b PersistentClass<'a>,
    location: Location<'a>,
    pending_code: Vec<(Location<'a>, Code<'a>)>,
    /// The name of the parameter of `migrate`.
    version_parameter: &'a str,
    /// The statements and expressions to omit, each with the index of its module.
    unreachable_code: Vec<(usize, Span)>,
    used_names: BTreeMap<String, u32>,
    assigned_names: BTreeSet<String>,
}

impl<'a> NameCollector<'a, '_> {
    fn visit_pending_code(&mut self) {
        let mut visited_positions = BTreeSet::new();
        while let Some((location, code)) = self.pending_code.pop() {
            self.location = location;
            let mut is_new =
                |span: Span| visited_positions.insert((location.module_index, span.start, location.max_from_version));
            match code {
                Code::Function(function) if is_new(function.span) => {
                    self.visit_function(function, ScopeFlags::Function)
                }
                Code::Expression(value) if is_new(value.span()) => self.visit_expression(value),
                _ => {}
            }
        }
    }

    fn queue_methods(&mut self, module_index: usize, class: &'a Class<'a>, name: &str) {
        let location = Location { module_index, class_name: get_class_name(class), ..self.location };
        let methods = list_methods(class)
            .filter(|method| get_member_name(location.class_name, &method.key).as_deref() == Some(name));
        self.pending_code.extend(methods.map(|method| (location, Code::Function(&method.value))));
    }

    fn add_name(&mut self, name: &str) {
        // The engine calls the `migrate` of an ancestor with a version, and only when that version rises.
        let is_reachable = name != "constructor" && (name != "migrate" || !has_versioned_ancestor(self.class));
        if self.used_names.get(name) >= Some(&self.location.max_from_version) {
            return;
        }
        self.used_names.insert(name.to_owned(), self.location.max_from_version);
        if is_reachable {
            self.class.lineage.iter().for_each(|&(module_index, class)| self.queue_methods(module_index, class, name));
        }
    }

    /// Returns the highest version that satisfies a condition such as `fromVersion < 3`.
    fn find_max_version(&self, condition: &Expression<'a>) -> Option<u32> {
        let Expression::BinaryExpression(comparison) = condition else { return None };
        let Expression::NumericLiteral(limit) = &comparison.right else { return None };
        match comparison.operator {
            _ if !comparison.left.is_specific_id(self.version_parameter) => None,
            BinaryOperator::LessThan => Some((limit.value.ceil() - 1.0) as u32),
            BinaryOperator::LessEqualThan | BinaryOperator::Equality | BinaryOperator::StrictEquality => {
                Some(limit.value as u32)
            }
            _ => None,
        }
    }

    fn add_assigned_name(&mut self, member: Option<&MemberExpression<'a>>) {
        self.assigned_names.extend(member.and_then(|member| get_property_name(self.location.class_name, member)));
    }
}

impl<'a> Visit<'a> for NameCollector<'a, '_> {
    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    fn visit_statement(&mut self, statement: &Statement<'a>) {
        if !self.unreachable_code.contains(&(self.location.module_index, statement.span())) {
            walk::walk_statement(self, statement);
        }
    }

    fn visit_if_statement(&mut self, statement: &IfStatement<'a>) {
        self.visit_expression(&statement.test);
        let outer = self.location;
        self.location.max_from_version =
            outer.max_from_version.min(self.find_max_version(&statement.test).unwrap_or(u32::MAX));
        self.visit_statement(&statement.consequent);
        self.location = outer;
        statement.alternate.iter().for_each(|alternate| self.visit_statement(alternate));
    }

    fn visit_identifier_name(&mut self, identifier: &IdentifierName<'a>) {
        self.add_name(&identifier.name);
    }

    fn visit_string_literal(&mut self, literal: &StringLiteral<'a>) {
        self.add_name(&literal.value);
    }

    fn visit_private_identifier(&mut self, identifier: &PrivateIdentifier<'a>) {
        self.add_name(&format_private_name(self.location.class_name, &identifier.name));
    }

    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        self.add_assigned_name(target.as_member_expression());
        walk::walk_simple_assignment_target(self, target);
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        if self.unreachable_code.contains(&(self.location.module_index, expression.span())) {
            return;
        }
        let resolve = |expression| self.graph.resolve_expression(self.location.module_index, expression);
        let locate = |module_index| Location { module_index, class_name: "", ..self.location };
        match (resolve(expression), expression) {
            (Some(Definition::Function(index, function)), _) => {
                self.pending_code.push((locate(index), Code::Function(function)))
            }
            (Some(Definition::Constant(index, _, Some(value))), _) => {
                self.pending_code.push((locate(index), Code::Expression(value)))
            }
            (_, Expression::StaticMemberExpression(member)) => {
                if let Some(Definition::Class(index, class)) = resolve(&member.object) {
                    self.queue_methods(index, class, &member.property.name);
                }
            }
            (_, Expression::UnaryExpression(unary)) if unary.operator == UnaryOperator::Delete => {
                self.add_assigned_name(unary.argument.get_inner_expression().as_member_expression());
            }
            _ => {}
        }
        walk::walk_expression(self, expression);
    }
}

fn has_versioned_ancestor(class: &PersistentClass) -> bool {
    class.lineage[1..].iter().any(|(_, ancestor)| declares_version(ancestor))
}

/// Returns the calls of `super.migrate` in `class` that would repeat a migration that the engine has run.
pub(crate) fn find_repeated_migrations(class: &PersistentClass) -> Vec<Span> {
    let mut finder = SuperCallFinder::default();
    if has_versioned_ancestor(class) {
        finder.visit_class_body(&class.declaration.body);
    }
    finder.calls
}

/// Refuses a `migrate` that expects to use the object before the migration of a base class does.
pub(crate) fn check_migration_order(graph: &Graph, class: &PersistentClass, report: &mut Report) {
    let Some(function) = find_migrate(class.declaration).filter(|_| has_versioned_ancestor(class)) else { return };
    let mut finder = SuperCallFinder::default();
    finder.visit_function(function, ScopeFlags::Function);
    for call in finder.calls.iter().filter(|call| finder.first_this.is_some_and(|this| this.start < call.start)) {
        report.add_error(
            &graph.modules[class.module_index].file,
            *call,
            format!("{}.migrate uses `this` before `super.migrate`, but base classes migrate first", class.name),
            "Remove the call. The runtime calls the `migrate` of each class when the version of that class rises.",
        );
    }
}

#[derive(Default)]
struct SuperCallFinder {
    calls: Vec<Span>,
    first_this: Option<Span>,
}

impl<'a> Visit<'a> for SuperCallFinder {
    fn visit_class(&mut self, _: &Class<'a>) {}

    fn visit_this_expression(&mut self, this: &ThisExpression) {
        self.first_this.get_or_insert(this.span);
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        let call = match expression {
            Expression::CallExpression(call) => Some(call),
            Expression::ChainExpression(chain) => match &chain.expression {
                ChainElement::CallExpression(call) => Some(call),
                _ => None,
            },
            _ => None,
        };
        let callee = call.and_then(|call| call.callee.get_inner_expression().as_member_expression());
        if callee.is_some_and(|callee| callee.object().is_super() && callee.static_property_name() == Some("migrate")) {
            self.calls.push(expression.span());
        }
        walk::walk_expression(self, expression);
    }
}

/// Makes the expressions at `spans` evaluate to `undefined`, except in a pending migration of format 1.
pub(crate) struct CallRemover<'a> {
    pub allocator: &'a Allocator,
    pub spans: Vec<Span>,
}

impl<'a> VisitMut<'a> for CallRemover<'a> {
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        if !self.spans.contains(&expression.span()) {
            return walk_mut::walk_expression(self, expression);
        }
        let template = self.allocator.alloc_str(&format!("this[{BASE_MIGRATION_PROPERTY:?}] ? $ : void 0"));
        *expression = instantiate_template(self.allocator, template, [expression.clone_in(self.allocator)]);
    }
}
