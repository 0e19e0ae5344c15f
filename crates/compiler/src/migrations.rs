//! Describes each class's `migrate`, and disables the calls of `super.migrate` that the engine makes itself.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    allocator::{Allocator, CloneIn},
    ast::ast::*,
    ast_visit::{Visit, VisitMut, walk, walk_mut},
    span::{GetSpan, Span},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{
    BASE_MIGRATION_PROPERTY, FieldEffect, Flow, Migration, MigrationStatement, NameUse, StatementDetails,
    UpgradeMembers, find_migration_owner, hash_sources,
};

use crate::{
    classes::{ClassTable, PersistentClass, get_class_name, get_property_name},
    diagnostics::Report,
    graph::Graph,
    migration_variables::{VariableWriters, Variables},
    name_uses::{Code, NameCollector, Names},
    remote_dependencies::{RemoteDependencyCollector, declares_field},
    syntax::{instantiate_template, list_methods},
    version_conditions::{ReachableCode, evaluate_flow},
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
    describe_migration_among(graph, class, &ClassTable::collect(graph, &mut Report::default()).classes)
}

/// The same, with the dependencies on `remote_classes` only.
pub(crate) fn describe_migration_among<'a>(
    graph: &Graph<'a>,
    class: &PersistentClass<'a>,
    remote_classes: &[PersistentClass<'a>],
) -> Option<Migration> {
    let members = class.lineage.iter().map(|(_, class)| UpgradeMembers {
        has_version: declares_version(class),
        has_migrate: find_migrate(class).is_some(),
    });
    let owner = class.lineage[find_migration_owner(&members.collect::<Vec<_>>())?];
    let function = find_migrate(owner.1)?;
    let mut describer = FlowDescriber { graph, class, remote_classes, owner, locals: Locals::default() };
    describer.locals.visit_function(function, ScopeFlags::Function);
    let flow = describer.describe_flow(function)?;
    let names = NameCollector::new(graph, class, owner).collect_names(Code::Function(function));
    let find_max_version = |name: &String| {
        let statements = flow.statements.iter().filter(|statement| statement.uses_name(name));
        (
            name.clone(),
            statements.flat_map(|statement| &statement.versions).map(|range| *range.end()).max().unwrap_or(0),
        )
    };
    let assignments = names.uses.iter().filter(|(_, name_use)| **name_use >= NameUse::Assignment);
    let migration = Migration::new(
        names.sources[0],
        names.uses.keys().map(find_max_version).collect(),
        assignments.map(|(name, _)| name.clone()).collect(),
    );
    Some(Migration { flow: Some(flow), ..migration })
}

/// The local variables of a `migrate`.
#[derive(Default)]
struct Locals<'a> {
    /// See [`NameCollector::local_functions`].
    functions: Vec<(&'a str, Code<'a>)>,
    /// Those that hold `this`.
    aliases: Vec<&'a str>,
}

impl<'a> Locals<'a> {
    fn add_functions(&mut self, name: &'a str, value: &'a Expression<'a>) {
        match value.get_inner_expression() {
            value if value.is_function() => self.functions.push((name, Code::Expression(value))),
            Expression::ArrayExpression(array) => (array.elements.iter().filter_map(|element| element.as_expression()))
                .for_each(|element| self.add_functions(name, element)),
            Expression::ObjectExpression(object) => (object.properties.iter().filter_map(|kind| kind.as_property()))
                .for_each(|property| self.add_functions(name, &property.value)),
            _ => {}
        }
    }
}

impl<'a> Visit<'a> for Locals<'a> {
    fn visit_declaration(&mut self, declaration: &Declaration<'a>) {
        if let Declaration::FunctionDeclaration(function) = self.alloc(declaration) {
            self.functions.extend(function.id.as_ref().map(|id| (id.name.as_str(), Code::Function(function))));
        }
        walk::walk_declaration(self, declaration);
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        if let Some((name, value)) = declarator.id.get_identifier_name().zip(self.alloc(declarator).init.as_ref()) {
            match value.get_inner_expression() {
                Expression::ThisExpression(_) => self.aliases.push(name.as_str()),
                value => self.add_functions(name.as_str(), value),
            }
        }
        walk::walk_variable_declarator(self, declarator);
    }
}

struct FlowDescriber<'a, 'b> {
    graph: &'b Graph<'a>,
    class: &'b PersistentClass<'a>,
    remote_classes: &'b [PersistentClass<'a>],
    /// The class that declares the `migrate`, with the index of its module.
    owner: (usize, &'a Class<'a>),
    locals: Locals<'a>,
}

impl<'a> FlowDescriber<'a, '_> {
    fn describe_flow(&self, function: &'a Function<'a>) -> Option<Flow> {
        let parameter = function.params.items.first().and_then(|parameter| parameter.pattern.get_identifier_name());
        let (parameter, ignored_calls) =
            (parameter.map_or("", |name| name.as_str()), find_repeated_migrations(self.class));
        let (mut statements, mut next_version) = (BTreeMap::new(), Some(1));
        let mut has_unevaluated_condition = function.params.rest.is_some();
        let body = function.body.as_ref()?;
        let variables = Variables::collect(&self.graph.modules[self.owner.0].scoping, body);
        let mut indexes = BTreeMap::new();
        let mut get_id = |span: Span| {
            let next_index = indexes.len();
            format!("{}.{}", get_class_name(self.owner.1), indexes.entry(span).or_insert(next_index))
        };
        while let Some(version) = next_version {
            let flow = evaluate_flow(body, parameter, version, &ignored_calls);
            has_unevaluated_condition |= flow.has_unevaluated_condition;
            let mut writers = VariableWriters::new();
            for &ReachableCode { code, is_unconditional, ref control_spans } in &flow.reachable_code {
                let names = self.collect_names(code, &flow.unreachable_spans);
                let writer_spans = variables.add_statement(code.span(), &names, &mut writers);
                let remote = RemoteDependencyCollector::new(self.graph, self.remote_classes)
                    .collect_dependencies(self.class, &names);
                let writes_unknown_field = names.has_computed_write
                    && variables.uses_this(&names)
                    && !names.uses.keys().any(|name| declares_field(self.class, name));
                let details = StatementDetails {
                    has_external_effect: writes_unknown_field
                        || !names.external_functions.is_empty()
                        || !remote.code_hashes.is_empty(),
                    mutates_variable: variables.has_mutation(&names)
                        && matches!(code, Code::Statement(statement) if !statement.is_declaration()),
                    remote,
                    id: Some(get_id(code.span())),
                    input_ids: control_spans.iter().chain(&writer_spans).map(|span| get_id(*span)).collect(),
                };
                let (hash, own_hash) = (names.hash_dependencies(), hash_sources([names.sources[0]]));
                let (uses, effect) = (names.uses, self.find_effect(code, is_unconditional));
                let key = (code.span(), hash, uses.clone(), effect.is_some(), details.input_ids.clone());
                let statement = MigrationStatement { hash, own_hash, versions: Vec::new(), uses, effect, details };
                let versions = &mut statements.entry(key).or_insert(statement).versions;
                let adjacent = versions.pop_if(|range| *range.end() == version - 1);
                versions.push(adjacent.map_or(version, |range| *range.start())..=flow.last_version);
            }
            next_version = flow.last_version.checked_add(1);
        }
        let input_ids: BTreeSet<_> =
            statements.values().flat_map(|statement| statement.details.input_ids.clone()).collect();
        let mut statements: Vec<_> = statements.into_values().collect();
        statements.retain(|MigrationStatement { uses, details, .. }| {
            !uses.is_empty()
                || details.has_external_effect
                || details.mutates_variable
                || details.id.as_ref().is_some_and(|id| input_ids.contains(id))
        });
        for statement in statements.iter_mut().filter(|_| has_unevaluated_condition) {
            (statement.versions, statement.effect) = (vec![1..=*statement.versions.last()?.end()], None);
        }
        Some(Flow { statements, has_unevaluated_condition })
    }

    fn collect_names(&self, code: Code<'a>, unreachable_spans: &[Span]) -> Names<'a> {
        let mut collector = NameCollector::new(self.graph, self.class, self.owner);
        (collector.local_functions, collector.unreachable_spans) = (&self.locals.functions, unreachable_spans);
        collector.collect_names(code)
    }

    /// Returns the name of `member`, and whether its object is `this`.
    fn resolve_member(&self, member: &MemberExpression) -> Option<(String, bool)> {
        let is_field = match member.object().get_inner_expression() {
            Expression::Identifier(identifier) => self.locals.aliases.contains(&identifier.name.as_str()),
            object => matches!(object, Expression::ThisExpression(_)),
        };
        Some((get_property_name(get_class_name(self.owner.1), member)?, is_field))
    }

    fn find_effect(&self, code: Code<'a>, is_unconditional: bool) -> Option<(FieldEffect, String)> {
        let Code::Statement(Statement::ExpressionStatement(statement)) = code else { return None };
        match statement.expression.get_inner_expression() {
            Expression::UnaryExpression(unary) if unary.operator == UnaryOperator::Delete => {
                let (name, is_field) = self.resolve_member(unary.argument.get_member_expr()?)?;
                (is_field && is_unconditional).then_some((FieldEffect::Deletion, name))
            }
            Expression::AssignmentExpression(assignment) if assignment.operator == AssignmentOperator::Assign => {
                let target = self.resolve_member(assignment.left.as_member_expression()?)?;
                let source = assignment.right.get_member_expr().and_then(|source| self.resolve_member(source));
                let effect = match &target {
                    (_, true) if source.as_ref() == Some(&target) => FieldEffect::SelfAssignment,
                    _ if !is_unconditional => return None,
                    (name, _)
                        if self.collect_names(Code::Expression(&assignment.right), &[]).uses.contains_key(name) =>
                    {
                        return None;
                    }
                    (_, true) => FieldEffect::Overwrite,
                    (_, false) => FieldEffect::NestedOverwrite,
                };
                Some((effect, target.0))
            }
            _ => None,
        }
    }
}

pub(crate) fn has_versioned_ancestor(class: &PersistentClass) -> bool {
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
