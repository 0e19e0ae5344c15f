//! Collects the names in some code of a class, and in the methods, functions and constants that it can reach.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::{GetSpan, Span},
    syntax::{scope::ScopeFlags, symbol::SymbolId},
};
use vatline_bundle::{NameUse, hash_sources};

use crate::{
    classes::{PersistentClass, format_private_name, get_class_name, get_member_name, get_property_name},
    graph::{Definition, Graph},
    initializers::print_enum_member,
    migrations::has_versioned_ancestor,
    syntax::{list_fields, list_methods},
};

/// The members of counters, collections and arrays that only read them.
const READING_MEMBERS: [&str; 8] = ["get", "getLength", "getSize", "has", "length", "scan", "size", "slice"];
/// The keys of the dependencies that belong to a whole module. No code has an empty span.
const STATEMENTS_SPAN: Span = Span::new(0, 0);
const INITIALIZERS_SPAN: Span = Span::new(2, 2);
const EXPORTS_SPAN: Span = Span::new(1, 1);
/// The methods that JavaScript calls although no code names them.
const IMPLICIT_METHODS: [&str; 4] = ["constructor", "toJSON", "toString", "valueOf"];
/// The methods of counters, collections, arrays, maps and sets that change them.
const WRITING_METHODS: [&str; 13] =
    ["add", "append", "clear", "delete", "fill", "pop", "push", "set", "setTime", "shift", "sort", "splice", "unshift"];
/// The functions of `Object` and `Reflect` that write the properties that their arguments name.
const WRITING_FUNCTIONS: [&str; 5] = ["assign", "defineProperties", "defineProperty", "deleteProperty", "set"];
/// The exports of the runtime that have an effect outside the fields of the object.
const EXTERNAL_FUNCTIONS: [&str; 6] = ["create", "destroy", "replaceRef", "revoke", "send", "tryCall"];

#[derive(Clone, Copy)]
pub(crate) enum Code<'a> {
    Function(&'a Function<'a>),
    Statement(&'a Statement<'a>),
    Expression(&'a Expression<'a>),
}

impl GetSpan for Code<'_> {
    fn span(&self) -> Span {
        match self {
            Self::Function(function) => function.span,
            Self::Statement(statement) => statement.span(),
            Self::Expression(expression) => expression.span(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Names<'a> {
    /// The strongest use of each property name and string.
    pub uses: BTreeMap<String, NameUse>,
    /// The keys of `uses`, and the names in the helper classes and modules that the code reaches.
    pub reachable_names: BTreeSet<String>,
    /// That of the code, and of all that it reaches.
    pub sources: Vec<&'a str>,
    /// Of the enum members that it reaches. The other members can change freely.
    enum_values: Vec<String>,
    pub has_this: bool,
    /// The strongest use of each variable in the code itself, and in the local functions that it reaches.
    pub variable_uses: BTreeMap<SymbolId, NameUse>,
    /// Whether the code writes a property whose name it computes.
    pub has_computed_write: bool,
    /// Those of [`EXTERNAL_FUNCTIONS`] that it uses.
    pub external_functions: BTreeSet<&'a str>,
    /// The callees of its method calls outside libraries, each with the index of its module.
    pub callees: Vec<(usize, &'a MemberExpression<'a>)>,
    /// The classes that it uses as values.
    pub classes: Vec<&'a Class<'a>>,
}

impl Names<'_> {
    /// Identifies the code and all that it reaches.
    pub fn hash_dependencies(&self) -> [u8; 8] {
        hash_sources(self.sources.iter().copied().chain([&*self.enum_values.join(",")]))
    }
}

#[derive(Clone, Copy)]
struct Location<'a> {
    module_index: usize,
    /// The class that declares the private names.
    class_name: &'a str,
}

#[derive(Clone, Copy)]
enum Dependency<'a> {
    /// The instances of a persistent class are other objects, whose members do not count.
    Class {
        class: &'a Class<'a>,
        is_persistent: bool,
    },
    Enum(&'a TSEnumDeclaration<'a>),
    Destructuring(&'a VariableDeclarator<'a>),
    /// The top-level statements of libraries that can change a value of a module.
    Statements,
    /// The top-level variables of libraries whose initializers can fill a container of a module.
    Initializers,
    /// The exports of a module whose namespace is used as an object.
    Exports,
}

pub(crate) struct NameCollector<'a, 'b> {
    /// The functions that local variables hold, by name. They count where the variable is used.
    pub local_functions: &'b [(&'a str, Code<'a>)],
    /// The statements and expressions to omit.
    pub unreachable_spans: &'b [Span],
    graph: &'b Graph<'a>,
    class: &'b PersistentClass<'a>,
    /// The module of `local_functions` and `unreachable_spans`.
    first_module_index: usize,
    location: Location<'a>,
    pending_code: Vec<(Location<'a>, Code<'a>)>,
    visited_spans: BTreeSet<(usize, Span)>,
    /// The classes, enums, modules and destructured constants that the code names. They add sources, but no uses of fields.
    definitions: BTreeMap<(usize, Span), Dependency<'a>>,
    /// That of a property in the expression that is being visited.
    current_use: NameUse,
    /// Whether the code writes a property whose name it computes.
    has_computed_write: bool,
    /// Whether the code that is being visited counts for [`Names::variable_uses`].
    is_local_code: bool,
    names: Names<'a>,
}

impl<'a, 'b> NameCollector<'a, 'b> {
    /// The code belongs to `owner`, which is `class` or one of its ancestors.
    pub fn new(
        graph: &'b Graph<'a>,
        class: &'b PersistentClass<'a>,
        (module_index, owner): (usize, &'a Class<'a>),
    ) -> Self {
        Self {
            local_functions: &[],
            unreachable_spans: &[],
            graph,
            class,
            first_module_index: module_index,
            location: Location { module_index, class_name: get_class_name(owner) },
            pending_code: Vec::new(),
            visited_spans: BTreeSet::new(),
            definitions: BTreeMap::new(),
            current_use: NameUse::Mutation,
            has_computed_write: false,
            is_local_code: false,
            names: Names::default(),
        }
    }

    pub fn collect_names(mut self, code: Code<'a>) -> Names<'a> {
        self.pending_code.push((self.location, code));
        self.visit_pending_code();
        if self.has_computed_write {
            self.names.uses.values_mut().for_each(|name_use| *name_use = NameUse::Deletion);
        }
        let (uses, has_this) = (self.names.uses.clone(), self.names.has_this);
        if uses.contains_key("constructor") {
            self.add_class(self.class.module_index, self.class.declaration);
        }
        let mut source_count = 0;
        while std::mem::replace(&mut source_count, self.names.sources.len()) < source_count {
            for ((module_index, span), dependency) in self.definitions.clone() {
                self.follow_dependency(module_index, span, dependency);
            }
            self.visit_pending_code();
        }
        Names {
            uses,
            reachable_names: self.names.uses.into_keys().collect(),
            has_this,
            has_computed_write: self.has_computed_write,
            ..self.names
        }
    }

    /// Returns false if the source has been added before.
    fn add_source(&mut self, module_index: usize, span: Span) -> bool {
        let is_new = self.visited_spans.insert((module_index, span));
        self.names.sources.extend(is_new.then(|| span.source_text(self.graph.modules[module_index].file.text)));
        is_new
    }

    fn visit_pending_code(&mut self) {
        while let Some((location, code)) = self.pending_code.pop() {
            if !self.add_source(location.module_index, code.span()) {
                continue;
            }
            self.location = location;
            self.is_local_code = self.names.sources.len() == 1 || self.is_omitted(code.span());
            match code {
                Code::Function(function) => self.visit_function(function, ScopeFlags::Function),
                Code::Statement(statement) => self.visit_statement(statement),
                Code::Expression(value) => self.visit_reachable_expression(value),
            }
        }
    }

    fn add_class(&mut self, module_index: usize, class: &'a Class<'a>) {
        self.names.classes.push(class);
        let lineage = self.graph.find_persistent_lineage(module_index, class);
        let is_persistent = lineage.is_some();
        for (index, class) in lineage.unwrap_or_else(|| vec![(module_index, class)]) {
            self.definitions.insert((index, class.span), Dependency::Class { class, is_persistent });
        }
    }

    /// `name` is the one by which the code denotes `definition`.
    fn add_definition(&mut self, definition: Definition<'a>, name: Option<&str>) {
        let Some(module_index) = definition.get_module_index() else { return };
        let location = Location { module_index, class_name: "" };
        self.definitions.insert((module_index, STATEMENTS_SPAN), Dependency::Statements);
        if matches!(definition, Definition::Constant(_, _, value) if value.is_none_or(is_container)) {
            self.definitions.insert((module_index, INITIALIZERS_SPAN), Dependency::Initializers);
        }
        match definition {
            Definition::Function(_, function) => {
                let implementation = self.graph.modules[module_index].find_implementation(function);
                self.pending_code.push((location, Code::Function(implementation.unwrap_or(function))));
            }
            Definition::Constant(_, _, Some(value)) => self.pending_code.push((location, Code::Expression(value))),
            Definition::Constant(_, _, None) => self.add_destructurings(module_index, name),
            Definition::Class(_, class) => self.add_class(module_index, class),
            Definition::Enum(_, declaration) => {
                let parts = self.graph.modules[module_index].iter_merged_enums(declaration);
                self.definitions.extend(parts.map(|part| ((module_index, part.span), Dependency::Enum(part))));
            }
            Definition::Namespace(_) => {
                self.definitions.insert((module_index, EXPORTS_SPAN), Dependency::Exports);
            }
            _ => {}
        }
    }

    /// Adds the destructuring that declares the constant `name`. An alias can denote any of its module.
    fn add_destructurings(&mut self, module_index: usize, name: Option<&str>) {
        let declares_name = |declarator: &VariableDeclarator| {
            declarator.id.get_binding_identifiers().iter().any(|id| Some(id.name.as_str()) == name)
        };
        let declarators = &self.graph.modules[module_index].destructurings;
        let is_alias = !declarators.iter().any(|declarator| declares_name(declarator));
        for &declarator in declarators.iter().filter(|declarator| is_alias || declares_name(declarator)) {
            self.definitions.insert((module_index, declarator.span), Dependency::Destructuring(declarator));
        }
    }

    fn follow_dependency(&mut self, module_index: usize, span: Span, dependency: Dependency<'a>) {
        self.location = Location { module_index, class_name: "" };
        match dependency {
            Dependency::Class { class, is_persistent } => self.queue_used_members(module_index, class, is_persistent),
            Dependency::Statements | Dependency::Initializers | Dependency::Exports
                if !self.visited_spans.insert((module_index, span)) => {}
            Dependency::Statements => self.queue_statements(module_index),
            Dependency::Initializers => self.queue_initializers(module_index),
            Dependency::Exports => {
                for (name, definition) in self.graph.list_exports(module_index) {
                    self.names.sources.push(name);
                    self.add_definition(definition, Some(name));
                }
            }
            _ if !self.add_source(module_index, span) => {}
            Dependency::Enum(declaration) => self.visit_ts_enum_declaration(declaration),
            Dependency::Destructuring(declarator) => self.visit_variable_declarator(declarator),
        }
    }

    /// Queues the top-level statements of the module at `module_index`, and of each module that imports a value of it.
    fn queue_statements(&mut self, module_index: usize) {
        for module in self.graph.list_runtime_modules().filter(|module| !module.statements.is_empty()) {
            if module.index == module_index || self.graph.imports_value(module.index, module_index) {
                let location = Location { module_index: module.index, class_name: "" };
                self.pending_code
                    .extend(module.statements.iter().map(|statement| (location, Code::Statement(statement))));
            }
        }
    }

    /// Queues the calls that initialize a variable of the library module at `module_index`, or of one that imports from it.
    fn queue_initializers(&mut self, module_index: usize) {
        let graph = self.graph;
        for module in
            graph.list_runtime_modules().filter(|module| module.is_library && graph.modules[module_index].is_library)
        {
            if module.index != module_index && !graph.imports_value(module.index, module_index) {
                continue;
            }
            let location = Location { module_index: module.index, class_name: "" };
            for (_, definition) in module.list_definitions() {
                if let Definition::Constant(_, _, Some(value)) = definition
                    && value.is_call_like_expression()
                {
                    self.pending_code.push((location, Code::Expression(value)));
                }
            }
        }
    }

    /// Queues the members of `class` whose names are in use, and those that run without being named.
    fn queue_used_members(&mut self, module_index: usize, class: &'a Class<'a>, is_persistent: bool) {
        let location = Location { module_index, class_name: get_class_name(class) };
        let is_named = |key: &PropertyKey| {
            get_member_name(location.class_name, key)
                .is_none_or(|name| self.names.uses.contains_key(&name) || IMPLICIT_METHODS.contains(&&*name))
        };
        let fields = list_fields(class).filter(|field| match field.r#static {
            true => is_named(&field.key) && !(is_persistent && field.key.is_specific_static_name("version")),
            false => !is_persistent,
        });
        let methods = list_methods(class).filter(|method| (method.r#static || !is_persistent) && is_named(&method.key));
        let parent = class.heritage.as_ref().filter(|_| !is_persistent).map(|heritage| &heritage.expression);
        let members = fields
            .flat_map(|field| &field.value)
            .chain(parent)
            .map(Code::Expression)
            .chain(methods.map(|method| Code::Function(&method.value)));
        self.pending_code.extend(members.map(|code| (location, code)));
    }

    fn is_omitted(&self, span: Span) -> bool {
        self.location.module_index == self.first_module_index
            && (self.unreachable_spans.contains(&span)
                || self.local_functions.iter().any(|(_, code)| code.span() == span))
    }

    fn queue_methods(&mut self, module_index: usize, class: &'a Class<'a>, name: &str) {
        let location = Location { module_index, class_name: get_class_name(class) };
        let methods = list_methods(class)
            .filter(|method| get_member_name(location.class_name, &method.key).as_deref() == Some(name));
        self.pending_code.extend(methods.map(|method| (location, Code::Function(&method.value))));
    }

    fn add_name(&mut self, name: &str, name_use: NameUse) {
        if let Some(previous) = self.names.uses.get_mut(name) {
            *previous = name_use.max(*previous);
            return;
        }
        self.names.uses.insert(name.to_owned(), name_use);
        // The engine calls the `migrate` of an ancestor with a version, and only when that version rises.
        if name != "constructor" && (name != "migrate" || !has_versioned_ancestor(self.class)) {
            self.class.lineage.iter().for_each(|&(module_index, class)| self.queue_methods(module_index, class, name));
        }
    }

    /// Adds the name of `member`, unless its object is itself a property, and so is not `this`.
    fn add_member(&mut self, member: Option<&MemberExpression<'a>>, name_use: NameUse) {
        let member = member.filter(|member| !member.object().get_inner_expression().is_member_expression());
        if let Some(name) = member.and_then(|member| get_property_name(self.location.class_name, member)) {
            self.add_name(&name, name_use);
        }
    }

    /// Adds the name of the outermost property that contains the written `member`.
    fn add_nested_write(&mut self, member: Option<&MemberExpression<'a>>) {
        let path =
            std::iter::successors(member, |member| member.object().get_inner_expression().as_member_expression());
        let root = path.clone().last().and_then(|member| member.object().get_identifier_reference());
        root.into_iter().for_each(|variable| self.add_reference(variable, NameUse::NestedWrite));
        self.add_member(path.skip(1).last(), NameUse::NestedWrite);
    }

    fn add_reference(&mut self, identifier: &IdentifierReference, name_use: NameUse) {
        let scoping = &self.graph.modules[self.location.module_index].scoping;
        if let Some(reference) = identifier.reference_id.get().map(|id| scoping.get_reference(id)) {
            self.add_variable(reference.symbol_id(), if reference.is_write() { NameUse::Assignment } else { name_use });
        }
    }

    fn add_variable(&mut self, symbol: Option<SymbolId>, name_use: NameUse) {
        if let Some(symbol) = symbol.filter(|_| self.is_local_code) {
            let previous = self.names.variable_uses.entry(symbol).or_insert(name_use);
            *previous = name_use.max(*previous);
        }
    }

    fn visit_with_use(&mut self, name_use: NameUse, visit: impl FnOnce(&mut Self)) {
        let outer_use = std::mem::replace(&mut self.current_use, name_use);
        visit(self);
        self.current_use = outer_use;
    }

    fn visit_reachable_expression(&mut self, expression: &Expression<'a>) {
        let resolve = |expression| self.graph.resolve_expression(self.location.module_index, expression);
        match (resolve(expression), expression) {
            (Some(definition), _) if definition.get_module_index().is_some() => {
                let member = expression.get_member_expr();
                let name = expression.get_identifier_reference().map(|identifier| identifier.name.as_str());
                self.add_definition(definition, name.or_else(|| member?.static_property_name()));
                // `namespace.name` uses no other export.
                if member.is_some() {
                    return;
                }
            }
            (Some(Definition::Runtime(name)), _) if EXTERNAL_FUNCTIONS.contains(&name) => {
                self.names.external_functions.insert(name);
            }
            (_, Expression::StaticMemberExpression(member))
                if let Some(value) = print_enum_member(self.graph, self.location.module_index, member) =>
            {
                self.names.enum_values.push(value);
                return self.add_member(expression.as_member_expression(), self.current_use);
            }
            (_, Expression::Identifier(identifier)) if self.location.module_index == self.first_module_index => {
                let functions = self.local_functions.iter().filter(|(name, _)| identifier.name == *name);
                self.pending_code.extend(functions.map(|&(_, code)| (self.location, code)));
            }
            (_, Expression::StaticMemberExpression(member)) => match resolve(&member.object) {
                Some(Definition::Class(index, class)) => self.queue_methods(index, class, &member.property.name),
                Some(Definition::Global("Object" | "Reflect")) => {
                    self.has_computed_write |= WRITING_FUNCTIONS.contains(&member.property.name.as_str())
                }
                _ => {}
            },
            (_, Expression::UnaryExpression(unary)) if unary.operator == UnaryOperator::Delete => {
                self.add_write(unary.argument.get_member_expr(), NameUse::Deletion);
            }
            _ => {}
        }
        let name_use = match expression {
            Expression::BinaryExpression(_) => NameUse::Read,
            _ if expression.is_function() => NameUse::Mutation,
            _ => self.current_use,
        };
        self.visit_with_use(name_use, |collector| walk::walk_expression(collector, expression));
    }

    fn add_write(&mut self, member: Option<&MemberExpression<'a>>, name_use: NameUse) {
        self.has_computed_write |= member.is_some_and(|member| {
            get_property_name("", member).is_none() && !member.object().get_inner_expression().is_member_expression()
        });
        self.add_member(member, name_use);
        self.add_nested_write(member);
    }
}

pub(crate) fn is_container(value: &Expression) -> bool {
    matches!(value, Expression::ObjectExpression(_) | Expression::ArrayExpression(_) | Expression::NewExpression(_))
}

impl<'a> Visit<'a> for NameCollector<'a, '_> {
    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    fn visit_statement(&mut self, statement: &Statement<'a>) {
        if !self.is_omitted(statement.span()) {
            walk::walk_statement(self, statement);
        }
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        if !self.is_omitted(expression.span()) {
            self.visit_reachable_expression(expression);
        }
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        let module_index = self.location.module_index;
        if !self.graph.modules[module_index].is_library {
            let callee = self.alloc(call).callee.get_member_expr();
            self.names.callees.extend(callee.map(|callee| (module_index, callee)));
        }
        walk::walk_call_expression(self, call);
    }

    fn visit_this_expression(&mut self, _: &ThisExpression) {
        self.names.has_this = true;
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.add_reference(identifier, self.current_use);
    }

    fn visit_binding_identifier(&mut self, identifier: &BindingIdentifier<'a>) {
        self.add_variable(identifier.symbol_id.get(), NameUse::Assignment);
    }

    fn visit_identifier_name(&mut self, identifier: &IdentifierName<'a>) {
        self.add_name(&identifier.name, NameUse::Read);
    }

    fn visit_string_literal(&mut self, literal: &StringLiteral<'a>) {
        self.add_name(&literal.value, self.current_use);
    }

    fn visit_private_identifier(&mut self, identifier: &PrivateIdentifier<'a>) {
        self.add_name(&format_private_name(self.location.class_name, &identifier.name), NameUse::Read);
    }

    fn visit_binding_property(&mut self, property: &BindingProperty<'a>) {
        if let PropertyKey::StaticIdentifier(identifier) = &property.key {
            self.add_name(&identifier.name, NameUse::Mutation);
        }
        walk::walk_binding_property(self, property);
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        self.add_member(Some(member), self.current_use);
        if member.static_property_name().is_some_and(|name| WRITING_METHODS.contains(&name)) {
            self.add_nested_write(Some(member));
        }
        let is_read = member.static_property_name().is_some_and(|name| READING_MEMBERS.contains(&name));
        let name_use = if is_read { NameUse::Read } else { self.current_use };
        self.visit_with_use(name_use, |collector| walk::walk_member_expression(collector, member));
    }

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        self.visit_assignment_target(&assignment.left);
        // A variable can become an alias.
        let name_use = if assignment.left.is_member_expression() { NameUse::Read } else { self.current_use };
        self.visit_with_use(name_use, |collector| collector.visit_expression(&assignment.right));
    }

    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        let member = target.as_member_expression().or_else(|| target.get_expression()?.get_member_expr());
        let Some(member) = member else { return walk::walk_simple_assignment_target(self, target) };
        self.add_write(Some(member), NameUse::Assignment);
        self.visit_with_use(NameUse::Mutation, |collector| walk::walk_member_expression(collector, member));
    }
}
