//! Finds the code that a statement of a `migrate` runs in other objects, and the steps that convert its results.

use std::{collections::BTreeSet, ptr};

use oxc::ast::ast::*;
use vatline_bundle::{FieldEffect, NameUse, RemoteDependencies, hash_sources};

use crate::{
    classes::{PersistentClass, get_class_name, get_member_name},
    graph::{Definition, Graph, Meaning},
    initializers::list_initializers,
    migrations::describe_migration_among,
    name_uses::{Code, NameCollector, Names, is_container},
    syntax::{get_annotation, list_fields, list_methods, list_parameter_properties},
};

/// Returns whether `class` or one of its ancestors declares the field `name`.
pub(crate) fn declares_field(class: &PersistentClass, name: &str) -> bool {
    class.lineage.iter().any(|(_, owner)| {
        list_fields(owner).any(|field| get_member_name(get_class_name(owner), &field.key).as_deref() == Some(name))
            || list_parameter_properties(owner)
                .any(|parameter| parameter.pattern.get_identifier_name().is_some_and(|other| other == name))
    })
}

pub(crate) struct RemoteDependencyCollector<'a, 'b> {
    graph: &'b Graph<'a>,
    classes: &'b [PersistentClass<'a>],
    /// Each with the name of a method, or with `constructor`.
    pending_members: Vec<(&'b PersistentClass<'a>, String)>,
    dependencies: RemoteDependencies,
}

impl<'a, 'b> RemoteDependencyCollector<'a, 'b> {
    /// `classes` are those that the other objects can have.
    pub fn new(graph: &'b Graph<'a>, classes: &'b [PersistentClass<'a>]) -> Self {
        Self { graph, classes, pending_members: Vec::new(), dependencies: RemoteDependencies::default() }
    }

    /// `names` are those of some code of `caller`.
    pub fn collect_dependencies(mut self, caller: &PersistentClass<'a>, names: &Names<'a>) -> RemoteDependencies {
        self.queue_members(caller, names);
        let mut visited_members = BTreeSet::new();
        while let Some((class, name)) = self.pending_members.pop() {
            if visited_members.insert((class.name, name.clone())) {
                self.add_member(class, &name);
            }
        }
        self.dependencies
    }

    fn queue_members(&mut self, caller: &PersistentClass<'a>, names: &Names<'a>) {
        for class in self.classes {
            let is_named = names.classes.iter().any(|other| ptr::eq(*other, class.declaration));
            if is_named && names.external_functions.contains("create") {
                self.pending_members.push((class, "constructor".into()));
            }
            for name in class.find_callable_methods().into_keys() {
                let is_called = names.callees.iter().any(|&(module_index, callee)| {
                    callee.static_property_name().map_or_else(|| names.uses.contains_key(&name), |other| other == name)
                        && self.may_refer_to(caller, (module_index, callee.object()), class)
                });
                self.pending_members.extend(is_called.then_some((class, name)));
            }
        }
    }

    /// Returns whether `receiver`, in code of `caller`, may be a reference to another object of `class`.
    fn may_refer_to(
        &self,
        caller: &PersistentClass<'a>,
        (module_index, receiver): (usize, &Expression<'a>),
        class: &PersistentClass<'a>,
    ) -> bool {
        let is_this = |value: &Expression| matches!(value.get_inner_expression(), Expression::ThisExpression(_));
        match receiver.get_inner_expression() {
            Expression::ThisExpression(_) | Expression::Super(_) => false,
            Expression::CallExpression(call)
                if let Some(Definition::Runtime("getRef" | "send" | "tryCall")) =
                    self.graph.resolve_expression(module_index, &call.callee) =>
            {
                let target = call.arguments.first().and_then(Argument::as_expression);
                target.is_none_or(|target| self.may_refer_to(caller, (module_index, target), class))
            }
            Expression::StaticMemberExpression(member) if is_this(&member.object) => {
                let lineage = caller.lineage.iter();
                let mut fields =
                    lineage.flat_map(|&(index, owner)| list_fields(owner).map(move |field| (index, field)));
                let field = fields.find(|(_, field)| field.key.is_specific_static_name(&member.property.name));
                field.is_none_or(|(index, field)| {
                    !field.value.as_ref().is_some_and(is_container)
                        && get_annotation(&field.type_annotation)
                            .is_none_or(|annotation| self.may_accept_reference(index, annotation, class))
                })
            }
            value => !is_container(value) && self.graph.resolve_expression(module_index, value).is_none(),
        }
    }

    fn may_accept_reference(&self, module_index: usize, annotation: &TSType<'a>, class: &PersistentClass<'a>) -> bool {
        let resolve = |name| self.graph.resolve_type_name(module_index, name, Meaning::Type);
        match annotation {
            TSType::TSUndefinedKeyword(_) | TSType::TSNullKeyword(_) => false,
            TSType::TSUnionType(union) => {
                union.types.iter().any(|member| self.may_accept_reference(module_index, member, class))
            }
            TSType::TSTypeReference(reference)
                if let Some(Definition::Runtime("Ref")) = resolve(&reference.type_name)
                    && let Some(arguments) = &reference.type_arguments
                    && let Some(TSType::TSTypeReference(target)) = arguments.params.first()
                    && let Some(Definition::Class(index, target)) = resolve(&target.type_name) =>
            {
                class.descends_from(target) || !self.graph.is_persistent(index, target)
            }
            _ => true,
        }
    }

    fn add_member(&mut self, class: &PersistentClass<'a>, name: &str) {
        let (is_constructor, mut used_names) = (name == "constructor", BTreeSet::new());
        // A constructor that a later deploy adds is an edit too.
        self.dependencies.code_hashes.entry(format!("{}.{name}", class.name)).or_default();
        for &owner in &class.lineage {
            let methods = list_methods(owner.1).filter(|method| method.key.is_specific_static_name(name));
            let initializers = list_initializers(owner.1).filter(|_| is_constructor);
            let members = (methods.map(|method| (name.to_owned(), Code::Function(&method.value))))
                .chain(initializers.map(|(field_name, value)| (field_name, Code::Expression(value))));
            for (member_name, code) in members {
                let names = NameCollector::new(self.graph, class, owner).collect_names(code);
                self.queue_members(class, &names);
                let hash = self.dependencies.code_hashes.entry(format!("{}.{member_name}", class.name)).or_default();
                *hash = hash_sources([&*format!("{hash:?}{:?}", names.hash_dependencies())]);
                used_names.extend(names.uses.into_keys().filter(|name| declares_field(class, name)));
            }
        }
        let flow = describe_migration_among(self.graph, class, &[]).and_then(|migration| migration.flow);
        for step in flow.into_iter().flat_map(|flow| flow.statements) {
            let changes_input = used_names.iter().any(|name| step.uses.get(name) >= Some(&NameUse::Mutation));
            if (is_constructor || changes_input) && !matches!(step.effect, Some((FieldEffect::SelfAssignment, _))) {
                let last_version = step.versions.last().map_or(0, |range| *range.end());
                self.dependencies.steps.insert((class.name.to_owned(), step.own_hash, last_version));
            }
        }
    }
}
