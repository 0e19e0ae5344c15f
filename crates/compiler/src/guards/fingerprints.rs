//! Identifies a type that cannot be evaluated by its source, and by that of the application's declarations that it uses.
//!
//! It infers no type of an expression. So a member counts in each persistent class that the sources mention, if they have its name.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    codegen::{Codegen, CodegenOptions, Context, Gen},
    span::{GetSpan, Span},
    syntax::{scope::ScopeFlags, symbol::SymbolId},
};
use vatline_bundle::{Guard, GuardId, format_field_name};

use super::{GuardBuilder, Scope, Slot, Syntax, declarations::find_local_variable};
use crate::{
    classes::{get_class_name, get_member_name},
    graph::{Definition, Graph, Meaning},
    syntax::{get_annotation, get_declaration, list_fields, list_methods, list_parameter_properties},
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
        if self.is_exact && collector.may_use_results {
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
            classes: Vec::new(),
            member_names: BTreeMap::new(),
            may_use_any_name: false,
            local_symbols: BTreeSet::new(),
        };
        let (mut pending, mut visited) = (vec![id], BTreeSet::new());
        while let Some(id) = pending.pop() {
            match (self.slot_sources.get(&id), &self.slots[id.0 as usize]) {
                _ if !visited.insert(id) => {}
                (Some((syntax, scope)), _) => {
                    collector.class = self.find_scope_class(scope).filter(|_| self.is_exact);
                    collector.add_syntax(scope.module_index, *syntax);
                    pending
                        .extend(scope.callback_arguments.iter().filter(|_| self.is_exact).map(|argument| argument.1));
                    pending.extend(scope.type_arguments.iter().map(|argument| argument.1));
                }
                (None, Slot::Evaluated(guard)) if guard.list_children().is_empty() => {
                    collector.sources.push((0, format!("{guard:?}")));
                }
                (None, Slot::Evaluated(guard)) => pending.extend(guard.list_children()),
                (None, _) => {}
            }
        }
        collector.add_named_members();
        collector
    }

    /// Returns the persistent class that `this` denotes in `scope`.
    fn find_scope_class(&self, scope: &Scope<'a>) -> Option<ClassLocation<'a>> {
        let name = if self.is_entered(scope) { self.class_scopes[0].1.class_name } else { scope.class_name }?;
        Some(self.class_table.classes.iter().find(|class| class.name == name)?.lineage[0])
    }
}

/// What counts of the members of a persistent class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
    /// Whether a source can extract the result of a function: `ReturnType`, a function type with a result, or a generic of a library.
    may_use_results: bool,
    /// The class whose member is being visited.
    class: Option<ClassLocation<'a>>,
    /// The persistent classes that the sources mention.
    classes: Vec<ClassLocation<'a>>,
    /// The names by which the sources can select a member of one of `classes`.
    member_names: BTreeMap<String, MemberDetail>,
    /// Whether a source has `keyof`, so that it can select a member without its name.
    may_use_any_name: bool,
    /// The local variables whose declarations have been added, with the indexes of their modules.
    local_symbols: BTreeSet<(usize, SymbolId)>,
}

impl<'a> SourceCollector<'a, '_> {
    /// Returns the persistent class that `annotation` denotes, as an instance or as the constructor.
    fn find_persistent_class(&self, annotation: &TSType<'a>) -> Option<ClassLocation<'a>> {
        let definition = match annotation {
            TSType::TSThisType(_) => return self.class,
            TSType::TSTypeQuery(query) => match query.expr_name.as_ts_type_name()? {
                TSTypeName::ThisExpression(_) => return self.class,
                TSTypeName::QualifiedName(name) if name.right.name == "prototype" => {
                    self.graph.resolve_type_name(self.module_index, &name.left, Meaning::Value)?
                }
                name => self.graph.resolve_type_name(self.module_index, name, Meaning::Value)?,
            },
            _ => self.resolve_generic_type(annotation)?.0,
        };
        let Definition::Class(index, class) = definition else { return None };
        self.graph.is_persistent(index, class).then_some((index, class))
    }

    /// Visits a type of which only the named members count, if it lists persistent classes as `Account | Ref<Shop>` does.
    fn visit_selected_type(&mut self, annotation: &TSType<'a>) {
        match (annotation, self.resolve_generic_type(annotation)) {
            (TSType::TSUnionType(union), _) => union.types.iter().for_each(|member| self.visit_selected_type(member)),
            (_, Some((Definition::Global("InstanceType"), [class]))) => self.visit_selected_type(class),
            _ if let Some(class) = self.find_persistent_class(annotation) => {
                self.add_class(class);
                walk::walk_ts_type(self, annotation);
            }
            _ => self.visit_ts_type(annotation),
        }
    }

    fn add_class(&mut self, class: ClassLocation<'a>) {
        if self.includes_members && !self.classes.iter().any(|other| std::ptr::eq(other.1, class.1)) {
            self.classes.push(class);
        }
    }

    fn add_member_name(&mut self, name: &str, detail: MemberDetail) {
        let known_detail = self.member_names.entry(name.into()).or_insert(detail);
        *known_detail = detail.max(*known_detail);
    }

    /// Adds the members of `classes` that have one of `member_names`, until those reach nothing new.
    fn add_named_members(&mut self) {
        let mut source_count = 0;
        while std::mem::replace(&mut source_count, self.sources.len()) != source_count {
            for class in self.classes.clone() {
                if self.may_use_any_name && self.member_detail == MemberDetail::Results {
                    self.add_members(class, None, MemberDetail::Results);
                }
                for detail in [MemberDetail::Types, MemberDetail::Results] {
                    let names = self.member_names.iter().filter(|(_, other)| **other == detail);
                    self.add_members(class, Some(&Vec::from_iter(names.map(|(name, _)| name.clone()))), detail);
                }
            }
        }
    }

    /// Returns the definition that `annotation` names, with its type arguments.
    fn resolve_generic_type<'t>(&self, annotation: &'t TSType<'a>) -> Option<(Definition<'a>, &'t [TSType<'a>])> {
        let TSType::TSTypeReference(reference) = annotation else { return None };
        let arguments = reference.type_arguments.as_ref().map_or(&[][..], |arguments| &arguments.params);
        Some((self.graph.resolve_type_name(self.module_index, &reference.type_name, Meaning::Type)?, arguments))
    }

    /// Adds the types of the members of `class` that have one of `names`, or else of its public instance members.
    fn add_members(&mut self, class: ClassLocation<'a>, names: Option<&[String]>, detail: MemberDetail) {
        let (outer_class, source_count) = (self.class.replace(class), self.sources.len());
        let lineage = self.graph.find_persistent_lineage(class.0, class.1).unwrap_or_default();
        for &(index, owner) in &lineage {
            let mut add_member = |name: Option<String>, is_listed: bool, add_type: &dyn Fn(&mut Self)| {
                let is_used = |name: &String| {
                    names.map_or(is_listed && !name.starts_with('#'), |all| all.contains(&format_field_name(name)))
                };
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
                    collector.add_variable(index, super::Variable::from_field(field), !field.readonly);
                    // TypeScript infers the type of such a field from the constructor.
                    if field.type_annotation.is_none() && field.value.is_none() {
                        collector.add_member_name("constructor", MemberDetail::Results);
                        collector.add_class(class);
                    }
                });
            }
            for parameter in list_parameter_properties(owner) {
                let name = parameter.pattern.get_identifier_name().map(|name| name.to_string());
                add_member(name, is_public(parameter.accessibility), &|collector| {
                    collector.add_variable(index, super::Variable::from_parameter(parameter), true)
                });
            }
            for method in list_methods(owner) {
                let (name, function) = (get_member_name(get_class_name(owner), &method.key), &*method.value);
                add_member(name, !method.r#static && is_public(method.accessibility), &|collector| {
                    collector.add_function(
                        index,
                        function,
                        (detail == MemberDetail::Results && (names.is_some() || !method.kind.is_constructor()))
                            || method.kind.is_accessor(),
                    )
                });
            }
        }
        // The members can use the type parameters of their classes, and a merged interface can declare more.
        for (index, owner) in lineage {
            let arguments = owner.heritage.iter().flat_map(|heritage| &heritage.type_arguments);
            for argument in arguments.flat_map(|arguments| &arguments.params) {
                if self.sources.len() > source_count {
                    self.add_syntax(index, Syntax::Type(argument));
                }
            }
            if let Some(parameters) = owner.type_parameters.as_deref().filter(|_| self.sources.len() > source_count) {
                self.add_node(index, parameters, Self::visit_ts_type_parameter_declaration);
            }
            self.add_merged_declarations(index, owner.id.as_ref());
        }
        self.class = outer_class;
    }

    /// Adds the type of a member. It follows the member's name even if another has the same source. `is_widened` is false
    /// if a literal value keeps its literal type.
    fn add_variable(&mut self, index: usize, variable: super::Variable<'a>, is_widened: bool) {
        let mut generator = Codegen::new().with_options(CodegenOptions::minify());
        generator.print_str(if variable.is_optional { "?" } else { "" });
        let syntax = match (variable.annotation, variable.value) {
            (Some(annotation), _) => {
                annotation.print(&mut generator, Context::default().with_typescript());
                Some(Syntax::Type(annotation))
            }
            (None, Some(value)) if is_widened && let Some(type_name) = get_primitive_type_name(value) => {
                generator.print_str(type_name);
                None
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
            self.add_variable(index, super::Variable::from_parameter(parameter), true);
        }
        if let Some(rest) = &function.params.rest {
            self.add_variable(
                index,
                super::Variable { annotation: get_annotation(&rest.type_annotation), ..Default::default() },
                true,
            );
        }
        if let Some(parameters) = function.type_parameters.as_deref() {
            self.add_node(index, parameters, Self::visit_ts_type_parameter_declaration);
        }
        match (get_annotation(&function.return_type), &function.body) {
            _ if !includes_result => {}
            (None, Some(body)) => {
                let identifiers = function.params.items.iter().flat_map(|item| item.pattern.get_binding_identifiers());
                self.local_symbols.extend(identifiers.filter_map(|id| Some((index, id.symbol_id.get()?))));
                self.add_node(index, &**body, Self::visit_function_body)
            }
            (annotation, _) => self.add_variable(index, super::Variable { annotation, ..Default::default() }, true),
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
            Syntax::Function(function) => self.add_function(index, function, true),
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
                self.uses_library = true;
                if let Definition::Interface(index, interface) = definition
                    && self.graph.is_augmented(index, &interface.id.name)
                {
                    self.add_nested_declarations(&interface.id.name);
                }
            }
            Definition::Global("ReturnType") => self.may_use_results = true,
            Definition::Class(index, class) if self.graph.is_persistent(index, class) => self.add_class((index, class)),
            Definition::Class(index, class) => {
                self.add_node(index, class, Self::visit_class);
                self.add_merged_declarations(index, class.id.as_ref());
            }
            Definition::Function(index, function) => {
                self.add_node(index, function, |collector, _| collector.visit_function(function, ScopeFlags::Function));
                self.add_merged_declarations(index, function.id.as_ref());
            }
            Definition::Global(name) => self.add_nested_declarations(name),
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
            Definition::Interface(index, interface) => {
                self.add_syntax(index, Syntax::Interface(interface));
                self.add_merged_declarations(index, Some(&interface.id));
            }
            Definition::Namespace(Some(index)) => {
                for statement in &self.graph.modules[index].program.body {
                    self.add_node(index, statement, Self::visit_statement);
                }
            }
            _ => {}
        }
        true
    }

    /// Adds the interfaces and the overloads that share the name of the top-level declaration `id`.
    fn add_merged_declarations(&mut self, index: usize, id: Option<&BindingIdentifier<'a>>) {
        let Some(id) = id.filter(|_| self.includes_members) else { return };
        for (_, definition) in self.graph.modules[index].list_definitions().filter(|(name, _)| id.name == *name) {
            match definition {
                Definition::Interface(_, part) => self.add_syntax(index, Syntax::Interface(part)),
                Definition::Function(_, part) => {
                    self.add_node(index, part, |collector, _| collector.visit_function(part, ScopeFlags::Function))
                }
                _ => {}
            }
        }
        self.add_nested_declarations(id.name.as_str());
    }

    /// Adds what the application declares as `name` in a `declare global` or a `declare module`, or as a namespace or an
    /// import alias. The graph resolves none of those.
    fn add_nested_declarations(&mut self, name: &str) {
        let (graph, includes_members) = (self.graph, self.includes_members);
        let has_name = |declaration: &Declaration| match declaration {
            Declaration::VariableDeclaration(variables) => (variables.declarations.iter())
                .any(|declarator| declarator.id.get_binding_identifiers().iter().any(|id| id.name == name)),
            _ => declaration.id().is_some_and(|id| id.name == name),
        };
        for module in graph.modules.iter().filter(|module| !module.is_library && includes_members) {
            for statement in &module.program.body {
                let statements = match get_declaration(statement) {
                    Some(Declaration::TSGlobalDeclaration(global)) => &global.body.body[..],
                    Some(Declaration::TSExternalModuleDeclaration(external)) => {
                        external.body.as_ref().map_or(&[][..], |block| &block.body)
                    }
                    Some(Declaration::TSNamespaceDeclaration(_) | Declaration::TSImportEqualsDeclaration(_)) => {
                        std::slice::from_ref(statement)
                    }
                    _ => &[],
                };
                for statement in statements.iter().filter(|other| get_declaration(other).is_some_and(has_name)) {
                    self.add_node(module.index, statement, Self::visit_statement);
                }
            }
        }
    }

    /// Adds the declaration of a local variable that the sources use and do not contain.
    fn add_local_variable(&mut self, identifier: &IdentifierReference<'a>) {
        let (index, module) = (self.module_index, &self.graph.modules[self.module_index]);
        let symbol = identifier.reference_id.get().and_then(|id| module.scoping.get_reference(id).symbol_id());
        if let Some(symbol) = symbol.filter(|_| !module.is_module_level(identifier))
            && self.local_symbols.insert((index, symbol))
        {
            match find_local_variable(module, symbol) {
                Some(variable) => self.add_variable(index, variable, false),
                None => self.add_enclosing_code(identifier.span),
            }
        }
    }

    /// Adds the member of a persistent class, or else the top-level statement, that contains `span`.
    fn add_enclosing_code(&mut self, span: Span) {
        let (index, statements) = (self.module_index, &self.graph.modules[self.module_index].program.body);
        let lineage = self.class.and_then(|class| self.graph.find_persistent_lineage(class.0, class.1));
        let owners = lineage.into_iter().flatten().filter(|owner| owner.0 == index);
        let mut elements = owners.flat_map(|owner| &owner.1.body.body);
        if let Some(element) = elements.find(|element| element.span().contains_inclusive(span)) {
            self.add_node(index, element, Self::visit_class_element);
        } else if let Some(statement) = statements.iter().find(|statement| statement.span().contains_inclusive(span)) {
            self.add_node(index, statement, Self::visit_statement);
        }
    }

    /// Returns whether `annotation` is a generic of a library with another argument than the type of a constant.
    fn passes_type_to_library(&self, annotation: &TSType<'a>) -> bool {
        let is_constant = |argument: &TSType<'a>| {
            let TSType::TSTypeQuery(query) = argument else { return false };
            let resolve = |name| self.graph.resolve_type_name(self.module_index, name, Meaning::Value);
            matches!(query.expr_name.as_ts_type_name().and_then(resolve), Some(Definition::Constant(..)))
        };
        let TSType::TSTypeReference(reference) = annotation else { return false };
        let index = self.resolve_generic_type(annotation).map(|(definition, _)| definition.get_module_index());
        // A name in a namespace of a library does not resolve.
        index.is_none_or(|index| index.is_some_and(|index| self.graph.modules[index].is_library))
            && reference.type_arguments.as_ref().is_some_and(|arguments| !arguments.params.iter().all(is_constant))
    }
}

fn get_primitive_type_name(value: &Expression) -> Option<&'static str> {
    match value {
        Expression::BooleanLiteral(_) => Some("boolean"),
        Expression::NumericLiteral(_) => Some("number"),
        Expression::BigIntLiteral(_) => Some("bigint"),
        Expression::StringLiteral(_) => Some("string"),
        _ => None,
    }
}

/// Returns whether `annotation` is a union of string literals.
fn is_key_list(annotation: &TSType) -> bool {
    match annotation {
        TSType::TSLiteralType(literal) => matches!(literal.literal, TSLiteral::StringLiteral(_)),
        TSType::TSUnionType(union) => union.types.iter().all(is_key_list),
        _ => false,
    }
}

/// Returns whether a function type with `return_type` can distinguish functions by their results.
fn constrains_result(return_type: &TSTypeAnnotation) -> bool {
    let annotation = &return_type.type_annotation;
    !matches!(annotation, TSType::TSAnyKeyword(_) | TSType::TSUnknownKeyword(_) | TSType::TSVoidKeyword(_))
}

impl<'a> Visit<'a> for SourceCollector<'a, '_> {
    fn visit_ts_type(&mut self, annotation: &TSType<'a>) {
        if !self.includes_members {
            return walk::walk_ts_type(self, annotation);
        }
        self.may_use_results |= self.passes_type_to_library(annotation);
        match (annotation, self.resolve_generic_type(annotation)) {
            (_, Some((Definition::Runtime("Ref"), [target]))) => return self.visit_selected_type(target),
            (_, Some((Definition::Global("Pick"), [object, keys]))) if is_key_list(keys) => {
                self.visit_selected_type(object);
                return self.visit_ts_type(keys);
            }
            (TSType::TSIndexedAccessType(access), _) if is_key_list(&access.index_type) => {
                self.visit_selected_type(&access.object_type);
                return self.visit_ts_type(&access.index_type);
            }
            (TSType::TSTypeOperatorType(operator), _) if operator.operator == TSTypeOperatorOperator::Keyof => {
                let operand = match self.resolve_generic_type(&operator.type_annotation) {
                    Some((Definition::Runtime("Ref"), [target])) => target,
                    _ => &operator.type_annotation,
                };
                self.may_use_any_name = true;
                if let Some(class) = self.find_persistent_class(operand) {
                    return self.add_members(class, None, MemberDetail::Names);
                }
            }
            (TSType::TSLiteralType(literal), _) if let TSLiteral::StringLiteral(name) = &literal.literal => {
                return self.add_member_name(&name.value, self.member_detail);
            }
            (TSType::TSFunctionType(function), _) => self.may_use_results |= constrains_result(&function.return_type),
            _ => {}
        }
        if let Some(class) = self.find_persistent_class(annotation) {
            self.add_class(class);
            self.add_members(class, None, self.member_detail);
        }
        walk::walk_ts_type(self, annotation);
    }

    fn visit_ts_import_type(&mut self, import: &TSImportType<'a>) {
        let dependencies = &self.graph.modules[self.module_index].import_type_dependencies;
        if let Some(&index) = dependencies.get(import.source.value.as_str()).filter(|_| self.includes_members) {
            let mut qualifier = import.qualifier.as_ref();
            while let Some(TSImportTypeQualifier::QualifiedName(name)) = qualifier {
                self.add_member_name(&name.right.name, self.member_detail);
                qualifier = Some(&name.left);
            }
            let definitions = [Meaning::Type, Meaning::Value].map(|meaning| match qualifier {
                Some(TSImportTypeQualifier::Identifier(id)) => {
                    self.graph.resolve_export(index, id.name.as_str(), meaning)
                }
                _ => None,
            });
            if definitions.map(|definition| self.add_definition(definition)) == [false; 2] {
                self.add_definition(Some(Definition::Namespace(Some(index))));
            }
        }
        walk::walk_ts_import_type(self, import);
    }

    fn visit_ts_signature(&mut self, signature: &TSSignature<'a>) {
        let (key, return_type) = match signature {
            TSSignature::TSMethodSignature(method) => (Some(&method.key), method.return_type.as_deref()),
            TSSignature::TSPropertySignature(property) => (Some(&property.key), None),
            TSSignature::TSCallSignatureDeclaration(call) => (None, call.return_type.as_deref()),
            _ => (None, None),
        };
        // A conditional type can match the member of that name.
        key.and_then(PropertyKey::static_name).inspect(|name| self.add_member_name(name, self.member_detail));
        self.may_use_results |= return_type.is_some_and(constrains_result);
        walk::walk_ts_signature(self, signature);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        self.may_use_results |= call.type_arguments.is_some();
        walk::walk_call_expression(self, call);
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        match member {
            MemberExpression::PrivateFieldExpression(access) => {
                self.add_member_name(&format!("#{}", access.field.name), MemberDetail::Results)
            }
            _ if let Some(name) = member.static_property_name() => self.add_member_name(name, MemberDetail::Results),
            _ => return walk::walk_member_expression(self, member),
        }
        match (self.class, member.object()) {
            (Some(class), Expression::ThisExpression(_) | Expression::Super(_)) => self.add_class(class),
            _ => walk::walk_member_expression(self, member),
        }
    }

    fn visit_binding_property(&mut self, property: &BindingProperty<'a>) {
        property.key.static_name().inspect(|name| self.add_member_name(name, MemberDetail::Results));
        walk::walk_binding_property(self, property);
    }

    fn visit_string_literal(&mut self, literal: &StringLiteral<'a>) {
        self.add_member_name(&literal.value, MemberDetail::Results);
    }

    fn visit_binding_identifier(&mut self, identifier: &BindingIdentifier<'a>) {
        self.local_symbols.extend(identifier.symbol_id.get().map(|symbol| (self.module_index, symbol)));
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        match (expression, self.class) {
            _ if !self.includes_members => {}
            (Expression::Identifier(identifier), _) => self.add_local_variable(identifier),
            // As with `Ref<Class>`, only the members that the sources name count.
            (Expression::CallExpression(call), Some(class))
                if matches!(call.arguments[..], [Argument::ThisExpression(_)])
                    && call.type_arguments.is_none()
                    && matches!(
                        self.graph.resolve_expression(self.module_index, &call.callee),
                        Some(Definition::Runtime("getRef"))
                    ) =>
            {
                return self.add_class(class);
            }
            (Expression::ThisExpression(_), Some(class)) => {
                self.add_class(class);
                self.add_members(class, None, self.member_detail);
            }
            (Expression::ThisExpression(this), None) => self.add_enclosing_code(this.span),
            _ => {}
        }
        if expression.is_typescript_syntax()
            || !self.add_definition(self.graph.resolve_expression(self.module_index, expression))
        {
            walk::walk_expression(self, expression);
        }
    }

    fn visit_ts_type_name(&mut self, name: &TSTypeName<'a>) {
        let resolve = |meaning| self.graph.resolve_type_name(self.module_index, name, meaning);
        if [Meaning::Type, Meaning::Value].map(resolve).map(|definition| self.add_definition(definition)) != [false; 2]
        {
            return;
        }
        match name {
            TSTypeName::IdentifierReference(identifier) => self.add_nested_declarations(&identifier.name),
            TSTypeName::QualifiedName(name) => self.add_member_name(&name.right.name, self.member_detail),
            TSTypeName::ThisExpression(_) => self.class.into_iter().for_each(|class| self.add_class(class)),
        }
        walk::walk_ts_type_name(self, name);
    }
}
