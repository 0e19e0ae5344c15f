//! Lists the enums, the constant objects that are used as types, and the labeled tuples of an application.

use std::collections::BTreeMap;

use oxc::{
    ast::{AstKind, ast::*},
    ast_visit::{Visit, walk},
};
use vatline_bundle::{Enumeration, Guard};

use super::{GuardBuilder, Scope};
use crate::{
    graph::{Definition, Meaning},
    syntax::list_tuple_labels,
};

impl<'a> GuardBuilder<'a, '_> {
    /// Returns [`vatline_bundle::Schema::enumerations`]. Those of a library count if the application names them.
    pub fn describe_enumerations(&mut self) -> Vec<Enumeration> {
        let graph = self.graph;
        let mut collector = Collector { builder: self, module_index: 0, path: Vec::new(), enumerations: Vec::new() };
        for module in graph.modules.iter().filter(|module| !module.is_library) {
            collector.module_index = module.index;
            collector.visit_program(module.program);
        }
        collector.enumerations
    }
}

struct Collector<'a, 'b, 'c> {
    builder: &'c mut GuardBuilder<'a, 'b>,
    module_index: usize,
    /// For each syntax node around the visited one, the name that it declares.
    path: Vec<Option<String>>,
    enumerations: Vec<Enumeration>,
}

impl<'a> Collector<'a, '_, '_> {
    /// Adds the declaration `name` of the module at `module_index` once, if it has members.
    fn add_declaration(
        &mut self,
        module_index: usize,
        name: String,
        evaluate_members: impl FnOnce(&mut GuardBuilder<'a, '_>) -> BTreeMap<String, Guard>,
    ) {
        let scope = self.builder.graph.modules[module_index].file.name.clone();
        if !self.enumerations.iter().any(|other| other.name == name && other.scope == scope) {
            let members = evaluate_members(self.builder);
            self.enumerations.extend((!members.is_empty()).then_some(Enumeration { name, scope, members }));
        }
    }

    /// Adds the constant that `typeof name` denotes, if that is an object type with literal properties.
    /// With a `member_name`, it adds only that property.
    fn add_constant_object(&mut self, name: &'a TSTypeName<'a>, member_name: Option<&str>) {
        let module_index = match self.builder.graph.resolve_type_name(self.module_index, name, Meaning::Value) {
            Some(Definition::Constant(module_index, ..)) => module_index,
            Some(_) => return,
            None => self.module_index,
        };
        let object = self.builder.evaluate_type_query(name, &Scope::for_module(self.module_index));
        let properties = object.map(|object| self.builder.list_literal_properties(object)).unwrap_or_default();
        let members = properties.into_iter().map(|(name, _, literal)| (name, literal));
        let members = members.filter(|(name, _)| member_name.is_none_or(|member_name| member_name == name));
        let (name, scope) = (name.to_string(), &self.builder.graph.modules[module_index].file.name);
        match self.enumerations.iter_mut().find(|other| other.name == name && other.scope == *scope) {
            Some(enumeration) => enumeration.members.extend(members),
            None => self.add_declaration(module_index, name, |_| members.collect()),
        }
    }

    fn format_scope(&self) -> String {
        let module_name = &self.builder.graph.modules[self.module_index].file.name;
        self.path.iter().flatten().fold(module_name.clone(), |scope, name| format!("{scope} {name}"))
    }
}

fn evaluate_enum<'a>(
    builder: &mut GuardBuilder<'a, '_>,
    module_index: usize,
    declaration: &'a TSEnumDeclaration<'a>,
) -> BTreeMap<String, Guard> {
    let names = builder.evaluate_enum_members(module_index, declaration).into_iter().map(|(name, _)| name);
    let get_value = |name: &str| builder.enum_members[&format!("{}.{name}", declaration.id.name)].clone();
    names.map(|name| (name.clone(), get_value(&name))).collect()
}

impl<'a> Visit<'a> for Collector<'a, '_, '_> {
    fn enter_node(&mut self, kind: AstKind<'a>) {
        self.path.push(match kind {
            AstKind::Class(class) => class.id.as_ref().map(ToString::to_string),
            AstKind::Function(function) => function.id.as_ref().map(ToString::to_string),
            AstKind::TSTypeAliasDeclaration(alias) => Some(alias.id.to_string()),
            AstKind::TSInterfaceDeclaration(interface) => Some(interface.id.to_string()),
            AstKind::MethodDefinition(method) => method.key.name().map(Into::into),
            AstKind::PropertyDefinition(field) => field.key.name().map(Into::into),
            AstKind::TSPropertySignature(property) => property.key.name().map(Into::into),
            _ => None,
        });
    }

    fn leave_node(&mut self, _: AstKind<'a>) {
        self.path.pop();
    }

    fn visit_ts_enum_declaration(&mut self, declaration: &TSEnumDeclaration<'a>) {
        let declaration = self.alloc(declaration);
        let members = evaluate_enum(self.builder, self.module_index, declaration);
        let enumeration = Enumeration { name: declaration.id.to_string(), scope: self.format_scope(), members };
        // Each part of a merged enum has all its members.
        if !self.enumerations.contains(&enumeration) {
            self.enumerations.push(enumeration);
        }
    }

    fn visit_import_specifier(&mut self, specifier: &ImportSpecifier<'a>) {
        let graph = self.builder.graph;
        if let Some(Definition::Enum(index, declaration)) =
            graph.resolve_name(self.module_index, specifier.local.name.as_str(), Meaning::Type)
            && graph.modules[index].is_library
        {
            self.add_declaration(index, declaration.id.to_string(), |builder| {
                evaluate_enum(builder, index, declaration)
            });
        }
    }

    fn visit_ts_type_operator(&mut self, operation: &TSTypeOperator<'a>) {
        // `keyof typeof PRICES` does not use the values.
        if !matches!(
            (operation.operator, &operation.type_annotation),
            (TSTypeOperatorOperator::Keyof, TSType::TSTypeQuery(_))
        ) {
            walk::walk_ts_type_operator(self, operation);
        }
    }

    fn visit_ts_type_query(&mut self, query: &TSTypeQuery<'a>) {
        if let Some(name) = self.alloc(query).expr_name.as_ts_type_name() {
            self.add_constant_object(name, None);
            if let TSTypeName::QualifiedName(member) = name {
                self.add_constant_object(&member.left, Some(&member.right.name));
            }
        }
    }

    fn visit_ts_tuple_type(&mut self, tuple: &TSTupleType<'a>) {
        let labels = list_tuple_labels(tuple);
        if !labels.is_empty() {
            self.enumerations.push(Enumeration::from_tuple_labels(&labels, self.format_scope()));
        }
        walk::walk_ts_tuple_type(self, tuple);
    }
}
