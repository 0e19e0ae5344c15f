//! Identifies a type that cannot be evaluated by its source, and by that of the application's declarations that it uses.

use std::collections::BTreeSet;

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    codegen::{Codegen, CodegenOptions, Context, Gen},
    syntax::scope::ScopeFlags,
};
use vatline_bundle::{Guard, GuardId};

use super::{GuardBuilder, Slot, Syntax};
use crate::{
    classes::{get_class_name, get_member_name, get_property_name},
    graph::{Definition, Graph, Meaning},
    syntax::{get_annotation, list_fields, list_methods, list_parameter_properties},
};

/// A persistent class with the index of its module.
type ClassLocation<'a> = (usize, &'a Class<'a>);

impl<'a, 'b> GuardBuilder<'a, 'b> {
    /// Returns the [`Guard::Opaque`] of the slot `id`. Comments and formatting do not affect it.
    pub(super) fn make_opaque_guard(&self, id: GuardId) -> Guard {
        Guard::new_opaque(&Vec::from_iter(self.collect_sources(id).sources.into_iter().map(|(_, source)| source)))
    }

    /// Returns whether the type in the slot `id` depends on a declaration of a library.
    pub(super) fn uses_library(&self, id: GuardId) -> bool {
        self.collect_sources(id).uses_library
    }

    fn collect_sources(&self, id: GuardId) -> SourceCollector<'a, 'b> {
        let collector = self.collect_sources_in_detail(id, MemberDetail::Types);
        if self.is_exact && (collector.may_use_results || collector.uses_library) {
            return self.collect_sources_in_detail(id, MemberDetail::Results);
        }
        collector
    }

    fn collect_sources_in_detail(&self, id: GuardId, member_detail: MemberDetail) -> SourceCollector<'a, 'b> {
        let mut collector = SourceCollector {
            graph: self.graph,
            module_index: 0,
            sources: Vec::new(),
            uses_library: false,
            includes_members: self.is_exact,
            member_detail,
            may_use_results: false,
            class: None,
        };
        let (mut pending, mut visited) = (vec![id], BTreeSet::new());
        while let Some(id) = pending.pop() {
            match (self.slot_sources.get(&id), &self.slots[id.0 as usize]) {
                _ if !visited.insert(id) => {}
                (Some((syntax, scope)), _) => {
                    collector.add_syntax(scope.module_index, *syntax);
                    pending.extend(scope.type_arguments.iter().map(|argument| argument.1));
                }
                (None, Slot::Evaluated(guard)) if guard.list_children().is_empty() => {
                    collector.sources.push((0, format!("{guard:?}")));
                }
                (None, Slot::Evaluated(guard)) => pending.extend(guard.list_children()),
                (None, _) => {}
            }
        }
        collector
    }
}

/// What counts of the members of a persistent class.
#[derive(Clone, Copy, PartialEq)]
enum MemberDetail {
    Names,
    /// Without the results of methods. No stored value has a method, so only a type that extracts a result depends on it.
    Types,
    Results,
}

struct SourceCollector<'a, 'b> {
    graph: &'b Graph<'a>,
    /// The module of the node that is being visited.
    module_index: usize,
    /// Each with the index of its module.
    sources: Vec<(usize, String)>,
    uses_library: bool,
    /// Whether the types of the used members of a persistent class count, and not only its name.
    includes_members: bool,
    member_detail: MemberDetail,
    /// Whether a source can extract the result of a function: `ReturnType`, a function type with a result, or a call.
    may_use_results: bool,
    /// The class whose member is being visited.
    class: Option<ClassLocation<'a>>,
}

impl<'a> SourceCollector<'a, '_> {
    /// Returns the persistent class that `annotation` or a `Ref` of it denotes.
    fn find_persistent_class(&self, annotation: &TSType<'a>) -> Option<ClassLocation<'a>> {
        let TSType::TSTypeReference(reference) = annotation else { return None };
        match self.graph.resolve_type_name(self.module_index, &reference.type_name, Meaning::Type)? {
            Definition::Class(index, class) => self.graph.is_persistent(index, class).then_some((index, class)),
            Definition::Runtime("Ref") => {
                self.find_persistent_class(reference.type_arguments.as_ref()?.params.first()?)
            }
            _ => None,
        }
    }

    /// Returns whether `annotation` only lists persistent classes, as `Account | InstanceType<typeof Shop>` does.
    fn is_class_list(&self, annotation: &TSType<'a>) -> bool {
        match annotation {
            TSType::TSUnionType(union) => union.types.iter().all(|member| self.is_class_list(member)),
            _ => match self.resolve_generic_type(annotation) {
                Some((Definition::Global("InstanceType"), [query @ TSType::TSTypeQuery(_)])) => {
                    matches!(self.find_used_members(query), Some((_, None)))
                }
                _ => self.find_persistent_class(annotation).is_some(),
            },
        }
    }

    /// Returns the definition that `annotation` names, with its type arguments.
    fn resolve_generic_type<'t>(&self, annotation: &'t TSType<'a>) -> Option<(Definition<'a>, &'t [TSType<'a>])> {
        let TSType::TSTypeReference(reference) = annotation else { return None };
        let arguments = reference.type_arguments.as_ref().map_or(&[][..], |arguments| &arguments.params);
        Some((self.graph.resolve_type_name(self.module_index, &reference.type_name, Meaning::Type)?, arguments))
    }

    /// Returns the persistent class whose members `annotation` uses, with their names if it does not use all.
    fn find_used_members(&self, annotation: &TSType<'a>) -> Option<(ClassLocation<'a>, Option<Vec<String>>)> {
        let resolve = |name, meaning| self.graph.resolve_type_name(self.module_index, name, meaning);
        match annotation {
            TSType::TSIndexedAccessType(access) => {
                Some((self.find_persistent_class(&access.object_type)?, list_keys(&access.index_type)))
            }
            TSType::TSTypeReference(_) => match self.resolve_generic_type(annotation)? {
                (Definition::Global("Pick"), [object, keys]) => {
                    Some((self.find_persistent_class(object)?, list_keys(keys)))
                }
                (Definition::Runtime("Ref"), _) => Some((self.find_persistent_class(annotation)?, Some(Vec::new()))),
                _ => Some((self.find_persistent_class(annotation)?, None)),
            },
            TSType::TSTypeQuery(query) => {
                let (mut name, mut member_names) = (query.expr_name.as_ts_type_name()?, Vec::new());
                loop {
                    match (resolve(name, Meaning::Value), name) {
                        (Some(Definition::Class(index, class)), _) if self.graph.is_persistent(index, class) => {
                            member_names.retain(|name| name != "prototype");
                            return Some(((index, class), (!member_names.is_empty()).then_some(member_names)));
                        }
                        (None, TSTypeName::QualifiedName(qualified)) => {
                            member_names.push(qualified.right.name.to_string());
                            name = &qualified.left;
                        }
                        _ => return None,
                    }
                }
            }
            _ => None,
        }
    }

    /// Adds the types of the members of `class` that have one of `names`, or else of its public instance members.
    fn add_members(&mut self, class: ClassLocation<'a>, names: Option<&[String]>, detail: MemberDetail) {
        let outer_class = self.class.replace(class);
        for (index, owner) in self.graph.find_persistent_lineage(class.0, class.1).unwrap_or_default() {
            let mut add_member = |name: Option<String>, is_listed: bool, add_type: &dyn Fn(&mut Self)| {
                let is_used =
                    |name: &String| names.map_or(is_listed && !name.starts_with('#'), |all| all.contains(name));
                let Some(name) = name.filter(is_used) else { return };
                // A member is added once in each detail.
                let source = match detail {
                    MemberDetail::Names => name,
                    MemberDetail::Types => format!("{}.{name}", get_class_name(owner)),
                    MemberDetail::Results => format!("{}.{name}()", get_class_name(owner)),
                };
                let add_type = if detail == MemberDetail::Names { &|_: &mut Self| {} } else { add_type };
                self.add_source(index, |generator| generator.print_str(&source), add_type);
            };
            let is_public = |accessibility| matches!(accessibility, None | Some(TSAccessibility::Public));
            for field in list_fields(owner) {
                let name = get_member_name(get_class_name(owner), &field.key);
                add_member(name, !field.r#static && is_public(field.accessibility), &|collector| {
                    collector.add_variable(index, super::Variable::from_field(field))
                });
            }
            for parameter in list_parameter_properties(owner) {
                let name = parameter.pattern.get_identifier_name().map(|name| name.to_string());
                add_member(name, is_public(parameter.accessibility), &|collector| {
                    collector.add_variable(index, super::Variable::from_parameter(parameter))
                });
            }
            for method in list_methods(owner) {
                let (name, function) = (get_member_name(get_class_name(owner), &method.key), &*method.value);
                add_member(name, !method.r#static && is_public(method.accessibility), &|collector| {
                    collector.add_function(
                        index,
                        function,
                        detail == MemberDetail::Results || method.kind.is_accessor(),
                    )
                });
            }
        }
        self.class = outer_class;
    }

    /// Adds the type of a member. It follows the member's name even if another has the same source.
    fn add_variable(&mut self, index: usize, variable: super::Variable<'a>) {
        let mut generator = Codegen::new().with_options(CodegenOptions::minify());
        generator.print_str(if variable.is_optional { "?" } else { "" });
        let syntax = match (variable.annotation, variable.value) {
            (Some(annotation), _) => {
                annotation.print(&mut generator, Context::default().with_typescript());
                Some(Syntax::Type(annotation))
            }
            (None, value) => value.map(|value| {
                generator.print_expression(value);
                Syntax::Value(value, super::Literals::Widened)
            }),
        };
        self.sources.push((index, format!(":{}", generator.into_source_text())));
        syntax.into_iter().for_each(|syntax| self.add_syntax(index, syntax));
    }

    /// The body of a method counts only if `includes_result`, and that result has no annotation.
    fn add_function(&mut self, index: usize, function: &'a Function<'a>, includes_result: bool) {
        for parameter in &function.params.items {
            self.add_variable(index, super::Variable::from_parameter(parameter));
        }
        match (get_annotation(&function.return_type), &function.body) {
            _ if !includes_result => {}
            (None, Some(body)) => self.add_node(index, &**body, Self::visit_function_body),
            (annotation, _) => self.add_variable(index, super::Variable { annotation, ..Default::default() }),
        }
    }
    fn add_source(&mut self, module_index: usize, print: impl FnOnce(&mut Codegen), visit: impl FnOnce(&mut Self)) {
        let mut generator = Codegen::new().with_options(CodegenOptions::minify());
        print(&mut generator);
        let source = (module_index, generator.into_source_text());
        if !self.sources.contains(&source) {
            self.sources.push(source);
            let outer_index = std::mem::replace(&mut self.module_index, module_index);
            visit(self);
            self.module_index = outer_index;
        }
    }

    fn add_node<Node: Gen>(&mut self, module_index: usize, node: &Node, visit: impl FnOnce(&mut Self, &Node)) {
        let print = |generator: &mut Codegen| node.print(generator, Context::default().with_typescript());
        self.add_source(module_index, print, |collector| visit(collector, node));
    }

    fn add_syntax(&mut self, index: usize, syntax: Syntax<'a>) {
        match syntax {
            Syntax::Type(annotation) => self.add_node(index, annotation, Self::visit_ts_type),
            Syntax::Interface(interface) => self.add_node(index, interface, Self::visit_ts_interface_declaration),
            Syntax::Value(value, _) => {
                self.add_source(
                    index,
                    |generator| generator.print_expression(value),
                    |collector| collector.visit_expression(value),
                );
            }
        }
    }

    /// Returns false if `definition` is `None`. A library and a persistent class are identified by their names.
    fn add_definition(&mut self, definition: Option<Definition<'a>>) -> bool {
        let Some(definition) = definition else { return false };
        match definition {
            _ if definition.get_module_index().is_some_and(|index| self.graph.modules[index].is_library) => {
                self.uses_library = true
            }
            Definition::Global("ReturnType") => self.may_use_results = true,
            Definition::Class(index, class) if !self.graph.is_persistent(index, class) => {
                self.add_node(index, class, Self::visit_class);
            }
            Definition::Function(index, function) => {
                self.add_node(index, function, |collector, _| collector.visit_function(function, ScopeFlags::Function));
            }
            Definition::Constant(index, Some(annotation), _) => self.add_syntax(index, Syntax::Type(annotation)),
            Definition::Constant(index, None, Some(value)) => {
                self.add_syntax(index, Syntax::Value(value, super::Literals::Outermost))
            }
            Definition::Constant(index, None, None) => {
                for declarator in &self.graph.modules[index].destructurings {
                    self.add_node(index, *declarator, Self::visit_variable_declarator);
                }
            }
            Definition::Enum(index, declaration) => {
                for part in self.graph.modules[index].iter_merged_enums(declaration) {
                    self.add_node(index, part, Self::visit_ts_enum_declaration);
                }
            }
            Definition::Alias(index, alias) => self.add_node(index, alias, Self::visit_ts_type_alias_declaration),
            Definition::Interface(index, interface) => self.add_syntax(index, Syntax::Interface(interface)),
            Definition::Namespace(Some(index)) => {
                for statement in &self.graph.modules[index].program.body {
                    self.add_node(index, statement, Self::visit_statement);
                }
            }
            _ => {}
        }
        true
    }
}

/// Returns the members of `annotation` if it is a union of string literals.
fn list_keys(annotation: &TSType) -> Option<Vec<String>> {
    match annotation {
        TSType::TSLiteralType(literal) if let TSLiteral::StringLiteral(key) = &literal.literal => {
            Some(vec![key.value.to_string()])
        }
        TSType::TSUnionType(union) => Some(union.types.iter().map(list_keys).collect::<Option<Vec<_>>>()?.concat()),
        _ => None,
    }
}

/// Returns whether a function type with `return_type` can distinguish functions by their results.
fn constrains_result(return_type: &TSTypeAnnotation) -> bool {
    let annotation = &return_type.type_annotation;
    !matches!(annotation, TSType::TSAnyKeyword(_) | TSType::TSUnknownKeyword(_) | TSType::TSVoidKeyword(_))
}

impl<'a> Visit<'a> for SourceCollector<'a, '_> {
    fn visit_ts_type(&mut self, annotation: &TSType<'a>) {
        match annotation {
            _ if !self.includes_members => {}
            TSType::TSFunctionType(function) => self.may_use_results |= constrains_result(&function.return_type),
            TSType::TSTypeOperatorType(operator)
                if operator.operator == TSTypeOperatorOperator::Keyof
                    && let Some(class) = self.find_persistent_class(&operator.type_annotation) =>
            {
                return self.add_members(class, None, MemberDetail::Names);
            }
            TSType::TSIndexedAccessType(access)
                if self.find_used_members(annotation).is_none()
                    && let Some((Definition::Runtime("Ref"), [target])) =
                        self.resolve_generic_type(&access.object_type) =>
            {
                self.visit_ts_type(target)
            }
            _ if self.member_detail != MemberDetail::Results
                && let Some((Definition::Runtime("Ref"), [target])) = self.resolve_generic_type(annotation)
                && self.is_class_list(target) =>
            {
                return;
            }
            _ => {}
        }
        match self.includes_members.then(|| self.find_used_members(annotation)).flatten() {
            Some((class, Some(names))) => self.add_members(class, Some(&names), self.member_detail),
            Some((class, None)) => {
                self.add_members(class, None, self.member_detail);
                walk::walk_ts_type(self, annotation);
            }
            None => walk::walk_ts_type(self, annotation),
        }
    }

    fn visit_ts_signature(&mut self, signature: &TSSignature<'a>) {
        let return_type = match signature {
            TSSignature::TSMethodSignature(method) => method.return_type.as_deref(),
            TSSignature::TSCallSignatureDeclaration(call) => call.return_type.as_deref(),
            _ => None,
        };
        self.may_use_results |= return_type.is_some_and(constrains_result);
        walk::walk_ts_signature(self, signature);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        // A member reaches the methods of its class through `this`, which adds their results.
        self.may_use_results |=
            self.class.is_none() || call.callee.as_member_expression().is_some_and(|member| member.object().is_super());
        walk::walk_call_expression(self, call);
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        if let (Some(class), Expression::ThisExpression(_)) = (self.class, member.object()) {
            let name = get_property_name(get_class_name(class.1), member);
            self.add_members(class, name.as_ref().map(std::slice::from_ref), MemberDetail::Results);
        }
        walk::walk_member_expression(self, member);
    }
    fn visit_expression(&mut self, expression: &Expression<'a>) {
        if expression.is_typescript_syntax()
            || !self.add_definition(self.graph.resolve_expression(self.module_index, expression))
        {
            walk::walk_expression(self, expression);
        }
    }

    fn visit_ts_type_name(&mut self, name: &TSTypeName<'a>) {
        let resolve = |meaning| self.graph.resolve_type_name(self.module_index, name, meaning);
        if [Meaning::Type, Meaning::Value].map(resolve).map(|definition| self.add_definition(definition)) == [false; 2]
        {
            walk::walk_ts_type_name(self, name);
        }
    }
}
